# `--cancel-deletion` reported success while a controller went on deleting

Found by an independent model tester (row RW1, five reproductions).

## Symptom

The command exited with 0, and the pass that was in flight then emptied the active Namespace, or marked the objects of the intact CRD. The triggers were 5,000 Pods,
6,000 objects with finalizers, and a webhook that took 10 s. A canceled foreground deletion lost 22 of 200 Secrets. After an interruption, the repetition omitted a Deployment.

## Cause

Three seconds without a removal stood for the end of the pass, and only the written objects were verified. The first write canceled the container's deletion, so later
deletions, and the objects that were still unwritten, no longer counted as cascaded.

## Fix

- **A barrier proves the end of a Namespace's pass.** The controller never processes one Namespace concurrently. For one with a `deletionTimestamp`, no `spec.finalizers` and
  another phase than Terminating, it writes that phase and deletes nothing. revctl writes that state, with a finalizer of its own that prevents the removal, and waits for the answer.
- **The container is written last,** 3 s after its content, if no kept or written object has been deleted. Otherwise it stays suspended, and the same command repairs.
- **A CRD has no barrier:** every API server runs the finalizer, and each pass either deletes or removes the finalizer. But that pass calls no admission webhook, and one that runs marks
  a kept object at once. So the check waits until every API server has renewed its Lease, and a conversion webhook that can be called needs a restart of the API servers.
- An owner with `foregroundDeletion` or `orphan` is a conflict while the garbage collector has work on its dependents.

## Options

| Option | Result |
|---|---|
| Count marks as activity, verify, and cancel last, without a barrier | Loses objects in the model (see Tests): its waits add up to 9 s, and a pass can stall for longer |
| The Namespace's conditions | Rejected unbuilt: they are written only on a change, and with an outdated version |
| An expired Lease of kube-controller-manager instead of an answer | Rejected unbuilt: a paused process renews it, and continues its pass |
| The barrier as the first write | Rejected unbuilt: admission is open during it, so operators would replace Secrets for as long as the pass lasts. The quiet period remains for that purpose only |

## Measurements

One member, 10,000 ConfigMaps and Secrets, and a webhook that held two deletions for 30 s each; the command began during the pass.

| Kubernetes | Result | Objects 65 s later |
|---|---|---|
| 1.34.3 | Exit code 0 after 40 s | 10,000 |
| 1.37.2 | Exit code 0 after 40 s | 10,000 |
| 1.37.2, with kube-controller-manager paused for 100 s | Exit code 1 after 66 s; the repetition exited with 0 after 67 s | 10,000 |

## Cost

A Namespace takes at least 8 s more: the controller delays the barrier by 5 s, and the check takes 3 s. It admits new objects during the barrier. A CRD takes 3 to 13 s more.
Without a running controller, or within an hour of an API server's removal, the command fails until it gets `--allow-unchecked`.

## What remains

One request of an otherwise healthy API server that stalls through the check of a CRD and `--wait` is not detected. The model's passes stall only for a Namespace.

## Tests

`TestCancellationOutlastsStalledPass` runs the real waits and writes, with interruptions and on a simulated clock, against a model whose pass stalls for up to 3 minutes at any request.
None of 1,000 histories lost an object. With the barrier removed and all else as fixed, 170 of 200 did.
`TestCancellationWaitsForStalledPass` in internal/revctl, internal/kube/suspension_test.go, and `StuckNamespace` and `StuckOwner` in test/kubernetes, which pass the barrier and the Leases on Kubernetes.
