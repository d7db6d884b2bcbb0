# Wrong and refused rewind plans in rare histories

**Found by** [the oracle](../rewind-oracle.md): six in one long run, and the others when it was repeated on new seeds.

**Test.** `TestFormerlyWrongPlans` in `internal/kube/kubetest/model` runs a seed of each row that CI's own seeds lack.

| Seed | How it showed | Cause | Rule now |
|---|---|---|---|
| 2069307, 2092670 | An old Secret returned instead of the one that the cascade had deleted | A stale operator had adopted a restored Secret, which was then collected. The "original" of a name was the oldest lineage | The original is the object that the cascade deleted first |
| 2023926 | A controlled owner was recreated for nothing | Its child counted as written, although another object had its name | Only an object that gets its name needs its owners |
| 2037608, 3056865 | A prune was omitted, or a repetition pruned what the first run had written | A key that was absent at the revision was judged by its last incarnation, in two branches | One branch: the live object is newer unless a cascade that was running then had deleted its lineage |
| 2036826, 3057374 | A conflict whose remedy, to wait, could never work | The pending deletion of the owner was the plan's own prune | Such an owner counts as absent. Data is recreated without the reference, as when `--prune` omits its owner |
| 2056662 | A choice lacked the intended Secret | Only finalizers of ancestors were suspected | Any finalizer in the cascade opens the choice about the earlier holder of a name |
| 3027023 | An owner kept a UID that the garbage collector had cached as absent | The only reference to it was added and dropped between two versions that the scan read | The scan reads those versions before a custom resource keeps its UID |
| 3030578 | A repetition recreated a claim that the first run had skipped | The claim was judged by the live replica count, which the same plan changed | It is judged by the planned count |
| 3044396 | An edit during a cascade was dropped without a choice | The choice was removed because one of its answers wrote nothing | It stays if another answer would write |
| 3061427 | A Job was recreated as failed despite `--repeat-work` | The backoff limit was tested only on the status of the other answer | Both statuses are tested |
| 4062118 | A refusal for an ownership cycle that had never existed | Two objects got values from different revisions | The reference that was gone by the deletion is dropped |
| 4070531 | A selected dependent was skipped, although its owner was recreated | The order of evaluation followed the old references of a live object, which closed a cycle | Only owners that the plan recreates are ordered |
| 5048989 | An undone restore's object returned with its owner | The scan took the prune for older than the cascade, and did not read the deletion that it reinstated | Any listed prune extends that read |
| 5087666 | A repetition with `--include` wrote a controlled object | The included object, live by then, no longer gave its children their base revision | It does, like a selected one |
| 6030204 | An operator's replacement returned instead of the original Secret | The original had a second owner, and so a later base revision | An object is in the cascade of each of its deleted owners |
| 6042077 | `undelete --repeat-work` ran a finished Pod again | A grandparent's earlier base revision looked like the revision of a restore | Only `restore` gives an old status |
| 7058472, 5027725 | A refusal because of data in an unrelated, deleted Namespace | Any data that was deleted while a finalizer was pending was suspected | Data of an earlier cascade is not |
| 7068295 | A Pod's work was repeated without a choice | It counted as replaced by a Pod that succeeded only after the Job's deletion | Only an earlier success replaces it |
| `incident` 267 | `--overwrite-recreated` omitted a child that was still terminating, with exit code 0 | An overwritten owner was no longer checked for unfinished deletions | It is a conflict, as for a recreated owner |
| `incident` 4224 | An overwritten StatefulSet gave its added replicas empty claims | Adapters ignored objects whose name was taken | It gets their claims, like a restored one |
| `concurrent-incident` 9018473 | A StatefulSet that `--cancel-deletion` kept got an empty claim without a choice | Adapters ignored cancellations | It gets its claims like a recreated one. A claim that is still terminating is a choice too |
| 9091719 | A replacement returned instead of the ConfigMap that a finalizer had deleted | The finalizer was a former owner's. Following former owners did not help, since the scan had not read that one | No finalizer is searched for: data that had the name at the base revision, and was deleted during the cascade, is always a choice |
| 9190010 | A Secret was omitted | An operator had adopted it again after the orphaning, but before its owner's removal | A reference counts if it was written after the orphan finalizer had gone |
| 9179469 | A selected Deployment was left to a controller that it had outlived | Rule 4 read the version that rule 3 had chosen | For an object that `undelete` selects, it reads the last intact version |
| 9021166 | An old Job and its Secret returned with their CronJob | The newest run was the last recreated Job | Runs are ordered by their first creation |
| 9090662 | A dependent was recreated without its owner | An owner that it had lost before the written version counted as a later one | A later version must have the reference |
| 9095292 | A Job lost a real failure with `--repeat-work` | A live Pod was left to the controller, which had already removed its tracking finalizer | Only an uncounted Pod is left to it |
| 8025332 | A claim lost its reference to its StatefulSet | The controller's exchange of one reference for another looked like the garbage collector's removal | That removal keeps another of the previous references |
| 5057561 | A repetition pruned a ReplicaSet | A held rollout removed the reference of a newer, live ReplicaSet | With `--prune`, a newer one is no rollout record, whether deleted or live |
| `incident` 9019241 | A custom resource was recreated without the owner that `--prune` omits | Rule 4's exception for data applied to every kind | It applies to data |
| `incident` 9013196 | A conflict about data that was unrelated to the request | A `finalized-data` choice was dropped if its inclusion had a conflict | The choice stays, and names that conflict |
| `incident` 9001944, 9028990; `concurrent-incident` 9019889 | A `name` choice had no revision, and `--exclude` dropped the live object's update | Only a canceled rival was offered | It offers each rival that can be written while the holder exists: live, canceled or overwriting |
| 5074408 | A Secret returned without its absent owner | A stale operator had adopted it after its source version, which had no reference | An object that `undelete` selects, and no recreated parent needs, is judged by its owners at the deletion |
| `incident` 1964 | A conflict about a terminating child, whose remedy was the flag already given | Its parent was an open choice | The children of an object that does not get its name are not awaited |
| `concurrent-incident` 308 | The same remedy for the terminating claim of a recreated StatefulSet | Only a kept StatefulSet had the choice | It is a `replica-claim` choice for both |
| 21030600, 21042527 | A child was skipped as ownerless | It was created during the cascade, and its last value had only a second, absent owner | The child of a former owner has at least its first value |
| `incident` 22002684 | The same for a terminating child, with `--cancel-deletion` | The live version lacks the dropped reference | Former owners count for a cancellation too |
| `concurrent-incident` 21035984 | A controlled owner was recreated for nothing | Its dependent had lost that reference before the written version | An intermediate owner must be named by that version or a later one |
| `concurrent-incident` 22011544 | `--overwrite-recreated` gave a Secret the content of an older one | The holder existed at the revision and was unchanged, so it had no step to compete with | Only a newer holder is overwritten without a choice |
| 22030168 | A prune deleted an older Secret | It left a controlled dependent to the garbage collector, and that one's finalizer deleted the Secret | A dependent with a third-party finalizer is a conflict, like a pruned object with one |
| `concurrent-incident` 23023336 | A terminating claim was skipped as ownerless | A scale-down had replaced its owner after its deletion began | A cancellation counts every owner at the deletion |
| `concurrent-incident` 23020026 | A repetition with `--include` recreated the child of an earlier incarnation | It took the kept object for a recreated one | As in rule 1, a canceled deletion is the last one of its name |
| 24055075 | The undo of a prune skipped an object | Its owner had been left to the garbage collector, and so was outside `--written-in` | That filter omits no intermediate owner, except of data |
| `incident` 30054451 | `--overwrite-recreated` omitted the child of data that a finalizer had deleted | The choice was removed, because that data's holder had the same content | It stays if the object has cascaded children |
| `concurrent-incident` 30021756 | The garbage collector deleted an overwritten object and its recreated data | Its reference to an absent owner counted as valid, because that owner overwrote another object | Only a recreated object gets the holder's UID, and an overwrite inside a running cascade is a conflict |
| `sequential` 31033929 | A repetition recreated data that the first run had skipped | Only the repetition read the reference to a former owner, which an earlier restore had recreated | As in rule 3, such an owner no longer counts |
| 31029292 | A repetition pruned data that the first run had recreated | The revision lay inside the deletion of its owner's CRD, which did not count as a running cascade | It counts |
| `concurrent-incident` 31007624 | An object got an edit from during the deletion of its Namespace | It had no value at the base revision of an earlier cascade, and so got its last one | It gets the value at the base revision of its Namespace or CRD |
| `sequential` 32173368 | A replica's claim kept a UID that the garbage collector had cached as absent | It was deleted before `--since`, so the scan found it only after it had read the earlier cascades | These are read again for such a claim |
| `sequential` 33038055, 33060590, 33061123 | Data that a finalizer had deleted was skipped, without a choice | Its reference to that owner had been dropped, and its other owner was absent | The recreated former owner suffices |

## Histories that the store cannot tell apart

Each pair has the same bytes, so the plan is a choice.

| Writes | One cause | The other | Choice |
|---|---|---|---|
| Secret `b` is removed. Database `c`, its dependent, is marked. Secret `c` is removed. The Database is removed. A new Secret `c`, a descendant of `b`, is created and collected (2056662) | The Database's finalizer deleted the first `c`, which is then the one to recreate | A user revoked it, and the second is meant | `name`, with the revisions of both |
| A Secret is removed, then its Namespace is deleted, and `undelete namespace/NAME --since` covers both | `kubectl delete -f` reached the Secret first | A user had revoked it | `revoked-secret` |

The second was found by a manual attempt, and the oracle had accepted the revival. It now requires the choice, and
`TestSecretDeletedBeforeItsNamespaceIsChoiceWithSince` shows it. Omitting the Secret instead would lose data with exit
code 0 after `kubectl delete -f`. Other kinds get no choice, since that command would then need one for each object.
