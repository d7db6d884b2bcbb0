# The probe of a changed `--from` accepted any server, and could outlast its step

**Found by** an independent model tester of [that probe](unreachable-source-replaces-working-one.md).

**How it showed.** An address such as `127.0.0.1:2379` led `revctl` to etcd, but each member to itself. Calls failed, and renewed leases expired. Separately, with a silent etcd and `--command-timeout 10s`, an `abort` never removed the fence.

**Cause.** The probe checked only that it had connected. Its two attempts took 5 s each, whatever the step's deadline.

**Fix.** It compares the cluster id, and each attempt gets a quarter of the remaining time.

**Tests.** `TestSourceThatLeadsMemberToAnotherClusterIsRefused` and `TestProbesOfSilentSourcesEndBeforeDeadlineOfStep` in `internal/api`.
