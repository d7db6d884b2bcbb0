# An independent oracle for rewinds

## Problem

146 of 397 recorded bugs were in the rewind planner, and all of its tests were examples. Nothing could say whether a
plan was right for a history that nobody had written down.

## Decision

`internal/kube/kubetest/model` simulates the API server and the controllers, records the true actor and cause of each
deletion, and shows a planner only the stored bytes. It imports no planner code. It follows the specified rules and,
for the garbage collector, claim ownership, Jobs and CronJobs, the source of Kubernetes 1.37.2.

- **Required, permitted or forbidden.** An object is required if the reversed command caused its deletion. One exact
  expected set was rejected: rule 3 also covers a child that a concurrent cascade reached first.
- **A refusal needs a cause.** Otherwise a planner that refuses everything satisfies properties 1 to 6.
- **Twins.** A wrong plan under races is excused only if a replay, in which a controller makes the user's deletion, has
  the same bytes and makes that plan right. That controller is a third-party one that may delete any object under a
  deleted parent, so a twin does not show that Kubernetes' own controllers could have written the history.

## The planner of c534272

4,000 sequential histories (seeds 0 to 3,999), each ended at its first violation, had 18,080 plans: 6,285 right, 3,756
empty, 6,807 conflicts and 1,232 violations. Three checks that it never promised were off: kept owner references,
listed children, and the cause of a conflict.

| Violation | Histories |
|---|---|
| Omission of an object whose name another has | 343 |
| Other omissions | 238 |
| Repeated work, or a wrong phase of a Pod | 273 |
| Revival of a directly deleted object | 178 |
| Revival of an object that another cascade deleted | 64 |
| Other revivals | 56 |
| Wrong content | 77 |
| The garbage collector deletes a restored object | 3 |

The prototype's oracle had found 203 in 4,000. The counts are not comparable: these histories have several rewinds, Jobs
and prunes, and a case that the new rules make a choice counts as a violation. They were not examined one by one, so
they can include errors of the oracle.

## Not done

The model has not been compared with a real control plane, and no planted rule violation has tested it. The run of
200,000 histories is outstanding, and no test in CI uses the model.
