# `revert` lacked rules of `restore`, and revived deletions outside its revisions

Found by independent model testers (row RW4, and two later finds about replaced and plain keys). `--keep` beside `--overwrite-recreated` and `undelete --since` were a reviewer's leads.

| Symptom | Cause | Fix |
|---|---|---|
| The revert of a scale-down bound a later, empty claim. That of a Namespace's removal wrote an outdated Secret without a choice | Four comparisons with `RuleRestore` omitted `RuleRevert` | One predicate, `RestoresRevision` |
| A status update of a terminating object made a revert recreate it. `undelete --since` recreated one whose deletion had only ended in its period | Neither asked when the deletion had begun | `precedesRequest`. The plan lists the object as skipped |
| A key that the revisions had replaced, and that was deleted later, was recreated | Only the first incarnation was followed | The conflict "deleted since" |
| An undeleted plain key stayed "deleted since" | Keys without a UID have no lineage | They are decided by their three states |
| `revert deploy/web` undid an autoscaler's scale-up | The API server records no manager for it unless one owns `spec.replicas` | It asks for a revision, because `kubectl scale` looks the same |
| A restored entry of a map was missing from the last applied configuration | A JSON object that is absent on one side was a conflict, which the annotation's merge drops | It counts as empty there, unless it is a list element, which would lose its merge key |
| `--keep` was ignored for an overwritten child, and for `--include` | It applied only to selected steps | It applies when the step is completed |

## The property

`TestRevertUpToNowEqualsRestore` compares `restore --prune` with the revert of all later revisions, at each restore of the oracle's histories. The first run had 85 differences in 6,921 pairs.
Those that were read were of two intended kinds, which the test now omits: a new object that is terminating already, and a named object that only controllers wrote. It also omits a revision inside a cascade.
One difference remained in 41,362 pairs (sequential seed 3851), and was a loss: a prune let the garbage collector delete an older object that it had adopted, because an undelete had given that a newer creation revision.
`restore --prune` of one object had the same bug. The prune's check now compares the UID with that at the restored revision.

## Wrong guess

Dropping the steps of earlier deletions left an undelete of a key prefix without any Kubernetes step. It would have fallen back to the server's byte-for-byte undelete, and written terminating versions. The new test showed that.

## Changed test

The revert oracle required the revival of a replaced object. It now requires the conflict, and still compares the conflicts exactly.

## Cost

A revert whose range begins inside a cascade leaves that cascade. `undelete --since` needs a time before the start of a slow deletion.

## Tests

internal/kube/revert_test.go, `TestRevertAddsEntryOfRemovedMapToAppliedManifest`, `TestPruneProtectsUndeletedDependentThatItHasAdopted`, and in internal/revctl `TestRevertOfPlainKeyComparesThreeStates` and `TestLastChangeIsNoAutoscaling`.
