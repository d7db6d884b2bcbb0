# A Pod's update during a restore listed the Pods of a removed selector again

**Found by** an independent model tester.

**How it showed.** A restore removed the selectors of 12 Services while a selected Pod changed its readiness. In about 1 of 15 restores, a controller then updated the emptied Endpoints or created an EndpointSlice. The exit code was 0.

**Cause.** Inferred from the history: a controller's caches are not ordered across types, so it can see the cleanup before the Service. The final check omitted cleanup steps, and reported overwritten manual Endpoints with exit code 0.

**Fix.** Only detection. After `--wait`, the command fails and prints a command that corrects each such object.

**Still open.** The write is not prevented, and one after `--wait` is not reported. It is an ordinary request that follows the restore, so no guard of the restore applies to it, and the store cannot see a controller's cache.
A second cleanup was not tried, because it would write outside the confirmed plan and its undo. `TestRestoreDeletesEndpointSliceCreatedAfterRemovalOfSelector` is an expected failure.

**Test.** `TestListStaleSelectorObjects` in `internal/kube`, and `TestRestoreFailsIfEndpointSliceIsCreatedForRemovedSelector` in `internal/revctl`.
