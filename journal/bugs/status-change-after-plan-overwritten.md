# A restore reverted a status that its plan did not list

**Found by** an independent model tester (fixes of Kubernetes rewinds).

**How it showed.** A user changed the status of a custom resource without a status subresource during the prompt. The restore reverted it, and exited with 0.

**Cause.** `prepareWrites` compared the versions by the plan's decision on the status, but wrote by the new one.

**Fix.** The object must be unchanged by both decisions.

**Test.** `TestStatusChangeAfterPlanIsNotReverted` in `internal/kube`.
