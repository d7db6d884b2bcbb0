# The peer transport

Every write crosses two to four hops between members, and the failure detector depends on the connections. [The protocol](../docs/formats/peer-protocol.md) gives the result.

A round trip of 4 KiB out and 32 bytes back takes 62 µs on loopback and 65 µs with TLS (`go test ./internal/transport -bench .`, one run on a shared 32-core AMD EPYC virtual machine). That includes six goroutine wake-ups, two of them the benchmark's own, and is a third of one log sync. The alternatives below were therefore rejected by argument, not built.

| Option | Why not |
|---|---|
| gRPC streams | Each hop passes through more goroutines and two flow-control windows, and heartbeats would queue behind them. |
| Writing from the caller, without a writer goroutine | It saves one wake-up, but the leader would make four system calls in a row while it holds the consensus mutex, and messages would not coalesce. It does not work through `crypto/tls` without blocking. [That was wrong](replication-cost.md): it is how members write now. |
| One connection for both directions | It saves bare TCP acknowledgements, but needs a rule for who dials, and a new member must be able to dial peers that do not know it. |
| TCP keepalive or `TCP_USER_TIMEOUT` | They do not see a paused process or a stalled proxy. |

Two details decide how fast a partition heals. TCP doubles its retransmission delay, so a connection that is silent for a second is replaced. The kernel repeats a lost SYN only after a second, so a new attempt starts every 50 ms beside the pending ones. Only the TCP connect is overlapped: a paused peer's kernel accepts connections, and overlapping the handshake too would leave it hundreds to answer when it resumes. For the same reason a connection replaces its predecessor only with its first frame, which a dialer that has given up never sends.
