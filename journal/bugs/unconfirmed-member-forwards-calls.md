# A member with an unconfirmed hash forwarded calls to a diverged one

**Found by** an independent model tester, once, in a rolling upgrade of members that had diverged under `b848b8a`.

**How it showed.** The upgraded member had [stopped serving](diverged-members-serve-without-a-majority.md), but its clients still got answers, from a diverged member of `b848b8a` whose revisions were later renumbered.

**Cause.** Every member that does not serve forwards its calls. Released versions keep serving with a hash that has no majority, and upgraded ones until the next report.

**Fix.** While its hash is unconfirmed, a member refuses calls as Unavailable, and ends the streams that it forwards. It still forwards lease renewals, which read no keys.

**Cost.** Its clients need another endpoint meanwhile, also while it repairs itself. A diverged member of a released version still answers its own clients, and those of a member that has no state to compare yet: check the hashes before an upgrade.

**Test.** `TestMemberWithUnconfirmedHashForwardsNoReadWriteOrWatch` in `internal/api`. The rolling upgrade itself was not repeated.
