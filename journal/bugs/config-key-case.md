# A `Data-Dir` key gave an empty store

etcd decodes its configuration file as JSON, which ignores letter case. revstore compared keys exactly, and only warned about an unknown key unless it resembled an access restriction. With `Data-Dir` it served an empty store from the default directory.

Keys now match in any case, and every unknown key prevents the start. Extending the resemblance rule to `data-dir` was rejected: it would still guess which mistakes are harmless. `ETCD_` variables keep that rule, because Kubernetes and container images set unrelated ones.

Test: `TestAccessRestrictionTakesEffectOrPreventsStart`.
