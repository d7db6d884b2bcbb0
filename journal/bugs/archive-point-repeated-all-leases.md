# Each point of the archive repeated all leases

**Found by** an independent model tester: beside 20,000 unchanged leases, a point with one small put took 161,000 bytes, or 14 GB a day.

**Cause.** A point has the whole state, which has every lease.

**Fix.** From cluster version 6, a state of 4 KiB or more is a delta against the last whole one. A whole one follows with each base, after a takeover, and
once the deltas add up to its size. The same point now takes 985 bytes. Tests: `TestPointDoesNotRepeatUnchangedLeases`, `TestStateSourceOutlastsExpiry`.

**Rejected.** A delta against the previous point is smaller, but the users of the newest point would need a chain of reads. A list of the changed leases
would tie the archive to the state's fields.

**Cost.** The archiver keeps one state and its index, and a restore reads two more files. The member still sends the whole state for each point, and a
lease that is renewed between two points still costs its deadline.
