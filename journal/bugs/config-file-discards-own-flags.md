# `--config-file` discarded four flags that etcd lacks

**How it showed.** A comparison of the manual with the code: beside `--config-file`, a member ignored `--leader-priority`,
`--shed-clients`, `--etcd-user` and `--etcd-password-file`, and only logged their names.

**Cause.** They were added after the list of flags that a file written for etcd does not replace.

**Fix.** They are in that list.

**Test.** `TestConfigFileKeepsFlagsThatEtcdLacks`.
