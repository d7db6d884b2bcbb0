# `--auto-tls` wrote into a data directory that the member then refused

**Found by** an independent model tester (area: remainder).

**How it showed.** Started on the directory of a stopped etcd, the member refused it, but left `fixtures/client/cert.pem` and `key.pem`, the paths of etcd's own certificates.

**Cause.** `node.Run` generated the certificates before it locked and checked the directory.

**Fix.** It opens the directory first, for `--peer-auto-tls` too.

**Cost.** None.

**Test.** `TestAutoTLSWritesNothingToLockedDataDirectory` in `cmd/revstore`.
