# One revision for each restored key

## Problem

A restore was one revision. kube-apiserver ends a watch that falls behind, and the informer resumes above its last
resourceVersion, so it never receives the rest of that revision. After an undelete of 3,000 Deployments, five client-go
informers each held 810, and 810 had a ReplicaSet. With one revision for each key all hold 3,000 (`test/kubernetes/informer_test.go`).

Nothing else in revstore groups keys where etcd does not. A Txn, a range delete (`revctl delete --prefix` is one) and the
end of one lease are one revision in etcd too; leases that expire together get one each; an import keeps etcd's revisions.

## The command

| Option | Assessment |
|---|---|
| One command for each key | Neither atomic nor guarded as a whole |
| Split only Kubernetes objects | The server does not interpret values, and cannot recognize encrypted ones |
| One command that writes consecutive revisions | Chosen |

Views and checkpoints are taken between calls of Apply, so atomicity needed no new mechanism. The revisions share a
commit time, and a time selects the last revision that has it. The simulation checks that no member publishes a revision
inside a restore: 2,000 seeds applied 3,294 restores of 11,107 keys. Without the split it fails within the first 25 seeds.

At cluster version 1 a restore of one key uses the old command. For a range it gets a guard at the plan's revision,
because apply would otherwise add a key that changed meanwhile to the same revision.

`RestoreResponse.revision` cannot serve every use of an old client. With the first revision, a read at it would show an
incomplete restore, and the old revctl would report every other object as deleted again. With the last, the old revctl
prints an undo command that reverts only the last key. The last was chosen; the changelog says to replace revctl.

## A Kubernetes plan as one command

revctl split a plan at 1 MiB, which is a few hundred updated Deployments, and halved a batch whose guards kept failing.

- Raising gRPC's receive limit would apply to every method, so large plans use a client stream.
- A command above 8 MiB is not compressed, and 32 MiB fill a member's proposal queue. The proposer therefore replaces each
  sent value by a delta against the guarded version: 3,000 similar values of 4 KB take under 100 bytes each.
- Guards on modification revisions cannot all hold while controllers keep writing statuses. With 3,000 Deployments in
  mid-rollout, an attempt takes about 0.1 s. One run each:

| Controller manager's `--kube-api-qps` | One command | `--in-batches` |
|---|---|---|
| 20 (default) | Applied in 0.9 s | Not run |
| 200 | Refused after 30 attempts, 3.1 s | Applied in 0.9 s |

Splitting automatically would make atomicity depend on the load, so it needs the flag. Two alternatives were not built. A
guard that tolerates status changes would overwrite the newer status, which for a Job or a ResourceClaim is not
recomputed. Delaying other writes to the plan's keys between evaluation and commit needs replicated locks on the write path.

## Memory

A plan held the source and the replaced value of every key, but only source bytes were limited. Steps now hold metadata.
Those that the engine's bounded prefetch covers keep their values; the others are planned again, 4 MiB at a time, just
before they are written. A deletion loads its value only while apply still collects events for watchers.

Three members on eight cores of a busy host, three alternating runs; the time of the call, and peak RSS of the proposer
and of another member in thousands of KiB:

| Restore | Before | After | RSS before | RSS after |
|---|---|---|---|---|
| 10,000 updates of 2 KB | 156, 192, 209 ms | 248, 184, 242 ms | 228–232, 185–187 | 207–232, 191–193 |
| 20,000 updates of 6.7 KB (both limits) | 971, 840, 839 ms | 951, 968, 1,051 ms | 634–805, 613–643 | 510–541, 504–514 |
| 1,500 deletions of 1 MiB | 2.2, 3.0, 3.6 s | 162, 128, 101 ms | 1,854–2,990, 639–1,573 | 152–159, 155–164 |

Updates are about a fifth slower. Values beyond the prefetch are decoded twice, and the proposer looks each key up once more.
