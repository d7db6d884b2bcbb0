# The check of kubectl rewind

An independent model tester used a control plane of Kubernetes 1.34 with encrypted Secrets, as members of 12 namespaces.

| Tried | Result |
|---|---|
| 6,000 random queries with odd ranges, revisions, limits and page tokens, beside a reused Namespace, similar names and cluster-scoped custom resources | Only the 9 permitted keys appeared, no hidden value, and no status 5xx |
| 17 malformed or large requests | 16 ended within 0.3 s, two of them as 503 instead of 400. [One, and large values, had no bound](bugs/rewind-apiserver-unbounded-queries.md) |
| 45 command lines as users type them | Each worked or named the cause. Three hints misled, and are removed. `--dry-run=server` is refused |
| `resourceNames`, a force-finalized Namespace, 6 behaviours of a webhook, server-side apply | No access beyond RBAC. [Five wrong results](bugs/plugin-reports-wrong-results.md) |
| 3 kills and a refusal in the middle of a plan | [The repetition omitted the remainder](bugs/plugin-omits-remainder.md) |
| An encrypted archive on SeaweedFS: a reused Namespace, a gap, a stopped archiver, a wrong key | Right answers or refusals |
| A revocation, and a server without the encryption keys | Refused. Some remedies name flags that only revctl has |
| A member with an empty or old disk beside one peer with users: rescue backups and attestations as nobody, a tenant and root | Only root succeeded. With that peer paused, an anonymous `--members-lost` passed the check, as documented, and was refused for lack of a voter with data |

Bound claims, started Jobs, hidden owners and undeleted Namespaces were only read, and run in the existing tests.
Not tried: timing differences, other authorizers than RBAC, KMS, and a distant user, whose undelete still takes about 35 round trips.
