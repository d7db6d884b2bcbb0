# An independent check of the rewind planner, its oracle and the expected failures

A model tester who wrote none of this code found no wrong plan.

## The oracle

For the [14 changes](changed-tests.md#the-rewind-oracle), we read the code. For seven relaxations and corrections, we also
reverted them together in an overlay, and read the minimized history of each cited seed.

| Seed | Result |
|---|---|
| 9001944, 21045190, 23036870 | The plan follows the rules |
| 22006228, 22044987 | A user's edit and deletion under a deleted parent count as cascaded, so the plan writes the earlier value. That is a documented limit |
| 21015145 | The plan is right, but the exception was too wide: any ownerless alternative excused the revival, whatever the plan wrote. The written content must now be that alternative's |
| 22030851 | It passes without its relaxation, so no known seed needs that one |

Before that edit, all 32 planted bugs were caught. With it, the package's tests pass, and so do 3,000 racing histories from seed 21015000.

## With kube-apiserver and kube-controller-manager

Each case ran once, with `revstore dev --kubernetes` and revctl.

- No choice, and no second deletion: a Deployment, a StatefulSet with two bound claims and a CronJob with a running Job,
  after background and foreground deletions; a CRD; a Namespace with all of these.
- `--overwrite-recreated`: a holder that existed at the revision is a choice, and both inclusions plan their value. A reinstallation
  needs none. Both undos return the earlier values. An overwrite two levels below a terminating owner is refused, and
  succeeds after `--cancel-deletion`.
- `--prune` is refused for a third-party finalizer on a controlled Pod or an owned ConfigMap. Without it, the undo also recreates the collected ReplicaSet between a Deployment and its Job.
- An Indexed Job with `backoffLimitPerIndex` kept its completed and failed indexes, and repeated none, across background,
  orphaning, foreground and Namespace deletions.

## The reference

Every link to and from it resolves. Seven details were restored. One had changed its meaning: only an interrupted Job that is newer than the revision needs the restored template.

## Expected failures

Six defects had no test. The new ones count bytes, values or yields, or check an answer. A window of 0.7 times the live size writes 1.94 bytes for each byte.

Three show only a part of their row. The rewind's shows that each batch under a quota reads the earlier ones again, and not the time for 100,000 objects.
That of the processors shows that an exempt client's reader yields for the work of others, and not its latency.
That of the earlier proxy shows the renewal, which is a race on a link with a delay of 50 ms, so it makes up to 10 attempts.
