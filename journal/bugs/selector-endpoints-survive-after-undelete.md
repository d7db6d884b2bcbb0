# After an undelete, the removal of a selector kept the selected Pods

**Found by** an independent model tester.

**How it showed.** A Service with manual Endpoints got a selector, was deleted and undeleted, and was then restored to its first revision. The plan skipped the Endpoints, which still listed the selected Pod, and the exit code was 0.

**Cause.** The earlier deletion made `collectCascade` add the step of the Endpoints, and such a step keeps a live object. It also kept Endpoints with the same UID, if the selector was added after the undelete.

**Fix.** If the Service loses its selector, that step is evaluated as without the deletion: the same object is reverted, and another UID is a conflict. This does not depend on the controller's label, which Kubernetes sets only from version 1.33.

**Test.** `TestRemovalOfSelectorAfterUndeleteRefusesReplacedEndpoints` and `TestRemovalOfSelectorRevertsUndeletedEndpoints` in `internal/kube`.
