# Reverting one change by a merge of three versions

## Problem

A restore writes a whole old version, so undoing a release also undid a later scale-up from 3 to 12. Undoing a Helm upgrade took two restores,
one for its objects and one for its records, and between them, or with a revision in the middle of the upgrade, Helm's history was wrong.

## Options

Only the chosen ones were built, so the others have no numbers.

| Question | Rejected | Chosen |
|---|---|---|
| How to merge | apimachinery's strategic merge patch needs decoded structs, so it drops the protobuf fields of a newer Kubernetes, and has no schema for a custom resource. structured-merge-diff needs the API server's OpenAPI document, and revctl must work without one | Split the stored encoding, guided by the struct tags. The merge keys come from `managedFields`, which covers custom resources and ports with two keys, and else from `patchMergeKey` |
| Where to merge | In the evaluation, with each attempt's live version. The adapters would then plan claims and Endpoints for a value that is not written | In the selection. The result is an ordinary source, so every rule and check applies unchanged. The evaluation only requires that the live version is still the merged one |
| `--keep` | A second mechanism that copies fields | The same merge, with the live version as its base |
| An added element or structure that was edited later | Merging its fields leaves a probe without a handler | A conflict |
| The revisions of a Helm operation | Times, or the field manager, which deletions lack | The statuses of the records: Helm sets a transient one first, and replaces it last |
| `--skip-conflicts` with a release | It was built. The record then described a Deployment that had not been written | Refused |

The annotation of `kubectl apply` differs in all three versions whenever two applies follow each other. As an atomic value it would make the commonest
case a conflict, and its live value would make the next apply remove the wrong fields, so it is merged as JSON.

## Checks

The model got histories of users and Helm that change single fields. Its oracle compares snapshots of those fields, and never sees an encoding.

| Finding | Found by |
|---|---|
| `--keep` of an absent label restored it if the object had no labels at all | The model, in 4 of about 500 histories, and in none of the 200 that ran first |
| A restored variable followed the ones added later, which cannot refer to it then | The test on a real control plane |
| The revert of a deletion overwrote a later value of a plain key, which has no UID to conflict with | Reading the cases. The model has no plain keys |

After the first fix, 12,000 histories with 158,621 plans had no violation: 102,628 with writes, 37,366 empty and 18,627 conflicts. Each of 9 planted bugs fails on CI's 100 seeds.
These histories have no claims, Jobs or racing controllers, and Helm's operations are found only in the tests with real Helm.

## Speed

`BenchmarkLargeStore` with 2 million objects and 1.2 million later updates, on 8 cores of a loaded machine. Each cell is the range of the means of three alternating runs, in milliseconds.

| Plan | Serial merges | Parallel merges and values |
|---|---|---|
| `restore --keep` of a namespace of 1,000 objects | 513 to 689 | 174 to 370 |
| `revert` of a release of 100 scaled Deployments | 160 to 183 | 99 to 176 |
| `restore` of that namespace, with its values | 175 to 248 | 129 to 217 |

`restore --helm-release` then took 1,124 to 1,250 ms, because cluster-scoped objects are found by listing the keys of all writes since. If the manifests
have only built-in namespaced kinds, the server now filters by namespace: 150 to 199 ms. Other releases still pay for that list. A revert lists only its own revisions.

## Planning times with 2 million objects

These are from `BenchmarkLargeStore` in `internal/revctl`. With `-revctl.objects 2000000`, on 8 cores of a loaded machine, these plans took:

| Plan | Time |
|---|---|
| `revert` of one revision | 10 to 18 ms |
| `revert` or `restore` of a Helm release of 100 Deployments | 0.11 to 0.20 s |
| That `restore`, if the release may have cluster-scoped objects | 0.75 to 1.6 s |
| `revert`, or `restore --keep`, of a namespace of 1,000 objects | 0.15 to 0.35 s |

On the quiet machine, with 2 million objects and 1.2 million later updates, the plans for a namespace of 1,000 objects took 0.51 to 0.66 s for `undelete --cancel-deletion`,
and 0.36 to 0.49 s for `restore --overwrite-recreated`.
