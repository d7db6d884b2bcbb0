# The retention boundary

## Problem

Every revision that was current at some time in the window must stay readable. The boundary decides whether a Txn with a historic range fails, so all members must move it at the same log position. It must not follow a wrong wall clock, and downtime must not count.

## Options

Only the last was built.

| Option | Objection |
|---|---|
| Search the commit times for now - retention | Commit times are wall time. An outage of an hour would discard all history at the moment it is needed most |
| Store the elapsed time with each revision, and search that | Exact, but it grows every record and puts a disk read into every apply step |
| The leader proposes the boundary | It needs the same map from time to revision, and a fence against a deposed leader's proposal |
| **Time marks in the replicated state** | History lives slightly too long |

A mark says "revision R was current at elapsed time T". When a mark is older than the window, R becomes the oldest readable revision: nothing before R has been current since T. Marks are at least 1/3600 of the window apart, so there are about 3,600 at most, and history outlives the default window by about a second. The test with two simulated hours checks both bounds, and a state below 64 KiB.

The obvious rule, "discard what was *committed* more than an hour ago", is wrong for a quiet store. If a key is written on Monday and overwritten on Friday, Monday's revision was current until Friday, and it is exactly the one that an operator wants back. Marks get this right without a special case.

## Three boundaries

One number is not enough.

| | Oldest read | Oldest watch | State kept by the engine |
|---|---|---|---|
| Window at R | R | R | R - 1, for `prev_kv` of the events at R |
| Purge or import at R | R | R + 1 | R: the predecessors are what must be erased |
| Backup continued at J | unchanged, without the skipped revisions | J + 1 | unchanged |

## Wrong guesses

- The engine was first told of the boundary once per `Apply` call. How entries are grouped into calls differs between members, and the boundary affects the bytes that the segment engine writes, so a snapshot transfer could not have skipped equal files. It is now told at the command or entry that moves it.
- Keeping `prev_kv` at the boundary looked like a pure improvement over etcd. With `--history-retention=0`, Kubernetes' `RunTestWatchFromZero` expects a watch from the compact revision to fail, and in etcd it fails only because `prev_kv` is missing. Without a window we now omit it too.

## Readers

A reader needs a view and the boundary that belongs to it. Reading them separately can pair a view with a boundary above its revision, and a lock around the engine's publish step would make reads wait for writes. The apply goroutine instead publishes both in one reference-counted object. That also keeps reads working while the engine is closed for a snapshot install.

## An alarm that never cleared

Under a NOSPACE alarm the operator deletes keys in revision R, and no put can follow. The window then stops at R, and the engine keeps R - 1 with every deleted value, forever.

| Option | Objection |
|---|---|
| Always drop R - 1 once R is the only revision left | A client that reads an idle store and watches from the header's revision would get the compacted error |
| The leader writes an empty revision | Every revision has an event, in etcd and in our checks |
| Compact discards history during the alarm | A routine script would destroy the window that a restore needs |
| **Drop R - 1 only during the alarm** | A watch from exactly R is refused then |

That rule first applied at every position of the window, although it is needed only where the window has stopped at a deletion. It is now
limited to that case. A window that stops at a put is erased up to R - 1. The remaining refusal could be removed only by
delivering the deletions without `prev_kv`, which needs tombstones below the engine's base revision, and makes kube-apiserver list again
just as the compacted error does. The cost of the narrower rule: a deletion's values are freed only when the next revision leaves the window.

Ordinary expiry skips the active file and tolerates some dead bytes, either of which can keep a store above its quota. So the last step is an erasure, as in a purge. With a quota of 400 MB and a window of 20 s, three members accepted puts again 22.0 to 22.5 s after the delete (three rounds).

Defragment and disarm used to report success while nothing had changed. They now wait for space, and otherwise fail with the purge command. A fixed wait of 4 s, below etcdctl's timeout, was wrong: with a window of 2 s it failed before the space could return. The wait now follows the caller's deadline. That case still took over a minute, until a full member also requested checkpoints: the engine acts on the last one, and an idle member takes one a minute. The first test of the runbook passed on the old build too, because a put succeeded between the disarm and the next alarm.
