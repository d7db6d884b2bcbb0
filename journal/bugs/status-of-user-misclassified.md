# A status that a user had written was hidden or misclassified

**Found by** an independent model tester (Kubernetes), who tested the [restore of a status without a subresource](status-without-subresource.md).

**How it showed.** `diff -n` and `changes` omitted a status that `restore` then wrote, and the final check missed that it was reverted. A controller's change beside a user's nested field was a conflict, and the removal of a user's field was none.

**Cause.** Only the plan knew the new rule, and it compared only the top-level fields of the live status.

**Fix.** The comparison uses the changed paths, and all three reports apply it.

**Cost.** A removal records no manager, so it is also a conflict if a controller has removed the user's field.

**Tests.** `TestUserStatusChangeIsReportedByDiffAndVerify` and `TestNestedStatusChangeIsConflictOnlyInFieldOfUser` in `internal/kube`.
