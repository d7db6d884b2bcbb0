# Killed commands and proxies left values on disk

**Cause.** Their temporary files had names.

**Fix.** Migration, import, export, `snapshot save` and `restore`, a rescue and `--from-backup` use `O_TMPFILE`. That takes a descriptor per file, so a proxy unlinks its files and keeps only mappings. It drops them after a minute without a connection.

**Wrong guesses.** The engine does reopen its manifest. Dropping a copy while a subscription starts breaks its deltas, which the model test found.

**Tests.** `TestKilledCommandLeavesNoFile`, `TestRescueBeforeCutoverFails`, `TestKilledLoadLeavesNoFile`, `TestPurgeErasesSecretsFromProxies`, `TestDisconnectedCacheDropsItsCopies`.

**Without `O_TMPFILE` (K45).** A file that is to be published needs a name, so a kill still leaves it. That name now has the host and the process id, and the next command in the directory removes the files of ended processes. A lock on the file was the first idea, but bbolt takes its own. `TestNextProcessRemovesFileOfEndedProcess`.
