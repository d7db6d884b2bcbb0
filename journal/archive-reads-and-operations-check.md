# An independent test of reads from the archive, and of fleet operations

A model tester who wrote none of this code ran the real programs. Found and fixed: [a purged value that returned](bugs/second-archiver-restores-purged-value.md), [four wrong answers or refusals](bugs/archive-commands-limited-by-window.md), and [five omissions in operations](bugs/doctor-and-kubeadm-omissions.md).

Nothing found:

- Five runs of 45 s with two archivers that were killed, stopped and paused, a 4 s window, transactions, binary keys and empty values. One had three members, one changed keys at random, and two had `--keep 8s`, of which one used SeaweedFS. 593 lists, 593 reads, 20 restored clusters and 15 rewinds equalled the client's record.
- Each of 26 files missing, flipped or foreign, in 222 reads: none gave other data, except that a missing newest manifest yields the previous point, as documented. For a foreign manifest, 10 errors named a file that it lists or its index instead.
- Gaps with each command; `attest --members-lost`; `--replaces-cluster` and the return of the old cluster; another cluster's archive; a wrong or missing key; leased keys; writes and purges without permission. Reads of the archive bypass permissions, which the manual now says.
- With a real kube-apiserver and controller manager, a Namespace was undeleted whole from before the window, and from before a gap.
- The amd64 release: checksums, the package's content and programs, the image's names.
- `doctor`: a stopped member, mixed builds, `--initial-cluster`, an expiring certificate, the quota, the ConfigMap. No false alarm when idle or under light load.
- Proxies that list themselves or each other serve nothing, and recover when a member returns. In a cycle that never had a member, the log said "catching up". Such proxies send no heartbeats, so their refusals now carry their ids in a trailer, and the log names the cycle.

Fixed [later](bugs/doctor-and-kubeadm-omissions.md): `doctor` accepted a data directory on tmpfs. `kubeadm restore` had no `--archive`, and its manifests lacked the operator's flags. The steps of `kubeadm` were read, and run only by the existing test of a three-node migration, upgrade and restore, which passed.

Not tested: wrong clocks, unverifiable file systems, arm64, Amazon's S3, large archives.
