# A StatefulSet returned without its claim, and got an empty one

Found by an independent model tester (area: kubernetes).

## Symptom

A release made a StatefulSet own its claim, and both were deleted. A restore to the revision before the release omitted the
claim. Separately, `--in-batches` wrote a StatefulSet in the first batch and its claim in the last. Each time the controller
created an empty claim of that name.

## Cause

Ownership was read from the restored version, whereas the garbage collector had acted on the last. The order of writing put
every dependent after all workloads, although its reference was removed anyway.

## Fix

`readLastOwners` adds the owners of the last version, also from the cluster's history when the source is a backup. A
StatefulSet's claims also count as its dependents by their names, which covers encrypted claims and those that were deleted
by hand, and it is a conflict while one of them is. Data that loses its reference is written before its owner. The claim of a
recreated Pod needs the reference, so it directly follows that Pod, and no batch ends between them.

## Cost

One more read for each deleted object of a restore. `undelete statefulset/NAME` also recreates claims that were deleted on
purpose after it; `--exclude` or `--object-only` omits them.

## Test

`TestRestoreCoversDependentAdoptedAfterRevision`, `TestStatefulSetIsNotRecreatedWithoutItsClaim`,
`TestBatchesWriteNoWorkloadWithoutItsData` in internal/kube; `testLaterAdoptedClaim` in test/kubernetes.

## What failed

Keeping each owner in one batch with its dependents cannot work: the reproduction has one owner of 12 MB. The evaluation
needs owners first, to know that they return, so the steps are sorted a second time after it.
