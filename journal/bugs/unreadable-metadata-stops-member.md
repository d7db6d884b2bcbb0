# A damaged inode made a member exit at every start

**Found by** an independent model tester (ST13).

**Cause.** `LoadDirectory` synced every file before the repair loop, and several calls of `Open` returned EIO or EUCLEAN without `WrapDamage`.

**Fix.** `SyncTree` skips what it cannot open or list. `replica.Open` classifies every such error in one place, instead of at each call. An unreadable
`log-origin` counts as missing. An unreadable `identity` counts as damaged, but only while a majority serves without the member, so that a
transient error on several members discards nothing.

**Cost.** A failed write during the start is now treated like a failed read: the member reopens, and sets its data aside if a majority serves.

**Tests.** `TestUnlistableDirectoryIsReadError`, `TestUnreadableIdentityIsRepairedOnlyWhileOtherMajorityServes`.
