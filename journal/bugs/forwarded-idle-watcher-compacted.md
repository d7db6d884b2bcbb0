# An idle watcher ended as compacted when its member stopped forwarding it

**Found by** an independent model tester (area: clients) at `b70f9a8`. Its script was lost, so the first test below reconstructs the case.

**How it showed.** A member that was catching up forwarded a watch stream. When it caught up or was stopped, a watcher that had missed nothing ended as compacted.

**Cause.** Only the serving member knows which watchers are current. The forwarding member reset the stream, so there was no [final progress](idle-watcher-compacted-at-restart.md). If the serving member stopped, the end of the session could also overtake that progress.

**Fix.** The forwarding member half-closes the stream, and passes on the remaining responses. The metadata `revstore-ends-at-half-close` makes the server treat that as a shutdown. A client's own half-close is no longer passed on. A progress request was rejected, because it reaches every watcher, and none if one of them is behind.

**Cost.** If the serving member is silent, the stream ends up to 0.5 s later. An older release ignores the half-close, so the stream ends after up to 1 s, without progress. A stream that is forwarded to etcd during a migration gets no progress either.

**Tests.** `TestIdleWatcherSurvivesRestartOfForwardingMember` in `cmd/revstore`, and `TestForwardedIdleWatcherReceivesProgressBeforeItsStreamEnds` in `internal/api`.
