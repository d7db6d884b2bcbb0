# Canceling a deletion that is stuck

## Problem

One finalizer holds a Namespace in Terminating. `undelete` said to wait, which never ends, or ends when the finalizer
destroys a database. Kubernetes has no request that removes a `deletionTimestamp`.

## Options

These were compared by reading the controllers, and only the last was built.

| Option | Result |
|---|---|
| Remove the terminating keys, then undelete as usual | Needs no new rule. But a removed claim releases its volume, and a removed owner starts the garbage collector. Rejected |
| Clear all marks, wait, then recreate | An operator sees its resource without its Secret, and generates a new password. The Namespace gets a new `default` ServiceAccount, which is a choice. Rejected |
| Clear and recreate in one write | A pass of the namespace controller reads the Namespace only at its start, and would delete the recreated objects. Kept for targets without content |
| Suspend, wait, then clear and recreate in one write | Chosen |

The namespace controller and the CRD finalizer test `deletionTimestamp`, while the API server refuses new content by the
status. A container without the first and with the second neither loses nor gains objects. It carries
`deletionGracePeriodSeconds`, which no intact object has, so the graph still takes it for terminating. The deletions of
a pass in flight then count as cascaded, and an interrupted command needs no state.

Nothing records the end of a pass, so the wait is 3 s without a removal. It decides only when to write. The check after
`--wait` reports a pass that outlasted it. A pass that finds no content empties `spec.finalizers`, which the
cancellation therefore restores.

Afterwards the deletion counts as never begun. Splitting the incarnation at the cancellation would keep the old cascade
known, but the scan would have to find that exact write for every parent, and a missed one would turn a later
revocation into a cascade. Without the split, the worst case is that an excluded object is undeleted with its last value.

## What the model and Kubernetes showed

The model has a finalizer that never finishes, passes that are in flight at the suspension, and interrupted commands.

| Finding | Found by | Result |
|---|---|---|
| The terminating objects of a CRD were omitted if none had been removed, since removals set the scope of the scan | Model | Fixed |
| A repetition resumed an older restore of the same name | Model | A canceled deletion is the last one of its name |
| In 2 of 63 cancellations, a Deployment got no ReplicaSet, or the Namespace no `kube-root-ca.crt`. Admission's cache still had the phase Terminating, and controllers do not retry that refusal. The model has no such cache | Kubernetes 1.34 | The Namespace first has the phase `Restoring` for 3 s. Admission refuses only Terminating, and the controllers of a Namespace await Active. Then none of 180 failed |
| The garbage collector never clears its flag for a deleted object. A kept dependent was still intact 10 s after its owner's next deletion | Kubernetes 1.34 | The plan says to restart kube-controller-manager. A new UID in place was not tried: the old node would block a foreground deletion |
| A surviving ReplicaSet had no Pods 15 s after the cancellation. Its controller takes a refusal by a terminating Namespace for a success | Kubernetes 1.34 | The same advice |

The last occurs only while a Pod holds the deletion, because Kubernetes deletes the other objects after all Pods.
The oracle judges no restore of a revision inside a canceled deletion of a container; one example test does.
