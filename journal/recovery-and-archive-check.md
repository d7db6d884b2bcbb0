# An independent test of recovery and the archive

A model tester who wrote none of this code ran the real programs.

Found and fixed, each with a test that fails without its fix:

1. Btrfs stop record outlived a run on an emptied directory: 20 of 20 writes lost in 4 of 5 runs; 0 of 4 after the fix; a plain restart was safe.
2. Content of a data directory moved aside and back counted as original: 20 of 20 lost in 2 of 2 runs. A rename of the directory and two kinds of copies in place were detected.
3. A short run with another --encrypt-to left later points in need of both keys (one run, and the test).
4. --at among writes given up by --members-lost selected an older state (two times in one run, and the test).
5. A single voter returned to a copy: the archive joined both histories, and verify passed (2 of 2; not without the rollback).

Nothing found:

- 10 power losses of five members under load, with a random three returning (5 with the flag, 5 with one attest command): 3,134 acknowledged writes, none missing.
- Three competing archivers with --keep 3s under 370 random steps (kills, pauses, member restarts): 209 restores (153 from a directory, 56 from SeaweedFS) had the cluster's keys and leases at their revision. Two more, with --at about as old as --keep, failed on a deleted file.
- 15 power losses of the archive's ext4 disk: no point that had been listed was lost, and each archive was restorable.
- 36 flipped, empty, missing or foreign files: 35 named and refused; a missing newest manifest yields the previous point, as documented.
- 5 restores paused past retention: 1 completed, 4 failed and left no file.
- Wrong and missing key; purge (the value is in no file of a later restore); gaps; replaced and refounded clusters; deleted users and revoked permissions; unprivileged archivers; lease expiry; retention 0 and 2 s; hidden compaction; --hold-cluster-version; --voters -1, 0, 2, 10, 99; three-member restores with --at from a file and an archive.

Not tested: wrong clocks, Amazon's S3, NFS, ZFS, containers with separate /dev/shm. From the code only: attest with several endpoints reports that no member waits if they run c534272.
