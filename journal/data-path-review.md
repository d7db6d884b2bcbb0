# Review of the data path

A review, by a reader who wrote none of it, of the [gRPC server](grpc-server.md), [apply's preparation](apply-pipeline.md), forwarding during catch-up, the client's cache
and [compression](response-compression.md). It found no wrong answer and no lost or repeated write.

## Fixed

Each has a test that failed before the change.

| Fault | Cause | Change |
|---|---|---|
| On a congested link, a forwarded Range failed with ResourceExhausted if it exceeded its first reservation, which is 16 KiB for one key | The forwarder learns the size from gRPC's error text. A compressed message has another text, without a size | It repeats the read with eight times the reservation. Repeating it uncompressed would reveal the size, but send the most bytes over the slowest link |
| `OpenCache` hung if the revision of its first list was compacted | That error replaced `ErrNotLoaded`, which also signals the first load. It could replace `ErrClusterReplaced` too | A pending load keeps its cause |
| A second `OpenCache` with the same configuration panicked | The failed first one had closed `Updates` | Only a cache that was returned closes it |
| A graceful stop closed the socket at the client's next ping, which can discard undelivered responses | The reply was written after the half-close | A drained connection only reads |
| A write was proposed again for up to 5 s after its client had left | The retry after the put limit did not know the caller | It checks the caller. An inline write creates its context only then |
| A request whose body arrived after its deadline was executed | Nothing checked `grpc-timeout` before the proposal | The server refuses it |
| The forwarding link outlived its instance by 10 s | Only its idle timer stopped it | The instance closes it |
| On separate machines, a member behind a slow link forwarded 100 watch streams through it and never caught up (delivery p99 of 22 s) | Forwarding retains clients that a refusal would move | Beyond 16 streams it forwards one watch in eight. A fixed limit would exclude clients with one endpoint. The effect on that cluster was not measured |

The peer transport and the gRPC server now share the non-blocking write, in `rawsocket`. Their buffering stays separate: one writes each TLS record at once, and the other collects the records of a batch.

## Checked and found correct

| Question | Why not |
|---|---|
| Can a wrong delta be stored? | A member removes a client's certificate with the unknown fields. Its own binds the payload to the hash of the base, and the comparison fixes the base's revision. An index slot that is read during an update can pair an old address with a new hash, but that comparison then fails |
| Can members diverge? | The state hash takes the value's hash from the command on both paths, and the put limit its length. A released member skips the certificate |
| Can a prepared entry be applied to other commands? | The batches of an entry have one elapsed time, so no Apply call ends between them, and each transaction is taken from the queue before any refusal |
| Can a watcher get an event without its value? | The feed records the last such revision under the hub's mutex, and a watcher at or below it reads from storage |
| Can forwarding repeat a write? | It follows only errors that precede the proposal or follow its rejection. A broken upstream connection keeps its own error, which now has a test |
| Does a member answer from old data while it forwards? | The target must be serving, and a forwarded call is not forwarded again |
| Does the peer listener admit more than before? | It serves the client APIs only if it authenticates peers, or if a client listener is as open |

Compression on Subscribe, on RangeStream and in the scan that loads a proxy now has tests, which passed at once.

`TestScenarioBarrierEndsTermOfDeposedLeader` gained a write in its setup. Without that write, seed 6 times out before the scenario's fault. With the barrier's term removed
from the product, both versions report a stale answer at seed 0, so the test is as strict.

## Left alone

| Observation | Reason |
|---|---|
| A disk read that hangs during an inline write blocks that connection's reader, and one in `ExecuteTxns` its stream | Apply reads the same files, so the member is failing anyway, and unanswered keepalives move the client. A goroutine for each write costs about 10 µs |
| A proposed inline write is not ended at its deadline | gRPC clients enforce their own, the proposal has a timeout, and the outcome is unknown either way. It would take a timer for each write |
| PRIORITY and empty CONTINUATION frames have no limit | They retain no memory, and cost less than the valid requests that the same client may send |
| A serializable read on a member that has just resumed serving can miss a write that it forwarded | Serializable reads may be behind |
| A forwarded unary response is not compressed again for its client | It costs only bandwidth, and a proxy runs beside its client |
