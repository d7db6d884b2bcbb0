# The archive trusted its S3 server

**Found by** independent model testers (OP1), with servers on loopback.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| With unsorted lists, a restore took point 1 for the newest and exited with 0 | The first listed key was the newest, unchecked | Each page must ascend. The archiver probes the order, and a reader confirms by a GET that the next point is absent | `TestListIsCompleteOrRefused`, `TestServerWithWrongListsIsRefused` |
| A maintenance page with status 200 counted as an upload | minio-go accepts any success, and derives `NoSuchKey` from any 404 | `checkedTransport` requires S3's form. An upload whose ETag is not its MD5 is read back | `TestTransientFaultIsRepeatedAndThenReported`, `TestUploadIsConfirmedUnlessItsETagMatches` |
| One reset or 3 s of SlowDown ended a restore. A silent connection blocked it for 68 minutes | No retry after the headers, and only a total deadline | Each request is repeated for a minute, and fails after 15 s without progress | `TestResetAtAnyByteIsRepeated`, `TestStalledResponseIsRepeated`, `TestArchiveOnUnreliableServerRestores` |
| At 800 KB/s, no base of 120 MB was ever stored | Four parts of 16 MiB ended together, so the backup was not read for 80 s, and the member aborted it | Parts start at 512 KiB and aim at 2 s each. After a failed base their limit is a quarter. That base now takes under 171 s | `TestPartsOfSlowLinkEndBeforeMemberAbortsBackup` |

Four more, from reading the code:

- A store that lost a confirmed object broke every point up to the next base, unnoticed. The archiver now lists its new objects after each 30 intervals, and starts a base if one is missing (`TestLostObjectIsFollowedByBase`). It does not check the points of an earlier process.
- After a 412, a damaged response for the manifest counted as another archiver's, and the files of the own manifest were deleted. It must now have a valid checksum.
- minio-go's chain discarded the error of a credentials file, and continued with the instance role (`TestFailedCredentialSourceIsNotSkipped`).
- A purge left the `revctl-*.part` files of an archiver that was killed on NFS (`TestPurgeDeletesPartialFiles`).

A second model tester found that the first fix was incomplete: if the server kept half of an upload, the repetition got a 412, which counted as success.
The archiver now compares that object, and replaces it (`TestPartlyStoredUploadIsReplaced`). A partly stored manifest is replaced too if that part has the random key
of one of the archiver's own files. A shorter part is only reported (`TestShortPartOfManifestIsReplaced`, an expected failure): two archivers could both take it for their own, and the slower
deletion would remove a committed point. So is one that a new process finds, which cannot tell it from a committed manifest that was damaged later. A conditional deletion would solve the first,
but a server that keeps half of an upload cannot be trusted with it.
It also showed that a server with late lists passed at the second start, since the probe had only fixed keys. It now has a new one too (`TestLateListIsRefusedAtEachStart`).

**Rejected.** Requiring only an ETag: a static page has one. Requiring the MD5: a bucket with a managed key has other ETags.
Spooling the backup to a file: that puts unencrypted Secrets on the archiver's disk.

PUTs are repeated too, against the review's advice. A 412 after a repetition still reaches the caller as `fs.ErrExist`, as it did after minio-go's own attempts.
Those are now off: the race detector showed that they rewind a body which the failed attempt still reads.

**Cost.** One more GET to find the newest point, one more request at the end of a list, two lists for each 30 intervals, and a GET for each upload to a
bucket with a managed key. A wrong endpoint takes a minute to fail, with a note at once. None was timed.
