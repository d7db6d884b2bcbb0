# The promises under mutual TLS, damage, purges and migration

## Problem

[The check on real machines](real-machines.md#the-check-of-6103c6b-with-proxies) left out mutual TLS, damaged disks, purges, rescue
backups, attestation, live migration and export. This check covered them with real processes on one busy host, independently of the code.

## Method

Five members and three proxies, two of them in a chain, used mutual TLS. Two `revbench faults` processes wrote 600 times a second each, and
the earlier probe recorded its calls on every server. A power loss was SIGKILL and a `chmod`, which makes the disk unverified, so fsync was not tested.

| Run | Commit | Faults | Result |
|---|---|---|---|
| Disks | `b848b8a`, `cbebb5b` | Overwritten logs, storage and identity; truncated storage; a missing log; damage under a running member and proxy; a purge while two members restart; new certificates; three of five attested | No wrong answer. No member's file held the purged value |
| Full | `fbc2e18`, `bb2b2bf`, `43b70e9` | Most of those, a rolling upgrade, pauses, old and empty directories, and a replaced leader | Two wrong reads at `bb2b2bf`, below. At `43b70e9`, 255,311 operations passed |
| Mixed builds | `e77548c` | Emptied members of both builds, a purge, and two members back on `a0e6e88` | Passed |
| Migration | `0af3bfc`, `43b70e9` | Killed members of both stores, a killed `follow`, an emptied member; then a rescue backup from two survivors | No wrong answer. At `43b70e9`, an exported backup also equalled the store |
| Cutover | `fbc2e18`, `e77548c` | 39 cutovers killed or paused after their comparison and aborted, only 2 of them behind the fence | Passed. etcd accepted a write exactly when the abort had succeeded |
| `revbench faults --tls` | `b848b8a`, `57b72d3` | 110 faults in three runs, partitions included | Passed |

The documented commands also ran, extracted from the pages, with smaller loads. `go test` lines were mostly only built and listed.
At `43b70e9`, all 298 assertions held.

## Defects

**A proxy showed part of a restore.** Two of 68,781 range reads did, seconds after the proxy's start. A response to a lagging subscriber
can end between the revisions of one restore. Restores of 3,000 keys with 100 ms between them did not reproduce it. Restores without a delay, more readers,
and proxies that were paused for 0.2 s of every 0.6 s did: 118 of 3,802 range reads were partial, and none of 2,022 after `0c74fbc`.
The same run showed the Go cache and the header of a point read at such revisions, which `7041b88` and `4f23b8f` address.

| Other defect | State |
|---|---|
| `revctl purge` failed at once for a member that was down, despite `--wait` | Fixed, and checked again |
| It also failed for the address of a removed member in `--endpoints` | Fixed, and checked again |
| revctl failed if one of five members died during its first call | Fixed |
| Members advised an attestation while all voters were connected, 0.7 s before an election | The advice is now delayed |
| Streams through a chain of proxies fell 143,000 revisions behind on a starved host | Did not recur at `cbebb5b` |
