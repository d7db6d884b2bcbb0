# Wrong plans that the oracle had left open

Found by [the oracle](../rewind-oracle.md). Each seed is in `TestFormerlyWrongPlans`, unless another test is named. The oracle was not changed.

## A step that was not written had effects

| Symptom | Fix | Seed |
|---|---|---|
| A displaced StatefulSet made its claim ownerless | A claim records its `Consumers`, which count once names are resolved | racing 42404959 |
| Finalized data was omitted, or revived without an owner. One flag stood for "its former owner returns" | Its former owners are `OtherOwners`, whose existence the evaluation decides | sequential 33087624, filtered 52011941 |
| An owner at the deletion counted as present, although the plan pruned it | `releasePrunedOwners` covers `OtherOwners` | sequential 41068682 |
| An intermediate owner was recreated for a skipped conflict | The last pass leaves it to its controller | concurrent-filtered 42105890 |
| A prune took a controlled dependent that was a skipped conflict | The index of dependents has the final steps too, and a conflict must survive | concurrent-filtered 51001411 |
| An object returned without owners, because one that it had at its deletion was overwritten | A holder stands for an absent owner only toward that owner's children | filtered 54032795 |
| With `--skip-conflicts`, a newer object stayed unpruned without a conflict, because a child needed its name | The conflict of a prune that would free a name covers children too | reverted 54038728 |

## The plan depended on what the scan happened to read

| Symptom | Fix | Seed |
|---|---|---|
| A claim kept a cached UID | The cascades of the claims of a StatefulSet's earlier incarnations are read | sequential 33107619 |
| A dependent of a scaled-down Pod got a value from inside its cascade | The deletion mark of a Pod that owns something is read | concurrent-filtered 52004353 |
| Only the repetition pruned an object | An object is spared only for the cascade of a selected ancestor, which is always read | incident 42303393 |
| A reference that an earlier cancellation had removed made a former owner | Dropped references are also read for terminating objects | concurrent-filtered 56006033 |

## A repetition saw other parents than the first command

| Symptom | Fix | Seed |
|---|---|---|
| It pruned the holder that the first command had overwritten | As in an undelete, it covers the children of a recreated object that was terminating at the revision | concurrent-filtered 2966, 42301016 |
| It recreated a controlled object | An overwritten Namespace counts like a recreated one for the base revision | filtered 42405709 |
| It recreated a claim without a volume | Any live StatefulSet of that name has the replica | `TestRepetitionLeavesClaimToOverwrittenStatefulSet` |
| It read a controlled object at a later base revision, and recreated it | The base revision passes through children that a restore has recreated | sequential 54031084, 54044757 |

## Others

| Symptom | Fix | Seed |
|---|---|---|
| A dependent referred to a Job under a UID that the garbage collector had cached as absent | The resulting UID is checked against all removed incarnations of the owner, however the dependent was deleted | sequential 33026931, reverted 42109629 |
| A volume was restored just before a scale-down deleted its claim | Such a claim's deletion counts as pending, which is a conflict | racing 8022048 |
| A terminating dependent of an earlier incarnation was a conflict | Rule 3 would not recreate it, so it is none | filtered 42005182 |
| An object with an ownerless source was skipped, although a former owner existed again | That owner counts for such a source | concurrent-filtered 53003522 |

## What failed

- `HadDependents` of an earlier incarnation as evidence of a cached UID. The scan omits versions, so it errs toward true. That is safe for renewing a UID, but it made
  the plan drop valid references (sequential 4062118, racing 52008766). Only a collected dependent, or being an owner of Pods, now counts there.
- Letting every recreated former owner release finalized data. That owner can still be skipped, so the decision moved to the evaluation.
- Taking any live StatefulSet's replicas ignored the count that an overwrite gives it. That was a regression in 3 of 10,000 concurrent-filtered histories (also 54010610).
- Counting a claim as condemned while its Pod is already terminating refused the cancellation of that claim's deletion.

## Still in `TestOpenViolations`

Someone who did not change the planner should judge these, and correct the oracle where they agree.

| Seed | Why the plan seems right |
|---|---|
| sequential 33051023 | `kubectl delete all` deleted a StatefulSet whose owner was already terminating. `FindTwin` finds a history with the same bytes in which the plan is right, but only scenarios with races accept a twin |
| racing 33013121 | The Secret gets its value at the base revision. The oracle expects an earlier one, because one `kubectl delete all` had also deleted a former owner, whose finalizer overwrote it. Two commands leave the same history. A choice would need all versions of all deleted data |
| racing 42009749, incident 54011732 | `--keep-outcome` completes a Job with a time to live of 0, which takes its restored Deployment. The oracle requires that Job and excuses that cascade, but `checkAdoption` still demands the adoption of the ReplicaSets. The Job's row now announces the deletion, but the restored dependents are still lost |
| racing 42029382 | A prune is refused because its dependent's name is an open choice, whose only answer keeps that dependent |
| concurrent-filtered 42307520 | The oracle requires the claim of a second replica, but the overwrite writes the version with one. It reads the written replica count only for a recreation |
| concurrent-filtered 42309235, filtered 54004309 | The refused claim's ancestor is terminating and excluded, so the garbage collector would delete the claim again. The oracle takes that ancestor for canceled |
| filtered 54020840 | With `--skip-conflicts`, the candidate of a `finalized-data` choice is a conflict, since another claim has its name. The oracle permits that only if its container is absent |

Concurrent-filtered 57001405, which was found last, is [fixed](included-record-without-workload.md).

A prototype for 42009749 and 54011732 made the Job a conflict if `--keep-outcome` completes it, its time to live is 0, and it is the only owner of a recreated object other than a Pod.
Both plans then wrote nothing, but the oracle reported a conflict without a cause, also for sequential 116, 351 and 609. That change needs a new cause in `hasObstacle`,
and a decision about longer times to live, so it was not kept.
