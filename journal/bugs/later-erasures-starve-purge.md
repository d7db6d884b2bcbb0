# With a short window and rare writes, a purge never finished

**Found by** an independent model tester (fixes of disks and storage), as a regression of the [erasure of expired values](expired-values-stay-on-disk.md).

**How it showed.** With a window of 1 s, 586 MiB of data and one write every 2.5 s, `revctl purge --all` did not finish in 90 s, while the member wrote 9.4 GiB.

**Cause.** Each write that left the window started another erasure. That made the dictionaries of the running one erased again, so it returned to the first file, and only the newest erasure could be confirmed. Repeated purges had the same effect.

**Fix.** The engine finishes and confirms the erasure that it has started, and then starts the newest one. If a job does not fit the disk, it switches at once, because the newer erasure may free the space. The running revision is only in memory: the manifest keeps the newest, with which a restart continues. The same purge then took 8 s, and the member wrote 845 MiB.

**Cost.** A purge that arrives during an erasure waits for it, and so can take twice as long. A member whose writes are further apart than its window, but closer than an erasure takes, still rewrites its data without pause.

**Test.** `TestErasureFinishesWhileLaterErasuresArrive` in internal/storage/segment.

**Rejected.** A minimum interval between idle erasures needs more replicated state, keeps deleted values longer, and would not help with repeated purges.
