# `kubectl rewind` reported results that it had not produced

Found by an independent model tester (area: kubectl rewind). The tests are cases of `TestKubectlRewind` in test/kubernetes.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| For a user with `resourceNames`, the printed undo did nothing and exited with 0 | It selected the namespace, whose list lacks such an object | The undo of one named object names it | `UndoWithoutList` |
| After a forced finalization, `--prune` planned to delete an older object, and a restore by name reported a changed one as unchanged | The view hides the revisions of the earlier Namespace, so the object appeared to be absent then | A conflict, because its creation revision shows that it existed | `LeftObject` |
| A webhook stored another value than the plan had shown, without a word | The check after the writes compared with the stored version | A warning names the fields | `Mutation` |
| `--prune` deleted the user's history permission, failed, and omitted that deletion from its count and undo | The revision of a deletion is read from the history | That RoleBinding is a conflict. With any other, the error says that it was deleted | `PruneOfOwnPermission` |
| After an undelete or restore, the next server-side apply conflicted with `kubectl-rewind` | The API server gives each written field to the writer | A second update returns the old `managedFields` | `ServerSideApply` |

## Cost

An object that server-side apply manages takes two writes.
