# Planning rewinds by rules on a graph of incarnations

## Problem

146 of the 397 recorded bugs were in `internal/kube`, and most fixes caused another. A prototype oracle judged 203 of 4,000 random plans wrong:
revoked Secrets returned and data was omitted, with exit code 0. The planner worked by key, while Kubernetes deletes by UID. It had five
definitions of "deleted with", and guessed intent from time windows (5 minutes, 5 seconds, a 3 second pause) and name prefixes. Two histories
with different intents can be identical, so a fix for one broke the other.

## Options

| Option | Result |
|---|---|
| Keep fixing cases | 203 of 4,000 wrong after four releases of fixes. Rejected |
| Refuse whenever intent is unknown | A user's deletion during a cascade is indistinguishable from the collector's, so this refuses every cascade. Rejected |
| Classify by UID, and make the rest a choice | A prototype had 0 of those 4,000 wrong, and refused 17.9% instead of 9.8%. Chosen |
| Renew every UID | Untested for bound claims and for systems that identify objects by UID. An object keeps its UID if its history shows that it owned nothing |

`scan` reads the history at one revision, `graph` classifies deletions, `plan` and `kinds` decide without I/O, and `apply` writes.
The rules are in docs/rewind-reference.md, and [the oracle](rewind-oracle.md) was written without the planner's code.
The last commit with the old planner is the parent of "Plan rewinds by rules on a graph of object incarnations".

## What the oracle found in the implementation

The rules were right in the prototype, which saw every version. The product reads only a part of the history, and most wrong plans came from that.

| Kind | Examples | Fix |
|---|---|---|
| A version or a parent was not read, and the graph took it for absent | A live cluster-scoped owner made a finalizer's deletion look cascaded. An orphaning owner looked like a former one. A recreated object looked newer than the revision | Read the parents of all deleted data, the base values, and the earlier incarnations |
| A rule was applied to children, but not to selected objects | `undelete secret/db` wrote the replacement, or the value that a finalizer had overwritten | Both depend only on the object's own class and base revision |
| A step had effects although it was not written | The claims of a StatefulSet whose name was taken, and the Job of a pruned CronJob | Adapters ignore such steps. Whether an owner exists is decided in the evaluation |
| A cascade was still running | A claim bound, a Secret edited, a Pod still exiting, a parent not yet reached | The binding is kept, the edit is a choice, and the others are conflicts |

Wrong guesses:

- Selected data whose parent is not in the plan can take its last value. It cannot: a finalizer may have overwritten it.
- Every prune is a cascade. The undo of a broad undelete then turned a revoked Secret into a child of its owner's deletion. A prune now inherits the class of the deletion that it reinstates.
- An ownership tree always fits one batch. A Deployment with 12 MB of ConfigMaps could not be restored at all. Above 4 MiB, data is written without its references, which are added last.
- Listing the earlier deletions of a Secret or ConfigMap can be spared, since data seldom owns anything. That scan also finds previous incarnations, so without it `--prune` omitted data.

## Speed

`BenchmarkLargeStore` with 500,000 objects on a quiet 32-core machine; the range of the means of three alternating runs, in milliseconds.

| Command | c534272 | First version | Final |
|---|---|---|---|
| `undelete` of a Namespace with 10,000 objects | 1,040 to 1,103 | 1,221 to 1,871 | 915 to 1,043 |
| Plan for an object deleted at the start of the window | 139 to 153 | 277 to 324 | 81 to 120 |
| Plan for a Namespace deleted then | 1,020 to 1,182 | 1,249 to 1,542 | 535 to 616 |
| `restore` of a Namespace with 10,000 changed objects | 2,615 to 3,142 | 3,230 to 3,970 | 2,696 to 3,089 |
| `restore` of one object | 11 to 12 | 16 to 20 | 10 to 14 |

The first version was measured in a noisier session, in which c534272 took 1,187 to 1,439 ms for the first row and 131 to 171 ms for the second.
Rule 7 had added a list of the whole window. Three changes, measured only together, removed that cost: the list covers only the lifetimes of the deleted objects
and ends where the list of the cascade begins, a long list is split into four concurrent parts by revision, and a version that two reads return no longer rebuilds the graph.

### The plan alone

`revctl undelete ns/team-0 --dry-run` for 10,000 objects, as programs of c534272 and of today, against one member of today with the benchmark's 500,000 objects.
The host was busy (a load of 60 to 80 on 32 cores), so the CPU times are the better figures. Each run is the mean of ten commands, in milliseconds, and the programs alternated.

| Run | Wall, c534272 | Wall, now | CPU of revctl, c534272 | Now | CPU of the member, c534272 | Now |
|---|---|---|---|---|---|---|
| 1 | 1,634 | 1,428 | 1,676 | 1,277 | 731 | 443 |
| 2 | 1,566 | 1,194 | 1,737 | 1,357 | 756 | 464 |
| 3 | 1,101 | 1,002 | 1,857 | 1,316 | 787 | 447 |
| 4 | 1,178 | 1,213 | 1,816 | 1,280 | 760 | 442 |

`PlanNamespaceUndelete` in `BenchmarkLargeStore` is the same command.

### The scope of a Namespace

The plan for a Namespace listed every later change in the cluster, because a Namespace can own any object. It now lists the cluster's deletions, and the
puts of only that namespace and of each cluster-scoped resource, unless the deletions show that it owned more. With 2 million objects, 1.2 million later
updates and 50 cluster-scoped resources, in three alternating runs on a quiet 32-core host, in milliseconds:

| Command | Before | After |
|---|---|---|
| Plan for a Namespace that was deleted before the updates | 4,317 to 5,292 | 450 to 593 |
| The same with `--cancel-deletion`, and 1,000 objects | 3,999 to 5,197 | 507 to 663 |
| Plan of `--overwrite-recreated` for 1,000 objects | 393 to 488 | 363 to 486 |
| `undelete` of a Namespace with 10,000 objects, just deleted | 1,317 to 1,823 | 1,272 to 2,075 |
