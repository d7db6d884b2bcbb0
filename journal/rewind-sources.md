# Rewinding encrypted objects, from backups and by label

## Problem

A new user's trial found three incidents that revctl could not undo: any in a cluster that encrypts Namespaces or CRDs, one
noticed after the history window, and a Helm release followed by a colleague's hotfix. All three remedies are inputs of the
one planner, so they combine and no rule exists twice.

## Encryption

Values are decrypted where they are decoded, and encrypted where a write is built. A decrypting gRPC interceptor was rejected
unbuilt: it hides the stored provider, which decides whether the server may copy a version and whether the file is current.
Kubernetes' `encryptionconfig` links CEL and OpenTelemetry. Against the last release, revctl grew from 56 to 72 MB, and its
start from 28-33 to 44-50 ms.

- Wrong guess: that the allocation tables use the transformer of Services. kube-apiserver 1.34 stores them as plain text even
  with `*.*`. All 26 rewind cases passed with that guess; only a scan of every stored version revealed it.
- Ciphertext has no useful delta, so sending every value exceeded the 8 MiB limit for a Namespace of 10,000 objects. An unedited
  version under the current key is copied by the server instead.
- The old rule, that a live value must use the same key, would refuse the first restore after every rotation. The evidence is now
  the API servers' last write of the type, deleted or not. Until there is one under the new key, an outdated file is undetectable.
- Review found two errors in that evidence. Versions before the window are listed in key order, so the first one is not the last
  write: a partly migrated type got plain text from a backup. And the file of a rotation's first step, `[old, new]`, decrypts
  everything but writes with the retired key. It looks like a rotation with no write yet, so both are now refused: one costs a
  flag, the other every list of the type.
- aescbc is unauthenticated, so a wrong key can yield random bytes without an error. They must not count as a plain value.
- The library's error for a file without `kind` quotes the file, keys included, so it is truncated.

## Backups

The backup is opened as an `mvcc.Store` behind five gRPC methods in memory, so commands keep their client. Views outlive
their engine, which lets the extracted files be unlinked before the first output: `revctl ... | head` leaves nothing.

The history between the backup and the window is gone. Two scans of keys and their revisions replace it. That cannot tell
whether a Job finished in between, so an unfinished one is skipped.

`snapshot restore --at` writes the old values as transactions just below the new start revision. Writing them right after the
backup's revision would reuse revisions that clients have seen, and truncation would need a new engine operation.

## Selectors

Matching only the old or only the live version misses a label that the release added or removed. Matching either makes
`!hotfix` useless, since the old version lacks that label. So positive terms need one version, and negative terms both.

An undo with the same selector would prune objects labelled since, and miss unlabelled dependents. It names the restore's
revisions instead.

## Measurements

`BenchmarkLargeStore`, on 32 shared cores at a load average of 20 to 75; means of 3, 3, 2 and 1 executions.

| Command | 20,000 objects | Encrypted | 200,000, encrypted | 2 million |
|---|---|---|---|---|
| `restore` of one object | 16 ms | 25 ms | 76 ms | |
| `undelete` of 10,000 objects | 0.77 s | 1.8 s | 2.3 s | |
| `changes -n -l` | 71 ms | 97 ms | 0.75 s | 3.5 s |
| `restore -n -l --dry-run` | 81 ms | 0.11 s | 0.71 s | 3.3 s |
| `get --from-backup` | 67 ms | 0.41 s | 5.2 s | 1.4 s |
| `restore` of a Namespace, `--from-backup --dry-run` | 0.16 s | 0.53 s | 5.0 s | 3.7 s |

In one of three runs with 2 million objects, the `snapshot save` right after the load failed. The benchmark had discarded the
message, and now prints it. The cause is unknown.
