# A Kubernetes user could read a deleted Secret below Compact

**How it showed.** A user who got `list` on Secrets after one was deleted listed them at an exact, older revision, and received it for the whole window. On etcd, kube-apiserver's Compact ends that after 5 to 10 minutes.

**Cause.** Compact discards nothing, and kube-apiserver passes a user's revision to the store.

**Fix.** Below the last Compact, the etcd API refuses a range within `PREFIX/secrets/`, and any other read or new watch once it meets a key `PREFIX/secrets/NAMESPACE/NAME`. Proxies receive the compact revision with the other boundaries. Automatic compaction now always runs, since Compact always has an effect.

| Option for wide ranges | Result |
|---|---|
| Refuse every range that could hold a Secret | With an unknown prefix, that is nearly every range |
| Scan the range first | Makes a paged list quadratic |
| Replicate the prefixes that have Secrets | A new state field, a test in every put, and a scan at the upgrade |
| **Test the keys that the read returns** | Chosen. It costs nothing at or above the compact revision. A count of a wide range still includes Secrets |

A Txn that can write is evaluated at apply, where a new rule needs a new cluster version. Instead, the member passes a read barrier and sets the revision of a hidden range to -1, which every version reports as compacted if that branch is selected.

**Found on the way.** The `prev_kv` of an event at exactly the compact revision is older than it, so that event ends the watch too. A forwarded RangeStream exempted its scan once its count had passed, which would have let a wide range through.

**Tests.** `TestCompactHidesOnlySecrets` and `TestCompactHidesSecretAtTheEndOfALargeRevision` in `test/clients`.
