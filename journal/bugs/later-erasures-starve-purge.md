# Later erasures kept a purge from finishing

**Found by** an independent model tester (area: second fixes of the core), after the [limit on idle erasures](idle-erasures-starve-purge.md).

**How it showed.** Under NOSPACE, with a window of 1 s, 585 MiB of data and one deletion every 2.5 s, a purge had not finished after 60 s, while the member wrote 6.6 GiB. That limit does not apply to erasures that free space.

**Cause.** Each higher revision made the dictionaries of the running erasure erased again, so it returned to the first file, and only the newest erasure could be confirmed. Repeated purges had the same effect.

**Fix.** The engine finishes and confirms the erasure that it has started, and then starts the newest one. If a job does not fit the disk, it switches at once, because the newer erasure may free the space. The running revision is only in memory: the manifest keeps the newest, with which a restart continues.

**Cost.** A purge that arrives during an erasure waits for it, and so can take twice as long.

**Test.** `TestErasureFinishesWhileLaterErasuresArrive` in internal/storage/segment.
