# `--config-file` still dropped three spellings of a restriction

**Found by** an independent model tester (area: fixes of memory, leases and listeners).

**How it showed.** A member admitted every certificate of its authority if `client-cert-allowed-cn` followed a `---`, or was written as `allowed-cn: {good}`. With `enable_grpc_gateway: false`, the gateway served.

**Cause.** [The first fix](config-file-dropped-access-restrictions.md) checked only the keys that reached it. The parser reads one YAML document. `{good}` is a mapping with a null value, which was taken for a section with an unset key. The check of unknown names exempted `false`, and its pattern covered only the TLS flags and the host list.

**Fix.** The start fails for a further document that is not empty, and for a mapping under the key of a flag. An unknown key or variable is also compared, without case and separators, with every flag that restricts access, and with the value at which that flag does not. That covers the listen URLs too, and misspelled keys that hold a mapping.

**Cost.** Such files no longer start.

**Test.** Nine more cases of `TestAccessRestrictionTakesEffectOrPreventsStart` in `internal/node`. Seven fail without the fix, and two guard harmless files.
