# Before a cutover, a purge was confirmed while the value stayed readable

**Found by** an independent model tester (migration).

**How it showed.** With `follow` stopped, a secret was deleted through revstore. `revctl history` lacked the deletion, and `purge --all` confirmed the erasure, but the value was readable before and after the cutover. `get --at TIME` returned an older value than the one acknowledged before TIME.

**Cause.** The History service used the copy, in which the secret was still live. Copied revisions also get the time of their copy, which can be much later than their commit in etcd.

**Fix.** Until the cutover, members refuse Purge, ListVersions, ResolveTime and dry runs of restores, also after the read barrier. From cluster version 3 on, the state machine refuses a purge too. Afterwards, a time that selects a revision below the cutover's is refused like one before an import.

**Cost.** A state before the cutover can be selected only by revision, even if the copy was current.

**Tests.** `TestHistoryAndPurgeAreRefusedBeforeCutover` and `TestTimeBeforeCopyOfLastRevisionIsRefused` in test/migration.
