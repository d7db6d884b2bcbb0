# Writes through a proxy timed out while their results were arriving

**Found by** following an entry of the [leads](../leads.md): on an overloaded host, two thirds of 3,000 concurrent writes with responses of 1.4 MiB timed out. That run was not repeated. A slow link shows the same error.

**How it showed.** Of 40 conflicting transactions whose results needed 10 s on the link, the last ones failed with `request timed out`, although the member had answered them.

**Cause.** The results of a proxy's writes share one stream, and the proxy's timeout of 7 s included the wait behind earlier results.

**Fix.** A transaction that was sent keeps waiting while results above 16 KiB arrive less than 7 s apart. The member applies its own timeout, and the client's deadline still holds.

**Cost.** Beside large results, a client without a deadline can get its error later.

**Test.** `TestTxnWaitsBeyondTimeoutForResultBehindLargeOnes` in `internal/api`.
