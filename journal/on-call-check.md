# An independent check of rewinds in incidents

A model tester who wrote none of this code used `revstore dev --kubernetes` and Helm 4.2. [The bugs](bugs/revert-merges-and-helm-records.md) have their own file.

## With only the manual

| Incident | Commands | What misled |
|---|---|---|
| A Namespace was reinstalled with a new password | 4: the manual's, `undelete`, `history`, `restore`. The last two suffice | The manual's `--at 30m` preceded the Namespace, and the conflict advised `--prune`. The manual now finds the revision, and the conflict names `history` |
| A finalizer holds a Namespace | 2, of which the first was a plain `undelete` that named the flag | Nothing |
| A bad release, then a scale-up from 3 to 12 | 1 | `keeps spec.replicas; ...image` read as keeping both. Helm 4 refuses the next upgrade unless its values have the 12, because kubectl owns that field; the manual now says so |

## Attempts without a finding

- 15 revisions, ranges and targets inside the cascades of a Namespace and of a foreground deletion, and 15 mistyped arguments.
- 14 forms of `--keep`, apart from the renamed port. 15 plans of a Secret in three formats showed no value.
- Releases with hooks, `crds/`, a claim, an autoscaler, Jobs, `--take-ownership`, `--history-max` and the ConfigMap driver.
- `--overwrite-recreated` on five kinds of Service, an immutable Secret, a custom resource and a reinstalled release.
- `--cancel-deletion` in six namespaces: with a volume, a terminating Pod, `--exclude`, `--object-only`, and revctl killed in both waits.
- `revert --archive` after a purge, also across a gap. The printed undo of seven plans.

A revert of an upgrade together with its rollback is a conflict for a Job that the first deleted and the second created anew; `--exclude` resolves it.

Not tried: encryption, Helm 3, a kubelet, admission webhooks, failures of the store, and the `kubectl delete` that undoes a cancellation.

## The oracle

The three [relaxed checks](changed-tests.md#the-rewind-oracle-after-rare-wrong-plans) were reversed, and their minimized histories read.

| Seed | Verdict |
|---|---|
| 3057374 | Right. The Job's only owner is pruned, and rule 4 then omits it |
| 3091716 | Right by the definition of parents. The plan still revives a Job that a user deleted in a terminating Namespace, which is a documented limit |
| 4067278 | Right. The object's Namespace is absent |

With all three reversed, 8,000 sequential and 8,000 racing histories from seed 7,700,000 had no violation without a twin, so the relaxations excuse no frequent plan.

Of the [earlier relaxations](rewind-oracle.md#errors-of-the-oracle), which were only read, one was wider than its reason: a deletion by any finalizer was excused, also by that
of an object which the plan had recreated or pruned. It now excuses only unrelated ones. With that, 4,000 histories of each kind from seed 7,800,000 also passed.
Two still permit a poor plan: an unbound claim is never required, and one obstacle anywhere justifies every conflict of a plan.

## Changed tests

`TestPlanShowsValuesAndHidesSecrets` expects the word "unchanged" after the kept fields, and `TestFindHelmOperations` the new field `HasFailed`. Both are as strict.
