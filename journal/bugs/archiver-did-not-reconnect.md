# The archiver reconnected late, or never

**Found by** an independent model tester, with real processes.

| How it showed | Cause | Test |
|---|---|---|
| After the documented replacement of an authority, it ran on and archived nothing | `--cacert` was read once | `TestArchiverFollowsReplacedAuthority` |
| After an outage of two minutes, the first write was archived 62 and 73 s late | gRPC's backoff grows to 120 s | `TestReconnectDelayDoesNotGrow` |

**Fix.** `upstream.BuildReconnectOptions` reads the files for each handshake, and reconnects each second. revctl and `rewind-apiserver`, which had both mistakes, use it.

**Rejected.** Verifying in `tls.Config.VerifyConnection`: for an IP address, it does not get the name to check. Exiting for a restart: the manual promises that none is needed.
