# An independent test of incarnations, withdrawn revisions and the relay

A model tester checked the changes since 6b4f00e against [the promises](../docs/guarantees.md), with real processes on one loaded host.
No run lost an acknowledged write, reused a revision in a read or a watch, or returned a stale read.

| Area | Runs | Result |
|---|---|---|
| Copied, empty and earlier directories, with kills during the start | 4 of 50 s, on three and five members | 104 log lines about a superseded directory, and no loss |
| Removed, added and wiped members | 6 rounds | Removed members leave the numbers |
| Upgrades and returns, with a bare majority or replaced machines | 18 | [The cluster stopped](bugs/second-upgrade-supersedes-replaced-members.md) after two replacements |
| A single voter of three builds, after a kill, a rename, `chown`, `touch` or a copy | 33 | Only the copies wait, as documented. A move to another file system is a copy |
| `attest --members-lost` on a superseded tail, with proxies of both releases, an archiver and leases | 8, half with a kill just after it | `revctl undelete` refused 27 of 243 deleted keys: a known issue. `ListVersions` lists withdrawn revisions, as designed |
| A rescue backup of such a tail | 3 | Every acknowledged revision read as before, or as compacted |
| Renewals under TLS on about 16 routes, during partitions, failovers and upgrades | Over 20 | [Mixed relays](bugs/mixed-relays-lose-leases.md) and [clients with a password](bugs/password-client-repeats-its-endpoint.md) lost leases |
| Serializable reads of a member that reopens a damaged store | 3, of which one forwarded | None went back |
| `revbench faults`, seeds 1 to 11: with and without proxies, encrypted values, slow links, mixed builds, one under the race detector | 11 of 60 s, 178 faults | All passed, after [its partitions were repaired](bugs/relayed-partition-has-no-effect.md) |

After the fix, none of 128 leases of 10 s was lost by clients with a password and two endpoints, but 21 of 3 s and 6 of 5 s were. Two of three
runs in which twelve more clients kept logging in at the member that was cut off lost one of four leases of 10 s each. The queue for password
hashes was suspected, but the [cause](bugs/password-client-repeats-its-endpoint.md#second-round) was the random choice of the endpoint.

The rewritten tests of the relay and `TestRescueHoldsLastAcknowledgedWrite` keep their cases, apart from the forwarded heartbeats, which
have a test again. Five more were only renamed. The diffs of prefetches, hash tags, streamed ranges and the refusal of unsent writes
were read, and showed no race.

Not tried: real reboots and power loss, several machines, wrong clocks, a jump beside a member of c534272, and values of over a few KiB
under faults.
