# The garbage collector deleted the restored dependents of a custom resource

**Found by** `TestControlPlane/Rewind/ObjectsOwnedByCustomResource`, on a busy machine, as a regression of [the new planner](../rewind-planner.md), which keeps the owner references of data.

**How it showed.** The undelete of a CRD wrote the CRD, a custom resource and its Secret in one restore. The Secret was deleted again, and the exit code was 1.

**Cause.** The garbage collector looked the owner up before the API server's cache had the CRD, and took the 404 for a deletion.

**Fix.** Such an owner and its dependents are written in a second stage. The recreated CRD has one more category in `status.acceptedNames`, which an API server removes when it has seen the CRD; revctl waits for that, and 3 seconds for the other servers.
Removing the condition `NamesAccepted` did not work, because the naming controller only compares the names. Clearing `Established` would reopen the gap after an outage of the API server, and dropping the references would leave the data without its owner.

**Test.** `TestDependentsOfCustomResourceWaitUntilItsDefinitionIsServed` in `internal/kube`.
