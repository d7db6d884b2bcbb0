# A forwarder wrote no audit line for the start of a migration

**Found by** an independent model tester (remainder).

**How it showed.** `revctl migrate follow` through a proxy was logged by the member, but not by the proxy, which alone can verify the caller's certificate.

**Cause.** A forwarded stream is not decoded, so the step looked like one that only copies. For the same reason, a forwarded `RestoreStream` was logged without its keys.

**Fix.** The audit decodes the messages of both streams.

**Cost.** A forwarder decodes each of those messages once.

**Tests.** `TestProxyAuditsStartOfMigration` in test/migration.
