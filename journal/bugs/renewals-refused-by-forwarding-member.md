# A member with a full disk or at its forwarding limit refused lease renewals

**Found by** independent model testers (areas: consensus, watch).

**How it showed.** A member whose disk was full forwarded puts and grants, but ended every `LeaseKeepAlive` stream with Unavailable, so a lease of 10 s expired and its key was deleted. A forwarding member with a budget of 256 MiB did the same once it had 32 watch streams.

**Cause.** A stream was forwarded only if its admission failed. A full member that is still current admits it, and refuses each renewal later. Forwarded renewal streams also shared their count and their reservation of 1 MiB with watches.

**Fix.** The decision moved from the stream to each renewal (`internal/api/renewal.go`). A renewal that fails locally goes to `upstream.Renewer`, which carries all of them on one stream of its own connection. Such a stream takes no forwarding share, and continues locally when the member can write again. Every connection can have 16 renewal streams beyond the limit on streams. `RangeStream` and `RestoreStream` had the same mistake, and are now forwarded by a full member.

**Cost.** One more connection between two members, while renewals need it.

**Tests.** `TestAnotherMemberRenewsWhatThisOneCannot` and `TestFullMemberForwardsListsAndRestoreStreams` in `internal/api`; `TestReservedMethodHasStreamsBeyondTheLimit` in `internal/grpcserver`. `TestOnlyStreamOfAClientIsForwardedWithoutFreeMemory` expected the refusal of a renewal stream, and now checks the same limit with watches.
