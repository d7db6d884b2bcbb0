# A member that applied the start of a migration late served the outdated copy

**Found by** an independent model tester (migration).

**How it showed.** On a follower that was partitioned when `follow` started, a linearizable `RangeStream` returned revision 2 after revision 3 was acknowledged, a watch delivered revisions 5, 7, 9 and 11 of 3 to 15, and a backup of the copy was saved.

**Cause.** Streams checked the phase once, before their read barrier, and then every 250 ms. A snapshot load publishes only the surviving versions, so one batch of its events is already a gap. Unary reads checked again only after a success, so they could return the copy's "future revision".

**Fix.** A call notes at its start whether the migration was completed. If not, it sends nothing, and returns no read error, once the store has an epoch. `Watch` and a proxy's `Subscribe` check after each poll, and other streams before each message. Comparing the phase alone would miss a member that applies the whole migration during the call.

**Cost.** A read that spans the start of a migration fails with Unavailable. Each poll reads one more published field.

**Tests.** `TestEveryReadDuringStartOfMigrationIsRefused` and `TestStreamsThatPrecedeMigrationReceiveNoCopiedVersion` in internal/api.

**What hid it.** The earlier test waited for the stream's end, which the periodic check brings, and did not look at what arrived before.
