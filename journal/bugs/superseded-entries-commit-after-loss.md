# After `attest --members-lost`, uncommitted entries take the revisions of lost writes

**Found by** the simulation, in 1 of 3,000 new seeds. It is open.

**How it shows.** A leader is cut off with an uncommitted entry. The others elect a leader and acknowledge another write at that
revision, and then one is lost and the other loses its disk. After the attestation, the old leader commits its entry at the same
revision, just before the jump. Watches still end as compacted. But a read at that revision differs from what a client saw, and a
comparison with it can succeed against another value if both writes had one key.

**Why there is no fix yet.** The survivor cannot tell a superseded tail from one that was committed without its knowledge.

| Option | Failure |
|---|---|
| Drop the entries after the survivors' commit index | Loses acknowledged writes that a survivor holds, in the usual case |
| Jump before those entries | Their comparisons with each other's revisions fail, which also loses acknowledged writes |
| Apply them, jump, and write their keys again at new revisions | Ends the wrong comparison, but not the differing read. Not built |

**Test.** `TestSupersededEntriesOfSurvivorReuseNoRevision` in `internal/simulation` is the expected failure.
