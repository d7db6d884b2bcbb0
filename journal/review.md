# Reviews by readers who wrote none of the code

The first review covered the server. The [second](#second-review-the-operators-tools) covered the operator's tools, and the [third](#third-review-the-speed-work) the speed work after the first release. A [release check](#release-check) followed the last fix. The [fourth](#fourth-review-the-benchmark-the-tests-and-the-restore-rules) covered what the others had read least, and the [fifth](#fifth-review-the-server-again) the server again.

The simulation had passed 100,000 seeds, so the review read for what it cannot see: real goroutines and time, the code outside the replica (bootstrap, flags, the gRPC server), inputs far larger than its workload, and memory. Each suspicion was first written as a test and seen to fail. None of the defects was in the election, commit or rejoin rules.

## Defects

| Defect | How it was found | Fix | Test |
|---|---|---|---|
| A backup could lack a write that was acknowledged before it began. | `WriteBackup` took the applied index from the status, and a comment claimed that the status was published by then. It is published once per tick. With a put directly after a backup, the second backup held revision 2 instead of 3. | Read the index under the node's mutex. | `TestBackupHoldsWriteAcknowledgedJustBefore` |
| A restored or imported member whose data was damaged or missing at its first start founded an empty cluster and served it. | `Open` reopens after setting damaged data aside, with `IsFounder` still true. Once serving, the member also removed `damaged/`. | A founder with damaged or missing initial data refuses to start. | `TestDamagedRestoreFoundsNoEmptyCluster` |
| One write of the largest permitted size stopped all later writes. | The limit of `--max-request-bytes` equalled the transport's message limit, so with its headers the entry fit no message. Heartbeats kept the leader in place. | The limit is derived from the transport's: 32 MiB. | `TestLargestPermittedWriteIsReplicated` |
| A purge stopped a member with a full disk. | `Rotate` compares the free space itself, so its error bypasses the file system wrapper that waits for space. A purge is what an operator does on a full disk. | The rotation is skipped, and requested again. | `TestPurgeWaitsForSpaceOnFullDisk` |
| A purge could be confirmed while log files still held its values. | `EraseLog` took a log that starts after the purge as erased. Ordinary truncation keeps up to four files for reuse, and a member that is catching up can pass the purge that way. | Erasure also requires a rotation after the purge. | `TestErasureCoversFilesKeptForReuse` |
| The leader's queue had no bound while nothing committed. | A comment derived the bound from each member's limit, but a proposal that times out frees its member's share and stayed queued. With a majority's disks stalled, the queue could grow by 32 MiB per member every 7 s, to be applied long after the clients had given up. | The leader drops records below their proposer's lowest pending sequence number. | `TestLeaderDropsQueuedWritesThatTimedOut` |
| A watch event kept its whole log entry in memory. | Keys and values alias their command, and an uncompressed command aliased an entry of up to 256 KiB. The hub counts only the event, so a watch on a small share of the keys could hold many times its bound. The amplification was derived, not measured. | Uncompressed commands were copied. Now whoever retains a part of one copies that. | `TestEntriesHaveSameResultsOnUnequalMembers` erases each command after its application |
| A transaction of only comparisons was answered from local state, even without a leader. | "Every operation is serializable" is true of no operations. etcd does the same, but it breaks P2. | Such a transaction waits for a read index. | `TestOnlySerializableReadsSucceedWithoutLeader` |
| One client that stalled in the HTTP/2 handshake could delay a stop, or a self-repair, by two minutes. | gRPC waits for handshakes even in a forced stop. | The handshake timeout is 5 s. | `TestShutdownDoesNotWaitForStalledHandshake` |

Two of the nine were next to a comment that stated the opposite. Such claims are worth checking against the code.

## Suspicions that were wrong

- A graceful stop does not panic on gRPC requests that arrive through `net/http`. Older gRPC releases did.
- A range that fails on the responding member alone cannot make it skip the later writes of a transaction: every rejection is decided before the first write.
- A put after a delete of the same key cannot see a stale cached version, because validation refuses more overlaps than etcd's does.

## Left as it is

These come from reading, and have no test.

- Staged snapshot files used to expire if a log write stalled for over a minute before their installation, which then failed. Maintenance now pauses while a snapshot is staged. If another program has taken the last space, the member waits until some is freed.
- A member confirms a purge once its log files are dropped, up to one maintenance step before they are unlinked.
- The state records the revision of the last purge, which nothing reads. Removing it would change the format.

## Design

A search for duplicated code found only import blocks and declarations of equal shape, and `deadcode` only functions that tests use. The real repetition had different names and text, and was found by searching for the library calls that it wraps:

- three protobuf field readers became `internal/protofield`;
- two atomic file replacements and the whole-file reads and writes of several tests became `vfs.ReplaceFile`, `ReadFile` and `WriteFile`. The storage engine keeps its own, which remember a failed sync;
- the server's formatters of member ids became etcd's `types.ID`, and two checks for a full disk, which disagreed about quotas, `vfs.IsDiskFull`.

Also removed: an option that nobody set, a sentinel error that doubled an error type, an unused accessor, and exports that only their own package used. The replica's supervisor was split into reports, decisions and actions. About sixty one-word or metaphorical names became a verb and a noun.

## Second review: the operator's tools

The method was to use installed binaries under a real kube-apiserver and controller manager, to follow the advice in each error message literally, and to recreate what a test cluster lacks and a production cluster always has: a window that is full and moving, and one machine that was forgotten. Misspelled input, control characters and damaged files, where the search began, produced mostly unclear messages. The worst defects came from the window, the forgotten machine and the advice.

### Defects

| Defect | How it was found | Fix | Test |
|---|---|---|---|
| `undelete -n shop` always failed on a busy cluster with a full window. | Every test had a window that started at revision 1. With a 4 s window and steady deletions of Events, 8 of 8 plans ended with "compacted": the oldest listed deletion expired before its source was read. | A set omits such a key. 8 of 8 plans then succeeded. Planning again from a later revision was rejected, because a large plan takes longer than one step of the window. | `TestUndeleteOfSetOmitsDeletionAtStartOfWindow` |
| A confirmed plan failed if one source expired while the operator read it. | The same setup, with 1.5 s before the answer. | revctl has the values, and sends them instead of asking for copies. | `TestPlanIsAppliedAfterItsSourcesLeaveWindow` |
| Restored members deleted the restored data, without a message, if one peer still had its old directory. | Two of three members were restored. They took the third's report as their cluster, like members with a lost disk, and then asked for `member attest --members-lost`. | A seeded directory joins only a cluster that was founded with its nonce. | `TestSeededMemberDoesNotJoinEarlierCluster` |
| The advice for a reused name led to the wrong object. | "Delete that one first" makes the newer object the last deleted one, which `undelete` then recreates. | The message names the revision to restore. | `testReusedName` |
| A restore could shrink a volume, unassign a Node's Pod CIDR, or give a Released volume the policy Delete. | By listing the transitions that the API server permits in one direction only. The plans of the first two showed no conflict under the real control plane; the third is from reading. | Conflicts. | `TestUpdateThatValidationWouldRefuseIsConflict` |
| `snapshot restore --revision 100000` reused revisions. | The flag reads like a point in time, and any number above the backup's was accepted. | The minimum is the default's smallest jump. | `TestRestoreRefusesInvalidInput` |
| `snapshot save --without-quorum` from an empty member could replace the last good backup. | Reading. | It replaces no file. | `TestRecoveryFromLostMajority` |
| `purge` could report that every member had erased. | Reading: it ignored a failed member list, and a member without client URLs. | The list is linearizable, and such a member is pending. | `TestPurgeNamesMemberThatCannotConfirm` |
| A raw restore reported its plan as its result. | Reading: the server omits a key that already has its old value, so the printed undo could revert someone else's revision. | The report comes from the response. | `TestRestoreReportsNoWriteIfKeyWasRevertedDuringConfirmation` |
| An object written between the plan that found no objects and the raw plan was restored without the rules. | Reading. | The raw restore is guarded by the revision before the first plan. | `TestRawRestoreRefusesObjectWrittenBetweenPlans` |
| The printed undo failed for `undelete -n` of a deleted Namespace, for a set with finalizers, and for a key that starts with `-`. | By reading the printed commands. | `kubectl delete`, `--skip-conflicts` and `--`. | `TestUndoLeavesFinalizationToKubectl`, `TestUndoOfKeyThatLooksLikeFlag` |
| `pdb/MyPDB` was looked up as `mypdb`, and `nodes.vitess` as the built-in Node. | The comment "only RBAC objects can have upper-case names" is false. | The exact name wins; a version is `v` and a digit. | `TestResolvePrefersExactName` |
| `status` had no names while no member served, and merged endpoints of two clusters. | Known; typed. | Each endpoint reports its own member list, and the newest is used. Admitting every serializable MemberList was rejected, because old clients would get a stale list. | `TestStatusNamesMembersWhileNoneServes`, `TestStatusReportsEndpointOfAnotherCluster` |

Smaller ones: a backup read from a pipe was called damaged; `snapshot save -` wrote Secrets to a file named `-`; an unreadable key file and a TLS peer port got wrong hints; the times that `date` and `kubectl describe` print were refused; a second interrupt did not end `snapshot restore`.

These held: an interrupted restore of 10,000 objects, its rerun and its undo under a real control plane; control characters in every output format; five truncations of an etcd snapshot; the other wrong combinations of certificates and schemes; undelete and restore across an import and across the jump of a restored backup.

### Deployment files

The Dockerfile's build steps were run by hand. Their output, in an otherwise empty root directory, ran the unit's command line as five unprivileged members with the manual's OpenSSL commands, and the static pod's as three, with only the addresses changed to loopback. `strace` of a start, a write, a backup, a purge and a stop showed no system call outside the unit's filter, and `promtool` accepts the alert rules. No defect was found. `TestDeploymentExamplesBecomeReady` repeats both command lines, and checks the readiness message for systemd. systemd, a kubelet and Docker themselves have not run them.

### Design

- `deadcode` found nothing, and a search for duplicated code only import blocks. Byte sizes, plurals and member ids now use libraries that were already linked.
- The marker for requests without a quorum moved from `backup`, a file format, to `status`, so `api` no longer imports `backup`. The checks that stand in for validation, `Ref` and the undo command have their own files.
- Tests built their programs into one directory per checkout, which stayed behind, and which a run with the race detector overwrote under a concurrent run. Each test process now has its own, removed by a child that waits for the process's exit. A directory inside the checkout would have been simpler, but keeps the second problem.
- Three tests asserted little: etcdctl's alarm commands ran without an alarm, its backup was checked by size, and an erasure test never checked that the secret had been in the log.
- In `bench`, reading found no way for a wrong answer to pass, but several figures were more favourable than their names: only a write's first error was counted, and a rate counted as the capacity although a lower one had failed.

### Left as it is

- The undo of a set is a restore of the same set, so it also reverts later changes by others. It shows its plan first. An exact undo would need a command that selects the keys of one revision.
- `member list` needs a serving member. `status` does not.
- An application's own manifest, under a key that ends with its name, is taken for a Kubernetes object. `--raw` restores it.

## Third review: the speed work

The review read every change since the release (`5eb274d`) to storage, apply, watches, snapshots, the transport, the API and the client. It expected defects in the reused buffers and in parallel apply, and found none there. The one wrong answer was in serial code that had not changed, and reading missed it for that reason.

### Defects

| Defect | How it was found | Fix | Test |
|---|---|---|---|
| A Range of one key ignored the four revision filters, from `0aa2ca4` to `30d374a`. | All four seeds of `test/differential` failed. The filters had moved from the caller into the engine's scan, but `mvcc.reader.ScanKeys` answers a single key with `Get`. The engine's model tests cover only the engine, and the only filter test in `mvcc` used a range. | The shortcut applies the filter. | `TestRangeOfOneKeyAppliesRevisionFilters` |
| In a module under `test/`, the documented `go test .` could report a cached pass for a changed server. | It printed "(cached)" after changes to `internal/watch`. The function that lists the sources for the cache has no effect outside the test's module. `.ci/run` was not affected. | The commands have `-count=1`. | None |

### What was run

| Run | Result |
|---|---|
| The changed packages with the race detector | Pass |
| Three members with the race detector: storm-mixed with an 8 s window; three restarts and three returns with an empty disk under storm-encrypted, with a 20 s window; `revbench faults` twice, with 27 faults | Verified; no race. `faults` needs a window longer than its run, so those two had no expiry |
| `revbench faults` on three members that alternate between `5eb274d` and the new program at every start | 19 faults, all checks passed. Each version opened the data directories of the other |
| One member of `5eb274d` and two new ones, with 96 clients on 1,000 keys: delta updates, range deletions and comparisons, leases, restores, undeletes, revisions of several MB, and a purge every 4 s | 69,936 revisions, 1,595 restores, 7 purges. Nine watchers (plain, with fragments and `WatchBatches` on each member) received equal, gap-free events. After a kill, the replays and `HashKV` were equal too |
| The same on three members with the race detector | 14,489 revisions; equal, no race |
| `test/differential` after the fix, with its 4 seeds and 24 others; `test/conformance` | Pass |

The driver of the two runs with 96 clients is not committed. Its first attempt gave only one member the race detector. That member fell behind, stopped serving as designed, and caught up, but the 200 s timeout ended the run before its watchers had read everything.

`TestDataOfEarlierReleasesOpensWhole` now opens a data directory and a backup of `5eb274d`. To check that it adds something, `delta.minCopyBytes` was changed from 8 to 7, which changes the encoder and the decoder alike: the tests of `delta` passed, and this test failed.

### Suspicions that were wrong

- Nothing keeps a slice of a reused log buffer. Dictionaries and both value caches copy, key orders hold offsets, and a prefetched record is used only for its other fields.
- A prefetched version cannot be stale, because every append drops its key's entry, and a key that occurs twice has only one reachable entry. A predicted encoding is used only if its value, delta, depth and dictionary are equal.
- A dictionary that is trained during an erasure cannot hold erased values. It is trained only by the job that expires the last affected file, from that job's output.
- Members of `5eb274d` read dictionaries with more than 128 keys: the number was always a varint.
- The background truncation of a removed file cannot reach a mapping, which is released before the handle, or a snapshot's hard link.

### Left as it is

These come from reading.

- A removed file is truncated before its directory is synced. That is safe where the file system commits metadata in order, as ext4 and XFS do. The simulated disk does not model the truncation.
- A large revision is read from storage on gRPC's writer goroutine, so the other streams of that connection wait for each part. It also relies on gRPC calling only `Len` and `ReadOnlyData` on a buffer that it sends.
- If the repetition of a slow snapshot transfer fails, the complete first result is not installed. The next attempt reuses its files.

### Design

A search for duplicated code found only test code, mostly imports, and `deadcode` only functions that tests use. `putValue`, which restores and the serial step share, moved out of the prefetcher's file. Two names that shadowed package-level ones were changed, and so was the claim that all members write identical packed files, which an erasure no longer keeps.

## Release check

The manual was followed at `04f9bb5` with installed binaries, from a clean clone: the README; five members with the manual's certificates; a rolling restart, a wiped member, a damaged log, and a member added, promoted and removed, with a slow writer (50 puts, no error, all on every member); a purge, after which no file held the secret; `member attest` on three copied directories; both kinds of backup, and a restore; an import from etcd, and `make-mirror` back. Every command behaved as documented, and no link was broken. `etcdutl` and the deployment files were not run.

`revbench faults --server revstore --duration 1m --seed 7` passed on 8 cores, with 19 faults of all nine kinds. A separate script then checked its record:

| Promise | Result |
|---|---|
| P1, P5, P6 | Each of 13,096 acknowledged writes is in the log once, at its revision. No failed comparison and no write refused with `no leader` is |
| P2 | None of 29,684 answers has a lower revision than one received before its request; 11,640 gets equal the log; the 10 revision logs are equal and gap-free |
| P3 | The 206 streams, of which 174 had events, equal the log: 307,159 events |
| P4 | The 3,857 range reads equal the log at their revision |

The record shows P5 and P6 only through their consequences, and has no restore and no expiry. The script first reported 892 lost writes. All were deletes of absent keys, which the log identifies only by a marker key; the manual now says so. An overload run with 73,765 refused writes also verified, without an election. It shared 8 cores among the generator and five members, so its latencies describe no deployment.

The check found no product defect. The manual omitted which commands need `--yes`, and the guarantees omitted that a lagging leader stops serving too.

## Fourth review: the benchmark, the tests and the restore rules

The review read `bench`, `revbench`, `client`, `snapshot`, `backup`, `seed`, `etcdimport`, `kube`, `revctl` and most of the system tests. The productive question was what Kubernetes' controllers do *after* a restore that is itself correct. The first two defects were reproduced under a real controller manager, where the new advice was also followed. Every test below failed before its fix.

### Defects

| Defect | How it was found | Fix | Test |
|---|---|---|---|
| Restoring a volume destroyed its data. | A volume was changed from Delete to Retain, and deleted with its claim. `restore pv/data` recreated the older version, which was released for lack of a claim, and its directory was gone 8 s later. The second review's rule covered only a live, Released volume. | A conflict until the claim exists; the claim guards the write. Accepting a claim in the same plan was rejected, because `--skip-conflicts` or an interruption can leave it unwritten. | `TestVolumeWithDeletePolicyIsRestoredOnlyAfterItsClaim` |
| `restore -n --prune` deleted a claim that its plan counted as unchanged. | A new StatefulSet with `whenDeleted: Delete` adopts an older claim, and live objects keep their owner references. The command succeeded, and the garbage collector deleted the claim. | A conflict. | `TestPruneKeepsOwnerOfOlderObject`, `testAdoptedClaim` |
| A volume could lose its binding to a newer claim of the same name. | Reading: bindings were compared by name. | UIDs are compared too. | `TestUpdateThatValidationWouldRefuseIsConflict` |
| `purge` reported that every member had erased without asking each, and `status` omitted a member. | Two members advertised one client URL, as with a loopback address on each machine. One answered for both. | The answering member's id is checked. | `TestMemberIsNotConfirmedByAnotherAtItsClientURL` |
| `-n "$UNSET"` widened a restore, with its `--prune`, to all namespaces, and `--since "$UNSET"` an undelete to the whole window. | `--at` already refused an empty value. | So do these. | `TestEmptyFlagValueDoesNotWidenRestore` |
| A restore succeeded with "Nothing to restore" if its revision expired before the changes were listed. | Reading: `min_revision` may precede the window, and only reading a source revealed that. | An empty list is followed by a check of the revision. | `TestRestoreFailsIfRevisionLeavesWindowBeforeChangesAreListed` |
| `revbench` accepted a catch-up stream that had lost an event. | Such a stream was compared with the others only every 4,096 revisions, so the end of the replay was not. A proxy dropped one event there, and the run verified. The second review's "no way for a wrong answer to pass" was wrong. | One stream records its digest at each recent revision, and a catch-up is compared at its last event. Running it until the next checkpoint would have changed the measured step. | `TestCatchUpFailsIfEventAfterLastCheckpointIsLost` |
| `revbench merge` named only the first missing share. | Reading. | It names all, and still refuses the run. | `TestMergeNamesEveryMissingShare` |

No defect was found in `client`, `snapshot`, `backup`, `seed` or `etcdimport`.

### Left as it is

These come from reading.

- A failed repetition of a snapshot transfer still discards the first result. The next attempt starts 50 ms later and reuses the staged files; a dead source costs 3 s more. Falling back would keep a second assembled directory, whose obsolete files take space that the repetition may need.
- `--prune` protects only the dependents inside its target, as of the plan. Finding the others would scan the namespace for each pruned object.
- A result's capacity is its highest held step even if a lower one failed, as the term is defined.

### Design

The two gRPC proxies of the tests became `clustertest.StartProxy`. The top results of a search for duplicated code were import blocks and declarations of equal shape, and `deadcode` found only functions that tests use. Every test function asserts, directly or through a helper.

## Fifth review: the server again

The review read `mvcc`, `api`, `watch`, `wire`, `replica`, `storage/segment`, `bootstrap`, `etcdimport` and most of `wal` and `node`. It expected defects in reused buffers and in views that outlive their files, and found none there. Two other questions were productive: where do two decoders read the same bytes, and what does a client that stops reading hold? Every test below failed before its fix.

### Defects

| Defect | How it was found | Fix | Test |
|---|---|---|---|
| One malformed transaction could stop every member, again at each start, or make the members diverge. | The protobuf library keeps a known field number with another wire type as an unknown field, so it passes validation and is encoded into the log. The hand-written decoder ignores wire types. Depending on the message, Apply failed, a put or delete lost its key, or a range lost the revision that should have rejected its transaction, which only the responding member then noticed. The differential tests send only generated messages. | The proposer removes unknown fields. Checking wire types in the decoder was rejected: it would change the meaning of existing entries, and leave the older members of a mixed cluster exposed. | `TestUnknownFieldsDoNotAffectTxn` |
| A client that stopped reading could block a stop or a self-repair indefinitely. | A TLS client that also offers `http/1.1` is served through `net/http`. gRPC waits for such a call even in a forced stop, but cannot interrupt its write. | The drain timeout closes those connections too. A write deadline was rejected, because it must send a frame on a connection that may be blocked. | `TestShutdownDoesNotWaitForStalledClientOfHTTPServer` |
| A stalled backup kept expiry from returning any space. | Each file set keeps all later ones open. A peer's snapshot session has an idle timeout, and a backup had none. The effect on the disk was derived, not measured. | A send times out after a minute. | `TestBackupFailsIfClientStopsReceiving` |

### What was run

Three members took delta updates, empty and 1 MB values, keys of up to 300 KB, range deletions, undeletes and expiring leases. Each member also served watches from random revisions (plain, with fragments and `WatchBatches`), paged lists that were compared with `RangeStream` or cancelled, and backups that paused for up to 7 s. Every few seconds one member was paused during a purge, to make it install a snapshot under all of those. The driver is not committed.

| Build | Window | Revisions | Purges | Installed snapshots | Comparisons of a watched revision | Result |
|---|---|---|---|---|---|---|
| Race detector, 70 s | 8 s | 17,868 | 30 | 14 | 194,713 | Equal and gap-free; no race |
| Normal, 40 s | 6 s | 48,190 | 18 | 8 | 543,564 | Equal and gap-free |

### Left as it is

These come from reading.

- The ranges that a write transaction reads during Apply have a memory limit each, and none together. Nested transactions can read one large value thousands of times, on the responding member only. A shared limit would fail some transactions that etcd answers.
- A member confirms a purge once the affected files are unlinked. A backup that began earlier can still hold them open.

## A new user's check

The README and the operator's pages were followed with installed binaries, under a real kube-apiserver and controller manager. Odd spellings and control characters found little. The wrong answers came from passing one command's output to the next, and from flags that were accepted but had no effect.

| Defect | How it was found | Fix | Test |
|---|---|---|---|
| A time copied from `history` selected the previous version. | The table printed a commit at 25.990428 s as 25.990. The only test of `--at` used the nanoseconds of the JSON output. | Tables round up. Widening `--at` to the end of its millisecond was rejected, because it would include later writes for an exact time too. | `TestTimeInHistoryTableSelectsItsVersion` |
| `-n` did not limit the restore of a cluster-scoped type. | `restore clusterroles -n shop --prune` planned 68 deletions. | Refused, unless one object is named. | `TestRestoreRefusesNamespaceForClusterScopedType` |
| `changes` printed "No changes" for a wrong `--etcd-prefix`, and for a type in a misspelled namespace. | Typed. | Both are errors that name the cause. | `TestWrongEtcdPrefixIsReported`, `TestErrorsNameTheirCause` |
| `undelete namespaces` planned an empty Namespace, although the help says that a Namespace includes its objects. | Typed. | A note before the plan. | `TestUndeleteOfNamespaceTypeReportsOmittedContent` |

Smaller ones: the day-first forms of `date` were refused; the manual omitted that `changes` hides updates of finalizers and owner references. From reading, the way back to etcd deleted the Events without naming an endpoint, and left the API servers' address records without a lease.

These held: undeleting after foreground and orphan deletions; a Released volume binding again to its restored claim; an API server that ran throughout a restore from backup dropping a newer object from its cache; printed undo commands for keys with control characters and invalid UTF-8; the History API's example in an external module. `etcdutl` and `member attest` were not run.

The check also reproduced the loss of claims under `whenScaled: Delete`, which `53c92d5` fixes: the controllers deleted two claims that the plan listed as skipped. That rule compared only specs, and missed Pods that outlive their replica count, as during a scale-down or after an orphan deletion. It now also reads the live Pods (`TestUndeleteDoesNotScaleAwayClaimsOfOrphanedPods`).

## Sixth review: requests that are valid but costly

This review looked for other requests that stop a member, make members diverge, or use unbounded memory or time. It found only the last kind, and one request that blocks recovery. All came from reading; fuzzing found nothing. Durations are single runs at idle priority on a busy machine.

| Defect | How it was confirmed | Fix | Test |
|---|---|---|---|
| A write transaction's ranges and `prev_kv` had no common limit, and neither had the keys that its filtered ranges scan. | The tests failed before the fix. | One limit for Apply; the rest is read afterwards, under the response memory, until the client cancels. Refusing was rejected: only the responding member knows the size, and etcd answers such transactions. A single key between two writes can be read afterwards too, because it has one event at most. | `TestReadsOfWriteTxnShareOneInlineLimit`, `TestSingleKeysBetweenWritesAreReadAfterApply`, `TestApplyLimitsKeysThatFilteredRangesScan` |
| Nesting allowed over 100,000 range comparisons, on every member and in each replay. | 128 value comparisons of 200,000 keys took 10.8 s, which extrapolates to over two hours. | The proposer allows 128 range comparisons and 16,384 reads in one execution. etcd has no such limit. A limit in Apply would have changed the meaning of existing entries. | `TestNestedTxnsShareReadLimits` |
| The check for duplicate keys was quadratic. | 32,768 puts and as many covering deletes in the other branch (750 KB) took 17 s. | Runs of one operation's puts are skipped: 0.2 s. | `BenchmarkValidateExclusiveWrites` |
| After a MemberAdd with a peer URL of 1 MiB, no member with an empty disk could join. | A wiped member of three was not ready after 15 s. The member list exceeds the limit of a bootstrap report. | 4 KiB of URLs for each member. | `TestRequestsPastLimitsAreRefused` |

`FuzzRequests` sends encoded requests with boundary values and wrong wire types, and compares the server with a member that builds no responses and with a restarted one. It ran 2,919 inputs of 300 requests. Without `9d427f5`, all 22 seeds fail. Its generator also sent 64,500 requests, with the membership calls and keys of up to 1.5 MB, to three clusters of three processes (windows of 0, 2 s and 1 h). Hashes were equal afterwards, after killing all members, and after wiping one. The differential tests also pass with the inline limits set to 1, which defers nearly every read.

Reading `3599e78` found no defect. A prefetched page answers only an identical request at an explicit revision. The oldest revision is checked after the read index, which covers purge, expiry, compaction and an installed snapshot. Each page has one owner, who releases its reservation. Removing unknown fields costs 94 to 96 ns and no allocation for a compare-and-swap (20 to 310 ns as a difference in encoding a new request, in three noisy pairs), so it stays.

Left as it is:

- A transaction within the limits can still stop all writes for long: the 10.8 s above, in proportion to the keys, or 6 s for 16,384 comparisons of 1.4 MB values. etcd accepts both. [Fixed later](lists-and-shapes.md#many-comparisons-in-one-txn).
- What Apply reads for a response is bounded for each transaction, but is not charged to the response memory, so concurrent transactions add up.
- The numbers of watchers, leases, alarms and learners have no limit.

## Seventh review: the changes from `c8980d8` to `f2bc647`

This review read the changes together, and found no wrong answer and no weakened test or check.

| Defect | How it was found | Fix |
|---|---|---|
| A point read cached a value that shares its allocation with the key, but limited only the value's size. With the longest keys, 4,096 entries could retain 6 GB instead of 64 MiB. | Reading. `TestPointReadRetainsOnlySmallVersions` failed before the fix. | The key counts toward the limit. Copying the value was rejected, because it adds an allocation to most updates. |
| Two parallel engine tests shared a rapid generator, whose label is set lazily. | The race detector reported it in 1 of 18 runs of 5 s. | Each draw has its own generator: 0 of 40 runs. |

Suspicions that were wrong:

- A cached value cannot be stale. An engine never reuses an address, expiry and erasure keep addresses, and a reopened engine has a new cache.
- Reusing a key's prefix cannot make members' files differ. The packer searches again whenever it changes a record's dictionary.
- The limits on a transaction's reads apply before the proposal or only to the response, so no entry of an existing log changes its meaning.
- A leader that waits longer for a majority serves no stale read, because reads use ReadIndex and no lease. 8,000 new simulation seeds passed, from 7,000,000 on.

## Eighth review: the product code since `a0e6e88`

This review read the changed product packages, without `bench` and `simulation`. It found no loss of data, crash or deadlock. Commands of cluster version 1 have the results and limits of `a0e6e88`.

| Defect | Fix | Test that failed before |
|---|---|---|
| After a restore from backup, `revctl restore --revision` reported the backup's last revision as compacted. It listed the next revision, which the restore had skipped. | It tolerates a skipped revision. | `TestRestoredClusterRewindsToLastRevisionOfBackup` |
| A watch or renewal stream that was open when a migration started stayed on the copy, so its renewals never reached etcd. | The stream ends with Unavailable. | `TestStartOfMigrationEndsStreamsThatBelongToEtcd` |

Five rules existed two or three times, among them the default scheme of an endpoint. The package comment of `api` and a sentence on the limits of watchers were false.

Of 24 guards that were disabled together, the tests of their packages, of migration and of backups noticed 12. Eleven of the others now have a test that fails without them. The last, `minRefetchAge`, already had one in the simulation, which that run had omitted.

Smaller defects, all found by reading:

| Defect | Fix | Test that failed before |
|---|---|---|
| An aborted HTTP/2 response of a plain HTTP handler ended like a complete one. | Its stream is reset. | `TestAbortedHTTPResponseResetsItsStream` |
| With `--history-retention=0`, a copy of etcd discarded no history before the cutover, because Compact goes to etcd. | `follow` polls etcd's compact revision and passes it in a step. Repeating each forwarded Compact would miss the clients that still use etcd. A temporary window could keep more than the disk was sized for. | `TestCopyWithoutWindowDiscardsWhatEtcdHasCompacted` |
| `--auto-tls` wrote its certificates before the data directory was locked. | The lock comes first. | `TestAutoTLSWritesNothingToLockedDataDirectory` |
| The Alarm calls that fence a cluster for an export left no audit line. | Every Alarm call but a listing is audited. | `TestChangesOfExportFenceAreAudited` |
| During a migration, a member read its TLS configuration for etcd only when it first connected. | It is read for each handshake. | `TestReconnectionToEtcdUsesCurrentTLSConfig` |
| Through a proxy, the header of a page at an explicit revision could have a revision within a restore. | The header comes from a point read after the barrier, and the page is forwarded if that is refused. `MayBeIntermediate` would forward more, because it is also true while any revision is being published. | `TestLaterPageOfProxyHasNoHeaderWithinRestore` |

Left as it is, all from reading:

- The Go client's `BatchWatcher` cannot decode the block format that a member of `a0e6e88` sends over loopback. That member must be upgraded first. Keeping the format would have kept a whole codec.
- The Go cache can show part of a restore while it replays a backlog of more than two largest restores.
- All clients of the JSON gateway share the quota and the turns of one connection.

Of the tests that changed from `b848b8a` to `e46a7ab`, two gained a retry. `TestForwardedResponsesStayWithinMemoryBudget` repeats a read that is refused after the documented wait of 7 s, and `TestPurgeErasesSecretsFromEveryFile` repeats a purge whose `--wait` of 3 s was too short. Their checks of memory and of files are unchanged.

## Ninth review: the changes from `a97234a` to `d1817c9`

This review read the product and test changes that followed the eighth. It found no defect in them, and no weakened test: existing tests only gained cases or a parameter.

| Suspicion | Why it was wrong |
|---|---|
| The incremental `memoryBytes` of the index drifts, and eventually raises NOSPACE | A throwaway test compared it with the recomputed sum at every node, after each of 12,000 random batches of writes, deletions, snapshots and pruning. They were equal |
| The memory limit makes old and new members diverge | It only sets `IsFull` in a report, which `a0e6e88` reads too. The alarm still goes through the log |
| `Release` and `Maintain` close one file twice | Each takes the list of unused files under the engine's mutex |
| `readCompactRevision` watches a member of etcd that has not compacted yet | A session uses one member for the read and the watch |

Left as it is, both from reading:

- A stalled backup on a nearly full disk is also ended if only a view holds the removed files.
- While the free space cannot be read, `measureSpace` repeats its previous report, so the memory limit is not checked either.
