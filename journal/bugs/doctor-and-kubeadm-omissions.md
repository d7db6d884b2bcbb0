# Omissions of `doctor`, `kubeadm restore` and `member update`

**Found by** an independent model tester (area: fleet operations).

| How it showed | Fix | Test |
|---|---|---|
| `doctor` and the alert ignored an authority that expired in 2 days | Members export the last expiry of the trusted authorities. The first would be a false alarm for a file that keeps replaced ones | `TestExpiryOfLastAuthorityIsExported` |
| With objects stored as JSON, `doctor` reported a correct `kubeadm-config`, and missed a wrong image tag | It converts either encoding | `TestDoctorNamesEachRemedy` |
| `doctor` accepted a `kubeadm-config` that pins etcd's own tag, with which a join starts etcd (from the code) | The tag must be above etcd's versions | `TestEachMistakeOfKubeadmIsFound` |
| `kubeadm restore` ignored `--identity`, so its steps could not read an encrypted backup (from the code) | The steps have the flag | `TestKubeadmRestorePassesIdentity` |
| `member update` accepted port 0, which no member dials | It is refused | `TestMemberUpdateMovesMemberToAnotherPeerURL` |
| `doctor` accepted a data directory on tmpfs, which counts as verifiable because it cannot be mounted again | Members export `revstore_disk_volatile` | `TestDoctorFindsDataDirectoryOnTmpfs` |
| `kubeadm restore` had no `--archive` | The first member prints the point for the others, since an archiver can add one between the steps. `archive status` checks no key and `archive verify` reads every file, so one node tests the restore before anything stops | `TestKubeadmRestoreSelectsOnePointOfArchive`, `TestInitAndJoinOnRevstore` |
| `kubeadm restore` replaced the manifests, which reset flags such as `--history-retention` | A node reuses its manifest if that is of the same member. Copying only the flags would lose the volumes that they need | `TestRestoreKeepsOnlyManifestOfSameMember` |
