# Members could answer the same time differently after a restore

**Found by** a model's reading of the code, as a lead; reproduced in a test of the state machine, not on processes.

**How it showed.** In a restored or imported cluster without a write yet, `ResolveTime` accepts the times since the cluster's start. After an outage of the cluster, a member that had restarted refused times that another member accepted. Neither returned a wrong revision.

**Cause.** Each member derived the start from the entries that it had applied since it opened its state, as the entry's time minus the cluster's running time. An outage moves that difference later.

**Fix.** From cluster version 3 the start is part of the encoded state. The entry that raises the version derives it anew, because members may hold different values until then. A restore clears it.

**Cost.** One number in the state. An upgrade can move the bound later once, as a restart did.

**Tests.** `TestStartOfRestoredClusterSurvivesRestartAfterOutage` and `TestVersion3StateDoesNotDependOnEarlierRestarts` in internal/mvcc.
