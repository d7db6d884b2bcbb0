# The simulation

Real processes give a few faults a minute and cannot repeat one. The rejoin protocol needs three or four faults within a few messages of each other, so we needed millions of faults, and a replay of each failure. [Testing](../docs/testing.md#simulation) says how to run it.

## Design

| Question | Options | Choice |
|---|---|---|
| Time inside a step | Atomic steps never deliver a message during a sync. `testing/synctest` runs the real goroutines, but in an order that no seed fixes. | Each worker is a coroutine that is suspended in every sync. Workers that share a mutex take turns, so applying never overlaps a storage maintenance step. |
| When a worker runs | Polling every step after every event would hide a missing wake-up. | The simulation and production use the same list of workers, channels and periods. |
| Linearizability | Porcupine searches, and is slow with many unknown outcomes. | Every answer carries a revision, so the order is known, and each answer is checked when it is given. `revbench faults` uses porcupine on real processes. |
| Which faults | With all kinds enabled, the cluster is mostly down. | Each seed enables a random subset. |

## The long run

The first run of 100,000 seeds, at commit `5638544`, found no violation, and yet missed several defects in recovery ([below](#faults-aimed-at-membership-changes)). After their fixes, seeds 2,000,000 to 2,099,999 at commit `c634ea4` took 14 minutes on 9 cores and found none. Twelve ended without a verdict, because they left the fault model. Another 40,000 seeds, from 3,000,000, found none at `fcdcec9`.

| | | | |
|---|---|---|---|
| Simulated time | 220 h | Acknowledged writes | 3,748,449 |
| Kills | 513,066 | Power losses | 511,455 |
| Crashes at a file operation | 77,521 | Failed file syncs | 37,004 |
| Rollbacks | 114,435 | Wiped disks | 94,939 |
| Flipped bits | 60,951 | Partitions | 939,953 |
| Elections | 357,501 | Snapshot transfers | 157,687 |
| Membership changes | 159,497 | Watch events | 7,799,408 |

## Bugs found

None of these five gave a client a wrong answer. Each has a scripted scenario or a test in its package.

1. **A removal could cost the quorum for good.** The removed member stopped as soon as it applied its removal. If the others had not heard of the commit, or restarted before it was in their logs, they still counted it. Going from two members to one needed a single lost message. Keeping it voting is not enough, since its log can be the longer one. It now also tells the others what is committed, and stops when a majority has that on disk.
2. **Snapshots spread a flipped bit.** The checksums of a transfer were computed from the damaged file. The receiver then found the damage and discarded its own log, so one bad disk could use up the fault model. The source now verifies each file first.
3. **A member whose reads hit damage never repaired itself.** Only applying and maintenance triggered a repair.
4. **The leader flooded a member that had lost its disk.** Raft answered each rejection with the same append, up to 256 KiB for every round trip of the whole snapshot transfer. No check saw it. It appeared as a run that never ended, while a planted bug was in, and there is now a limit on the message rate.
5. **A wait named nobody.** After a power loss during the addition of a voter, the members rightly waited for that voter, and reported "unreachable: none".

Many early failures were errors of the fault model: a new voter has no data, and counts toward the minority until it has caught up.

## Can the checks fail?

Bugs are planted through `go test -overlay`, so the product has no switches. CI requires the random faults to catch ten, with the expected message: acknowledging before the sync, matching results by log index, skipping ReadIndex, dropping an event between history and live, voting after a rollback, voting below the recovery floor, applying a resent proposal twice, trusting the leader's clock, and early expiry of leases and of history.

Planting bugs also showed where the faults were too weak. Voting below the floor survived a search of minutes with independent faults. One compound fault, which rolls a member back and moves it to the stale minority while the leader restarts, catches it within 200 seeds.

We then removed or weakened 14 single rules of the protocol. Six were caught at first. Stalled links with faults aimed at elections caught a seventh (a fence at the highest reported term), a scenario an eighth (counting absent voters), and messages from before a restart a ninth (ignoring the probe's nonce). Five survived 3,000 to 4,000 seeds. Each of those needs particular messages to be late while others arrive, so scenarios can now withhold single Raft messages and freeze a member together with its clock. CI removes each rule below and requires its scenario to fail.

| Rule removed | What it takes | Result |
|---|---|---|
| Fence at the highest term plus two | Seven voters, and two frozen candidates in a term that no reporter has seen | Two leaders in one term |
| Pre-vote only from the preceding term | Five campaigns in a row whose vote requests are late | A leader without a committed write |
| Adopting the barrier's term | A leader that is frozen while three voters become five. With fixed voters, the barrier's quorum alone shuts it out | A stale read |
| A read's wait for an entry of the confirming term | A read on a sole voter before its first proposal | A stale read |
| A checkpoint's minimum term | A snapshot that a deposed leader asked for and that comes from its successor's term | The member's term is below its log's |
| A learner's log is no floor | A power loss while only the learner holds its promotion | No leader until a later round misses the learner's report |
| No entry behind an uncommitted change | A write that only the leader and the learner hold, and the leader's disk is lost | A lost write |
| Covering the previous voters (two scenarios), simultaneous reports, announcing a promotion | See [the review](rejoin-protocol.md#what-a-review-of-that-argument-found) | A leader without a committed write, or none |

We could not construct a wrong answer without the minimum term. The member's acknowledgement to the deposed leader counts only in a quorum that intersects the successor's, in a member that really holds the entry. The rule stays, because the Raft library assumes it, and because a write sent to that leader would wait for its timeout: it is resent only when the applied term changes. Its scenario checks the term itself.

## Faults aimed at membership changes

One seed in 130,000 had found the [floor that only a learner reaches](rejoin-protocol.md#a-floor-that-only-a-learner-reaches). Reading the protocol again then found two ways to lose a write that no seed had. The independent faults rarely leave a learner ready for promotion, and almost never lose a disk within the few round trips of a change.

A compound fault now promotes or removes a member, cuts the leader's links or stalls its disk or its apply step at random moments of the change, and then wipes or rolls back one member while others crash or are cut off. As one fault among twenty it ran 4,539 times in 20,000 seeds, and four of those seeds failed on the unfixed code. In 15% of the runs it is now the main fault.

With that, 4 of 10,000 seeds fail when the previous voters are not covered. None of 10,000 fails when a learner's log counts as a floor, because a later round usually misses the learner's report, so that rule rests on its scenario.

The final check had a blind spot too: it restarted every member first, so it could not see an election that needed all of them. In 30% of the runs one member now stays down, and the others must serve unless they are in a documented wait. That applies in 7% of all runs.

Its first version asked for too much. In seed 1021162 two voters became three, and the leader failed while it alone knew that the promotion was committed. The other voter still needed both of the previous two. Any Raft that changes its configuration on apply has this window, and the cluster tolerates no less in it than before the change. We documented it, and the check now exempts exactly that case.

That seed was the only failure among 60,000 at commit `4d707dd`. Another 40,000 at `fa53433` found none. Together they had 131,566 disrupted changes, and 15 runs ended outside the fault model.

## A proxy on a removed member

Of the 100,000 seeds from 3,000,000, one failed. In seed 3053814 a member missed its own removal, and a proxy stayed subscribed to it.
The real link leaves a server that has had no leader for a second; the simulation has its own model of the link, which lacked that
rule. The model now has it. This changes the random draws, so that seed no longer reaches the same state.

## A burst of appends to a stopped member

With that model, one of the 100,000 seeds from 4,000,000 failed. In seed 4065271 the leader sent 955 appends to one member in one
instant. We first blamed that member's start with a wiped disk, which has the same timestamp but follows the violation. A trace of the
messages showed the cause. The member had stopped, and 33 of its acknowledgements arrived afterwards from a stalled link. Each made Raft send
all later entries, the failed sends returned the member to probing, and the next acknowledgement started over. A follower whose send queue
is full causes the same quadratic work in production.

Ignoring acknowledgements from an unreachable member would delay commits. Instead the leader drops the appends that follow a refused one, which the
follower would reject anyway. In a unit test with a backlog of 20 entries, that leaves 20 of 210 messages. The change also alters the seed's later draws.

Afterwards 60,000 seeds from 5,000,000 passed at `3ebc7b3`, and 100,000 from 6,000,000 at `d1817c9`, both with the invariant checks.

## Attestations, lost logs and old copies

The random faults missed four losses, because no run followed the product's advice, lost only a log, or restored a copy from a smaller cluster. An operator now reads each member's status text, and makes the statements that are true. Every fifth seed stops a minority, changes the voters, and then takes data from the members that had the last writes. After a jump, only the final check of progress runs, which keeps the history indexed by revision.

| Reverted fix | Failing seed, counting from 0 |
|---|--:|
| No attestation after a lost log | 19 |
| No attestation after a lost tail | 89 |
| An empty disk vouches for nobody | 919 |
| A copy of a single voter waits | 379 |
| The revision jumps after a loss | 14 |

The third is rare because the member file catches the same copies, so it needs a copy that includes that file.

New seeds then found [a gap in the first fix](bugs/true-attestation-of-damaged-log.md), and an accepted `--members-lost` that could elect nobody (seed 10510): the survivors were a majority only after a removal that they had not applied. They now need a majority under every possible membership, and otherwise advise a rescue.

After these fixes, 5,000 further seeds (20000 to 24999) passed with the invariant checks.

## Faults and checks

| | |
|---|---|
| Processes | Kills, pauses, and power loss of some or all members, also at any file operation. Unsynced writes are dropped, reordered or torn |
| Network | Partitions, also one-way; stalls, loss, duplication, reordering; messages that outlive a restart |
| Disks | Stalls, also of only the log or the storage and with a restart inside them; failed syncs and other operations, no space, flipped bits, wiping, lost logs and log tails, rollback of the image or of the files, also to before a change of the voters; a move to another machine and back |
| Bootstrap | The faults above during the founding; growth from one or two founders; removal and addition at the same peer URL, with stale member lists |
| Proxies | Every third seed has up to three, also in a chain. They are killed, wiped, paused and cut off, and serve watchers and reads under the same checks |
| Other | Throttled processes, narrow, distant and stalling links, leader priorities, clock jumps, membership changes, also with the faults above aimed at them, leadership transfers, snapshots, purges, expiry |
| Checks | Identical, gap-free revisions; linearizable writes and reads; no write applied twice or after a refusal; exact watch streams and past reads; atomic restores with one revision for each key; no early expiry; one leading process a term; one cluster; no unexplained stop or retry loop; every member serves within 20 s after the faults end, also while one stays down. Where data or a member is lost, or a disk resembles an old copy, an operator makes the true attestations that the status advises, and no revision is assigned again |
