# A live migration retried a value above the members' limit forever

**Found by** an independent model tester (operator's tools).

**How it showed.** etcd had a raised `--max-request-bytes` and a value of 2.2 MB. `revctl migrate` never ended, and downloaded a new snapshot for each attempt.

**Cause.** Every ResourceExhausted counted as transient, including the refusal of a message above the member's receive limit.

**Fix.** That refusal ends the command, with the advice to raise `--max-request-bytes`. After a restart with that flag, the same migration completes. `revctl import` sends no requests: a value of 9 MB was imported and read back with the default flags.

**Cost.** The command must be repeated after the restart.

**Test.** `TestValueAboveMaxRequestBytesEndsMigration`, with the value in the snapshot and in an event.
