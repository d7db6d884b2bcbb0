# revbench reported no disk use for proxies

**Symptom.** A proxy with a copy of 5 million objects had 0.5 MB in the column `DISK MB`.

**Cause.** revbench added the files of its directory, but a proxy unlinks its copies when it creates them. The test required only a positive size, which the directory itself has.

**Fix.** The size is the proxy's `revstore_proxy_disk_bytes`.

**Test.** `TestSharesStartTogetherBehindWarmProxies` requires 200 bytes for each held key.
