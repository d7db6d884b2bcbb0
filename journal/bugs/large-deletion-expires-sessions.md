# One large deletion expired every renewed lease (fixed, with an open remainder)

**Found by** an independent model tester (capacity). Row LI2.

**How it showed.** `etcdctl del --prefix` of 6 million keys took 11 to 16 s, or 72 s for 80,000 on a cold disk. No renewal was answered, clientv3 closed its sessions of 10 s, and all 6 locks were released.

**Cause.** A renewal was answered only after its apply, and all members stalled at the same entry. The probe for a leader was a read barrier, which waits for apply too, so followers also ended the streams.

**Fix.** When a client's renewal has waited for 200 ms, a *lookahead* follows the committed entries that apply has not reached. It reads no storage, so it does not matter which command or read is slow. It tracks the clock, the users, and the grants, renewals, revocations and attached keys of each lease, and answers a renewal only if it can prove the result. Apply later executes the same renewal, so the log and its effects are unchanged, and no cluster version is needed. The probe now ends when the leader has confirmed its majority.

In the reproduction the deletion took 10.2 s, and 0 of 6 locks expired. During the revocation of a lease with 4 million keys, which took 12 to 13 s, the slowest `KeepAliveOnce` took 234 ms on members and a proxy, and 674 ms for users with passwords.

**Rejected, by argument.**

| Option | Why not |
|---|---|
| Bound the keys of a deletion | Refuses what works today, and 80,000 cold keys suffice |
| Let a long command yield | Needs the same scan of later entries, in every command, and misses one stalled read |
| Answer at the commit | A revocation or an expiry can precede the renewal |
| Let unproven renewals be overtaken | Relays of both releases match responses by their order |

**Cost.** During a stall, a renewal takes 200 ms more, and the waiting entries are decoded twice. The revision in its header is the last that this member has published.

**Open.** An unproven renewal waits for apply, and so do the later ones of its stream. A proxy repeats its batch with the first unanswered renewal last
(`TestBlockedRenewalsDoNotBlockTheirBatch`), so other clients wait only for that repetition. An unproven renewal is one

- of a user other than root behind `auth enable`, or behind a restore that might attach a key which denies it. A restore attaches only keys that the lease once had, so each lease keeps the bounds of those. That proved nothing if they spanned several of the user's ranges, or for one window after a start of the member. From cluster version 6, the command lists the lease of each planned key, and the bounds matter only if a key has left the lease since the plan. Apply ignores the list, so a leased key that changes meanwhile fails no restore. It costs 2 to 11 bytes for each key (`TestRestartedMemberAnswersUserDuringRestore`);
- that is probably denied for a key of its lease, or that arrives after the lease's deadline. Such a renewal succeeds until the revocation, whose entry depends on the keys of all earlier leases;
- during a migration, an export, or the jump after a loss.

**Tests.** `TestScenarioRenewalsPassStalledApply`, `TestScenarioLeaderIsConfirmedDuringStalledApply`, `TestLookaheadAgreesWithApply`, `TestLookaheadAnswersRenewalsForLongerThanTTL`. The renewals of the random simulation use the lookahead too.
