# An independent oracle for rewinds

## Problem

146 of 397 recorded bugs were in the rewind planner, and all of its tests were examples. Nothing could say whether a
plan was right for a history that nobody had written down.

## Decision

`internal/kube/kubetest/model` simulates the API server and the controllers, records the true actor and cause of each
deletion, and shows a planner only the stored bytes. It imports no planner code; `modeladapter` connects the two, with
the real history scan. It follows the specified rules and, for the garbage collector, claim ownership, Jobs and CronJobs,
the source of Kubernetes 1.37.2. It was written before the planner, and corrected with the planner's code in view.

- **Required, permitted or forbidden.** An object is required if the reversed command caused its deletion. One exact
  expected set was rejected: rule 3 also covers a child that a concurrent cascade reached first.
- **A refusal needs a cause.** Otherwise a planner that refuses everything satisfies properties 1 to 6.
- **Twins.** A wrong plan under races is excused only if a replay, in which a controller makes the user's deletion, has
  the same bytes and makes that plan right. That controller is a third-party one that may delete any object under a
  deleted parent, so a twin does not show that Kubernetes' own controllers could have written the history.
- **No exceptions for open defects.** CI runs seeds 0 to 999, which have none. Longer runs report them.

## Results

A history has 15 to 59 commands, of which about six are rewinds. Each row's seeds were new when it ran. "Answered" plans
were right after their choices got the true answers. In a "choice", one flag could not give all true answers.

| Histories | First seed | Right | Empty | Answered | Choice | Conflict | Violations |
|---|---|---|---|---|---|---|---|
| 200,000 without races | 1,000,000 | 550,572 | 282,766 | 78,253 | 8,581 | 401,003 | 5 |
| 200,000 without races | 2,000,000 | 551,866 | 283,182 | 78,389 | 8,655 | 401,272 | 3 |
| 100,000 with races | 2,000,000 | 244,976 | 124,864 | 32,279 | 2,665 | 233,782 | 2,228, of which 2,220 have a twin |
| 20,000 with one ordinary deletion | 2,000,000 | 19,994 | 0 | 0 | 0 | 6 | 0 |

The goal of no wrong plan is therefore not met. Of the 8 violations without races, 5 were errors of the oracle, which was
then corrected: a finalizer had deleted an ancestor, and the rules see that deletion as direct. 3 are wrong plans. None
revives a directly deleted object. All rows precede the last correction of the oracle and the planner's last fixes.
Those fixed two of the three (1045679 and 2169343: an operator's replacement was written after a finalizer had deleted the
original's owner), and one of the eight without a twin (2016926). Later fixes covered the third (2099228) and another of the
eight (2042857: a former owner's child was still terminating). The remaining six, and those of later runs, are in
[the bug's entry](bugs/rewind-plans-under-races.md). The planner was then frozen for these runs, from seed 9,000,000:

| Histories | Right | Empty | Answered | Choice | Conflict | Canceled, overwritten | Violations |
|---|---|---|---|---|---|---|---|
| 200,000 without races | 552,766 | 282,717 | 78,398 | 8,686 | 400,197 | | 4 |
| 100,000 with races | 243,900 | 124,334 | 32,144 | 2,690 | 235,324 | | 2,098, of which 2,096 have a twin |
| 30,000 incidents | 98,293 | 41,544 | 10,138 | 1,331 | 80,009 | 11,880, 23,391 | 4 |
| 20,000 incidents with races | 53,076 | 23,470 | 4,501 | 431 | 65,313 | 18,352, 11,529 | 400, of which 398 have a twin |
| 10,000 stuck deletions | 4,160 | | | | | 5,832 | 8, all the refusal of an expired Job, which the oracle now permits as in an ordinary undelete |

A further 10,000 incidents with races ended in a panic of the model. After its fix, they had 2 violations without a twin, which
are not analyzed (9024385, 9026083). The open sequential and racing plans of the first two rows below were the same before these fixes.
The goal is still not met: each run of 100,000 racing histories finds 2 to 9 new ones. Eleven of the histories that these runs left open
[have been fixed since](bugs/rewind-plans-under-races.md). After these fixes, 21,000 new histories of each of the sequential, racing and both incident scenarios
(5,000 from seed 11,000,000, and 16,000 from 12,000,000) and 5,000 stuck deletions had 4 violations without a twin. All are of the second row's kind
(incident 12008946, 12011544, 12014478, 12015448), and the earlier planner has them too. All histories that were open then have since been
[fixed](bugs/rewind-plans-under-races.md), or were [errors of the oracle](changed-tests.md#the-rewind-oracle).

### With strict checks

Unbound claims are now required, and each conflict needs its own cause. The first showed no defect of the planner, and the second two needless conflicts.
Each row below had new seeds, and the planner and the oracle were corrected after each. A cell has the violations without a twin, of the histories.

| First seed | Sequential | Incident | Racing | Concurrent incident |
|---|---|---|---|---|
| 21,000,000 | 0 of 50,000 | 0 of 50,000 | 4 of 50,000 | 4 of 50,000 |
| 22,000,000 | | 1 of 50,000 | 1 of 50,000 | 5 of 50,000 |
| 23,000,000 | 0 of 60,000 | 1 of 60,000 | | 3 of 60,000 |
| 24,000,000 | | 0 of 60,000 | 1 of 60,000 | |
| 25,000,000 | | 0 of 60,000 | | 0 of 60,000 |
| 30,000,000 | 0 of 200,000 | 1 of 100,000 | 0 of 50,000 | 1 of 50,000 |
| 31,000,000 | 1 of 200,000 | 0 of 100,000 | 1 of 50,000 | 1 of 50,000 |
| 32,000,000 | 1 of 200,000 | 0 of 50,000 | 0 of 30,000 | 0 of 30,000 |
| 33,000,000 | 7 of 200,000 | | 1 of 15,000 | 0 of 15,000 |
| 34,000,000, the final planner | 0 of 60,000 | 0 of 10,000 | 0 of 10,000 | 0 of 10,000 |

About 2% of the histories with races have a wrong plan with a twin. **The goal of no wrong plan in 200,000 histories without races is not met.** One run met
it, but 9 of the 970,000 sequential histories had a violation, so that was chance. The row with 7 looked like a regression, but the planner and the oracle
from before all these changes fail on the same eight seeds. Three were then fixed, and `TestOpenViolations` keeps the others.

| Open | Seeds |
|---|---|
| Data that a finalizer deleted is omitted. Not analyzed | 33087624 |
| A UID that the garbage collector has cached as absent is kept or referred to. Not analyzed | 33026931, 33107619 |
| Probably the oracle's: `kubectl delete all` deleted a StatefulSet just after its owner, and the plan takes that for the original of its replacement | 33051023 |
| A Secret gets the value that a finalizer wrote. Not analyzed | racing 33013121 |

### With filters and reverts

Someone who did not change the planner added three scenarios, with expectations from the reference. `filtered` and `concurrent-filtered` are the incident
scenarios with `--skip-conflicts`, `--exclude` of a key or prefix, and `-l` with one positive or negative term. `reverted` is the sequential one with those flags, and
with reverts of one to three earlier commands.

- **A skipped conflict** needs a cause like any other. The writes are then judged as if its key were excluded.
- **No unlisted deletion,** in all scenarios. An object that no deletion was about to reach must survive the writes, unless a controller rebuilds it and no flag protects it.
  Outside a prune's cascade, that is checked only if the controllers were idle, and it excuses a Job's expiry with its cascade, and a workload's surplus Pod.
- **A revert** must merge the content of a live object, and refuse a field that was changed again. Needless conflicts of reverts are checked only by `TestRevertKeepsLaterChanges`.

The new property failed on one of CI's old seeds (racing 848), which had passed as a routine scale-down: a live StatefulSet adopted a recreated Pod, and deleted its claim.
That and the recreation of a dependent under a skipped owner (concurrent-filtered 5823) [were fixed](bugs/rewind-fixes-under-test.md) between the two rows. Both rows have new seeds, from 42,000,000.
A cell has the violations without a twin, of the histories. The oracle was also corrected between the rows.

| Planner | Sequential | Incident | Filtered | Reverted | Racing | Concurrent incident | Concurrent filtered |
|---|---|---|---|---|---|---|---|
| 97de9b1e | 0 of 40,000 | 0 of 20,000 | 1 of 20,000 | 2 of 20,000 | 3 of 20,000 | 0 of 20,000 | 3 of 20,000 |
| 6f301568 | 0 of 50,000 | 1 of 30,000 | 1 of 30,000 | 0 of 30,000 | 1 of 30,000 | 0 of 20,000 | 4 of 20,000 |
| Wrong plans with a twin | | | | | 1,058 | 743 | 663 |

**The goal of no wrong plan in 200,000 histories without races is not met:** 5 of 240,000 had a violation. Of 130,000 with races, 2,464 (1.9%) had a wrong plan with a twin,
which is 0.23% of their 1,089,649 plans, and 11 another violation. Of those 16, the two fixes cover four, and one was the oracle's (42103691). `TestOpenViolations` has the others, beside those of [the fixes' own runs](bugs/rewind-fixes-under-test.md):

| Open | Seeds |
|---|---|
| A Job with orphaned Pods keeps a UID that is cached as absent, and gets a recreated dependent | reverted 42109629 |
| A volume is restored just before a scale-down deletes it | racing 8022048 |
| `--keep-outcome` completes a Job, whose TTL then takes its restored dependents | racing 42009749 |
| The repetition of a restore writes again | incident 42303393, filtered 42405709, concurrent-filtered 2966 and 42301016 |
| A StatefulSet that a user deleted in a terminating Namespace is revived. Not analyzed | concurrent-filtered 42309074 |
| A replica's claim is omitted, or recreated without its owner. Not analyzed | concurrent-filtered 42307520, racing 42404959 |
| An intermediate owner is recreated, although its child is a skipped conflict | concurrent-filtered 42105890 |
| A conflict for which the oracle knows no cause. The second is probably the oracle's error | filtered 42005182, concurrent-filtered 42309235 |

The first expectation of a negative label term was wrong: it forbade the recreation of an owned child that fails the term. The reference selects owned children whatever their labels are.

### After the open seeds

[The fixes](bugs/rewind-open-seeds.md) changed only the planner, and that entry lists the seeds that remain. Each row had new seeds, and the planner was corrected after it.
A cell has the violations without a twin, of the histories.

| First seed | Sequential | Incident | Filtered | Reverted | Racing | Concurrent incident | Concurrent filtered |
|---|---|---|---|---|---|---|---|
| 51,000,000 | 0 of 10,000 | 0 of 10,000 | 0 of 10,000 | 0 of 10,000 | 0 of 5,000 | 0 of 5,000 | 1 of 5,000 |
| 52,000,000 | | | 1 of 15,000 | 0 of 15,000 | 1 of 10,000 | | 1 of 10,000 |
| 53,000,000 | 0 of 30,000 | 0 of 15,000 | 1 of 20,000 | | 0 of 20,000 | | 1 of 15,000 |
| 54,000,000 | 2 of 80,000 | 1 of 40,000 | 3 of 40,000 | 1 of 40,000 | 0 of 20,000 | | 3 of 20,000 |
| 55,000,000 | | | | | 0 of 10,000 | | 3 of 10,000 |
| 56,000,000 | | | | | | 0 of 10,000 | 1 of 10,000 |
| 57,000,000, the final planner | 0 of 80,000 | 0 of 40,000 | 0 of 40,000 | 0 of 40,000 | 0 of 10,000 | 0 of 10,000 | 1 of 10,000 |

The last row meets the goal of no wrong plan in 200,000 histories without races. That is partly chance: the 200,000 from 54,000,000 had seven violations, all older than these fixes,
and three of them remain. In the last row, 615 of the 30,000 histories with races had a wrong plan with a twin. 3,000 ordinary and 3,000 stuck deletions had no violation.

### Earlier progress

The violations in histories without races fell from 78 of 300 to 253 of 6,000 by corrections of the oracle alone. Fixes on
both sides then gave 68 of 6,000, 42 of 30,000, 10 of 50,000 and 3 of 30,000. About 50 findings were the planner's;
[its entry](rewind-planner.md) groups them. Each tenfold increase of the histories found new kinds.

### The planner of c534272

4,000 histories without races had 1,232 violations: 581 omissions, 298 revivals, 273 of repeated work, 77 of wrong content
and 3 deletions by the garbage collector. That was before the corrections below, and a case that the new rules make a
choice counted as a violation, so the figure is an upper bound.

## Errors of the oracle

Most of the first violations were its own. It was changed only where a rule, or documented behaviour of c534272, allows
the plan.

| It demanded | Why that was wrong |
|---|---|
| A cause for conflicts that have one | A name in use, a finalizer that a prune would bypass, a binding since the revision |
| An owner reference in a held rollout's ReplicaSets | They precede their Deployment. It now checks the adoption |
| No content for `undelete namespace/NAME --since` | That command selects the content too |
| The result of every Pod, after `--repeat-work` or `--keep-outcome` | One flag answers all choices of a plan |
| That a Pod deleted before its Job by the same command is not counted | The history does not show one command. It may count unless that fails the Job |
| The true cascade through a finalizer, or through two overlapping cascades | The history shows a direct deletion, or two origins. Either object of the name is permitted |
| No intermediate owner whose data is skipped after all | The command had deleted that owner, so its recreation is no revival |
| Survival of everything | No plan foresees an unrelated finalizer, a TTL, or an adoption by a stale operator |

Wrong guesses:

- An owner that ever had the orphan finalizer is no parent. That advice made the planner omit a claim, because a stale
  operator adopts again. Only a removed reference must not count.
- An object that a user created is no replacement. The history does not record the creator.
- Independent random commands reach every rule. None of 1,000 histories revoked a Secret, deleted its owner and undid a
  broad undelete, so the generator now has that sequence.

## Planted bugs

32 edits of the planner's source each break one definition, rule or choice, and each fails a property on CI's seeds. CI runs them,
and each stops at its first violation: 29 took 60 s on 32 cores at a load of 100, and 500 s of CPU time, mostly for builds. The
choice about unreadable objects has none, since the model has no encryption. The first run missed three: one needed the
sequence above, one (a guessed choice about changed data) is wrong only under races, and one edit caused a panic instead.
The weakest detections, in one or two histories, are an ignored removed reference and a guessed choice of a name.

## Comparison with Kubernetes

`TestModel` in test/kubernetes sends the model's commands to a real control plane, with the model's operator, provisioner
and kubelet, and runs the real revctl. After each command, both must have the same objects, contents, owners, phases and
identities, and revctl must refuse exactly where the model's plan does. The direct deletions that the planner finds in
the real history must be exactly the test's own requests.

| Kubernetes | Histories | Commands | Rewinds applied, refused | Deletions classified | Differences |
|---|---|---|---|---|---|
| 1.34 | 52 | 1,901 | 137, 72 | 763 | 0 |
| 1.37 | 36 | 1,215 | 121, 46 | 544 | 1 |

The difference (seed 106) was a missing Secret after the orphan deletion of its owner, just after the operator had created
it. It did not recur in one repetition. The likely cause is that the garbage collector had not seen the Secret, a lag that
the model lacks. CI therefore runs only four fixed histories without orphan deletions. In them, an operator's Shard and
StatefulSet are recreated twice as intermediate owners, the operator replaces nothing, and a revoked Secret stays deleted.

The comparison omits what depends on timing: CronJobs, TTLs, the results of Pods, `kubectl delete all`, the deletion of a
CRD, and finalizers that change other objects' data. Released volumes are ignored, since their number depends on races.

## Manual attempts and ported tests

25 cases with the real revctl tried to revive a revoked Secret or to omit data with exit code 0. Two succeeded, both with
`--from-backup`, and have been fixed: a child collected before the window was omitted, and a Namespace got a Secret
whose direct deletion was in the window. Two revivals follow the rules: `undelete namespace/NAME --since` also recreates
what was deleted separately, and a backup cannot tell a revocation from a cascade once both have left the window.

The example tests that were ported to the new planner were compared with their originals. Each changed
expectation follows from a specified rule, except one: a test that an undone undelete leaves a revoked Secret deleted had
been inverted. The rule for prunes was changed, the test restored, and the oracle now forbids that revival.

## Not covered

Changes of labels, backups, expiry of the window, encryption, batches, `--object-only` and Services are not in the model, and reverts have no races. A history ends at an ownership cycle;
`TestPlannerEndsOnOwnershipCycles` only requires that the planner returns a plan. About 30% of the plans are conflicts, mostly reused names, and test no writes unless they are skipped.
