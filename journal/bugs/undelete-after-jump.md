# After a jump, `undelete` took retained revisions for expired ones

**How it showed.** After a rescue whose log ended with uncommitted deletions, `revctl undelete` of a plain prefix was refused as
compacted. For `/registry/`, the planner found no object at all, and the command fell back to a plan of bytes.

**Cause.** The server answers "compacted" for expired, skipped and withdrawn revisions alike, and the client assumed the first.

1. The version before a withdrawn deletion could not be read or copied, and an optional read counted as an absent key.
2. A long list of changes is split into four ranges of revisions. After a jump, their bounds lie among the skipped revisions, and a
   refused range counted as empty. This hid the changes before *any* jump: after an ordinary restore of a backup, `undelete -n shop`
   recreated one of two objects and exited with 0.

**Fix.** The client compares the refused revision with the start of the window. If it is retained, the planner takes the version from
`ListVersions`, and applies the bound of a list itself. Plain keys use the server's own undelete, followed by a check for omitted keys.

| Option | Verdict |
|---|---|
| Let the server read or copy a withdrawn revision | Changes the apply path, and a client that saw the lost write of that revision gets another value |
| Recreate the version of the last confirmed revision | Drops an update in the tail, which may be acknowledged, and cannot recreate a key that the tail created |
| **Recreate the version before the deletion, as `history` lists it** | Chosen |

**A leased key** was still a conflict in a plan with a filter or with objects, and skipped with `--archive`, because no explicit write can copy its
lease from a withdrawn revision. The plan now ends with the server's own undelete of that one key, after a dry run has shown the same source, and with
that run's revision as the guard. It is a restore of its own, so a failure leaves it for a repetition. A copy from the version's own revision would
be atomic, but fails if that is withdrawn too.

**Test.** `test/backup/withdrawn_test.go`, which also runs `history`, `changes` and `restore`.
