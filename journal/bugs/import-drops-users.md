# An import dropped etcd's users with a warning

Restricted clients got full access. An import now needs `--discard-auth`, and a live migration is refused.

**Tests.** `TestImportKeepsLiveVersions`, `TestSourceWithAuthenticationIsRefusedWithoutLogin`.
