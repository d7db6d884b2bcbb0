# Rewinding with namespaced RBAC

## Problem

Every rewind needed the store's client certificate, which reads and writes everything. A team has only a kubeconfig. The
planner reads far beyond its target (owners, volumes, all Services, quotas), and its messages name what it has read, as in
"cluster IP now belongs to service/x in namespace y".

## Options

| Option | Result |
|---|---|
| Plan on the server with full access, and redact the plan | Rejected unbuilt. Each message, each count and each new rule could leak, and a conflict itself is an oracle |
| A typed API of versions, and a second set of commands | Rejected unbuilt. It copies the listing, the diff and the planner's reads |
| Download the namespace's history, and plan in memory | Rejected unbuilt. One round trip, but `history` of one object would load every Pod update, and an archive has no bound |
| Serve the store's own read requests on a filtered view, and run revctl's commands on it in the plugin | Chosen. A plan, count or error cannot contain what the plugin never received, so one package holds all authorization |

The cost is one HTTP request for each of the planner's reads, and that a hidden object appears to be absent. That matters in
two places, for which the server reads the full graph and returns one reason for each write: a hidden dependent would be lost,
and a hidden owner would lose its reference. Stubs for hidden objects would have revealed the names of Secrets.

Creating owners first would supply their UIDs without a later update, but an operator could then generate a new password
before the old Secret returns. So data comes first, as in revctl.

## Authorization

- Visibility is a function of the key and the revision. A revision outside the lifetimes of the live Namespace's UID needs
  every permission cluster-wide: with only the history permission cluster-wide, a RoleBinding in the new Namespace would have
  opened the old one. A lower bound is not enough either, because another tenant can lie between a Namespace and its undelete.
- No view reaches before a gap of the archive. A rollback can have discarded those revisions, and another tenant with them.
- A request is pinned to the revision at which it read the Namespace.
- The store's page tokens, `count` and `more` all describe hidden keys, so the view derives its own from what it returns.
- `get` without `list` must not enumerate names, so a range needs `list`.
- A query is a POST. With GET, the common role that may get everything would have had history without a decision.
- The library caches decisions for 10 s. One second still covers most requests of a command.

## Speed

One member with 2 million objects of 0.9 KB and 1.2 million later updates, kube-apiserver 1.34, and a namespace with 20
Deployments, 60 Pods, 20 Services, 40 ConfigMaps and 20 Secrets. All on 32 shared cores at a load average of 85 to 115.
The range of three runs in milliseconds, with the start of the programs:

| Command | kubectl rewind | revctl |
|---|---|---|
| `history` of one object | 183 to 227 | 66 to 107 |
| `changes` | 297 to 443 | 162 to 204 |
| `diff` of the namespace | 305 to 329 | 162 to 195 |
| `restore --dry-run` of one object | 263 to 317 | 83 to 129 |
| `restore --dry-run` of the namespace | 769 to 909 | 247 to 333 |
| `undelete --dry-run` of one ConfigMap | 811 to 990 | 184 to 362 |
| `undelete --dry-run` of the namespace | 731 to 901 | 161 to 243 |

With that history only in an archive, after a purge of the window, the plugin's runs of these commands took 164 to 880 ms.
A window with an hour of a storm was not measured.

`diff` of a set made two requests for each key, and took 1,039 to 1,187 ms. In batches it takes 254 to 295 ms, alternately timed.
An undelete makes about 35 requests in sequence, 11 of them to find the namespace's resources, so a distant user waits
35 round trips more. Those 11 are the next thing to remove.

## Wrong guesses

- That `?dryRun=All` makes any request a dry run. The API server ignores the parameters of a DELETE that has a body, so the
  check of a plan deleted the pruned objects before the confirmation. The end-to-end test found it by the count of changes.
- That a dry run finds a taken cluster IP. It does not, and the failed create then ended every repetition of the plan.
- That the planner's rule for claims suffices. It saw no volume, so it would have skipped a replica's claim and recreated the
  StatefulSet with an empty one. The refusal of bound claims now precedes that rule.
- That a reduced Namespace object is harmless at any revision. It showed when an earlier one had existed.
