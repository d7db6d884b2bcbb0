# A typo inside a word dropped a restriction

**Found by** the review of [the previous fix](config-file-dropped-unusual-restrictions.md).

**How it showed.** With `alowed-cn: [a]` or `client-cert-atuh: true` in `--config-file`, a member logged a warning and admitted everybody whom the key should have kept out.

**Cause.** Unknown names were compared without case and separators, but letter for letter.

**Fix.** A name within two edits of a restricting flag, as a variable or as a key of its section, prevents the start.

**Rejected.** Refusing every unknown name: files for etcd and container images hold many, and Kubernetes sets `ETCD_PORT` for a Service named etcd. That variable is two edits from `cors`, so names below five letters get no edit. Matching suffixes with edits would refuse `ETCD_CRT_FILE`.

**Cost.** Such files no longer start. A name that is further from every flag gets only the warning.

**Test.** Five more cases of `TestAccessRestrictionTakesEffectOrPreventsStart` in `internal/node`. Four fail without the fix, and one guards harmless names.
