# A shutdown raced with the receiver of a transaction stream

**Found by** CI: the race detector stopped a member in `TestDevStartsProxies`, once.

**How it showed.** `revstore dev` stopped its member and its proxies together, and exited with 1.

**Cause.** At a shutdown, `ExecuteTxns` disables a case of its `select` by setting the channel variable to nil. The receiving goroutine had captured that variable, and reads it when its stream ends. Usually that is after the handler has returned, so the race detector saw an order, and the goroutine blocked on the nil channel until the process exited. Only a proxy that closed its stream during the shutdown made it a race. No result depended on it. The code was as old as the proxy.

**Fix.** The goroutine takes the channel as a parameter.

**Search.** No other variable that is set to nil outside tests is captured by a goroutine. Servers built with the race detector reported nothing in five runs of `cmd/revstore` and one of the backup, client, failure, migration, revctl and upgrade tests.

**Test.** `TestShutdownEndsReceiverOfTxnStream` in `internal/api` finds the blocked goroutine on every run.
