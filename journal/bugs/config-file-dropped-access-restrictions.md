# `--config-file` dropped flags that restrict access

**Found by** an independent model tester (area: remainder).

**How it showed.** With `revstore serve --config-file etcd.yaml --client-cert-allowed-cn apiserver`, a certificate with another common name read all data. The only sign was a warning, which `log-level: error` in the file suppressed.

**Cause.** The file replaces every flag that etcd has. `ownFlags` lists the exceptions, and lacked this one. The wider mistake was to treat every discarded flag and unknown name alike: revocation lists, authorities and allowed names were dropped with the same warning, and `crl-file` was an unknown key under `client-transport-security`.

**Fix.** `--client-cert-allowed-cn` now survives the file, and that key sets `--client-crl-file`. `internal/node/access_settings.go` lists the flags that restrict access. The start fails if:

- the file would replace one of them by another value;
- two keys, or a key and a surviving flag, give one of them different values;
- an unknown key or `ETCD_` variable resembles one of them;
- the file repeats a key, since the YAML parser kept only the last `client-transport-security` section.

Letting all such flags override the file was rejected: etcd ignores them there, so the same command line would listen elsewhere than under etcd, silently.

**Cost.** A configuration that started with a warning can now be refused. The message names the setting. Resemblance is a pattern of name parts, so a typo inside such a part (`alowed-cn`) still gets only the warning. A flag still takes precedence over its own variable, as documented.

**Test.** `TestAccessRestrictionTakesEffectOrPreventsStart` in `internal/node`.
