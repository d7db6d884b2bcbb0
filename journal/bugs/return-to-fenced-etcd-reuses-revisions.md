# The manual's return to a fenced etcd reused revisions

**Found by** a model's reading of the manual, as a lead.

**How it showed.** The new cluster acknowledged a write after the cutover, and was then lost. After `etcdctl alarm disarm`, as the manual advised, etcd gave that revision to another write. A watch that resumes above it misses that write without an error.

**Cause.** etcd continues at the cutover's revision, and knows of no later one.

**Fix.** The procedure now restores etcd from its own snapshot with `--bump-revision` and `--mark-compacted`. It adds the Unix time in microseconds, from which a restore of the new cluster would have started too. No code of revstore runs at that point, so only the procedure can prevent it.

**Cost.** etcd restarts, and its clients list again.

**Test.** `TestReturnToFencedEtcdReusesNoRevision` in test/migration runs the manual's commands.
