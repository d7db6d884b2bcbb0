# A serializable RangeStream went backwards after its member had reopened its data

**Found by** an independent model tester (proxies), as a regression of [another fix](serializable-range-stream-needs-quorum.md).

**How it showed.** A follower reopened after a damaged segment, and the leader died during the repair. Its serializable stream returned a new value and then an old one, from a member that was cut off.

**Cause.** A reopened member has forgotten the revisions that it has shown, so it forwards only default reads. `defaultReadForwarder` left streams to code that the other fix removed.

**Fix.** It converts streams too.

**Test.** `TestReopenedMemberForwardsNoSerializableRead`.
