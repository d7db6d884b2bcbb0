# A write whose caller had gone was sent later

**Found by** independent model testers (areas: record, reports, stress).

**How it showed.** A create on a follower that was cut off timed out. The client repeated it elsewhere and deleted the key, and the key came back when the partition healed. A released `concurrency.Mutex` returned in the same way. A proxy worked off abandoned writes for up to 85 s, and served no other meanwhile.

**Cause.** Four queues kept a write without regard to its caller:

1. The member's proposal queue, which sends and resends for 7 s.
2. The socket of a silent connection. After an ordinary close, the kernel keeps retransmitting.
3. The proxy's queue, which moved into the flow control window.
4. The member behind a proxy, which knew only the stream's context.

**Fix.** The proposal queue checks the caller before every send, also for membership changes. An earlier version dropped only proposals that could no longer commit and were older than a heartbeat. The reproduction still failed with that, because of resends within the term and of the socket.

A peer connection that has failed, and every upstream connection, is closed with `SO_LINGER` 0. A proxy removes a canceled write from its queue, keeps at most 1,024 in flight, gives up after 7 s, and sends `canceled_ids` for those already sent. Each transaction of the stream has its own context on the server.

**Cost.** One context and one map entry for each write through a proxy. A member of `b848b8a` ignores `canceled_ids`. What has reached another process stays an unknown outcome: a paused member reads its socket when it resumes, and a cancellation cannot overtake its transaction in the stream.

**Test.** `cancel.txt` in `internal/consensus/proposal`, `TestSilentConnectionIsReset` in `internal/transport`, `TestConnectionIsResetAtItsClose` and `TestCanceledTxnIsNeverSentAndSentOnesAreBounded` in `internal/upstream`, and `TestMemberLearnsThatCallerOfStreamedTxnHasGone` in `internal/api`.
