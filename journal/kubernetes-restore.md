# Restoring Kubernetes objects

## The problem

The store can write any old value back, but for Kubernetes that is often wrong. An earlier experiment wrote old bytes under
a live 1.34 control plane. The last version of a deleted Namespace or CRD is terminating, and deleted everything again.
A generation that went backwards reported a rollout as finished. A Service shared its address with a newer one. The
garbage collector deleted restored dependents: 10 of 10 when they were written first, 1 of 10 after their owner, and 11
of 40 in one transaction with it.

A control with the finished tool, on five members with a real API server and controller manager, 15 namespaces per row:

| Case | Bytes (`--raw`) | Rules |
|---|---|---|
| A Deployment exists 12 s after its Namespace is undeleted | 0 of 15 | 15 of 15 |
| An owned Secret exists 5 s after it and its owner are undeleted | 15 of 15 | 15 of 15 |

The second row did not reproduce the garbage collector's race. There, the bytes were written by two processes, owner
first, which gives the collector time to see the owner. The rule stays because of the earlier counts, and because the
rules write both objects in one revision, which was the bad case.

## Decisions

**The rules live in revctl, not in the server.** In the server they would put Kubernetes' libraries into the deterministic
state machine, where two versions of them could make members diverge. A client could use a plain Txn, but that is
limited to 128 operations and is not recorded as a restore. So `Restore` takes a list of guarded writes. A write can name
a revision to copy instead of a value, which takes about 100 bytes per object and not 2 KB. A Namespace with 10,000 objects
is therefore undeleted in one revision, and no controller sees it half restored, or creates a new `default`
ServiceAccount first.

**Values are edited in their encoding.** Decoding into `k8s.io/api` structs and encoding again would be shorter, but drops
every field that a newer API server wrote. `document.go` splits only the top level and the metadata, and leaves each
field's bytes as they are. JSON is handled in the same way, which also keeps integers above 2^53 exact.

**A guard on the planned revision alone is not usable.** During a bad rollout, the controller wrote the Deployment's
status five times in 0.2 s, so a plan would be stale before the operator had read it. Each batch is evaluated again
just before its write, and must give the same action on a live object with the same fingerprint: a hash of the object
without status, generation, managedFields, finalizers, owner references and the Deployment revision annotation. The write
is guarded by the revisions of that second read. The same fingerprint makes a rerun a no-op, and lets `changes` hide
status updates. If the guard fails three times, the batch is halved with each attempt.

**Owner references are removed, and UIDs kept.** The alternative, a new UID for the owner, was safe in 40 of 40 cases of the
earlier experiment. But a rerun could then not recognize its own writes, and a claim with a new UID loses its volume.
The cost is that the dependent is no longer deleted with its owner, which the plan shows.

**Objects created since are kept by default.** A direct deletion bypasses finalizers. `--prune` exists because the undo of
an undelete needs it. For a Namespace, a CRD or an object with finalizers, the printed undo is `kubectl delete`.

**Names are resolved without the API server,** which may be what is broken. Built-in resources come from a table that a
test compares with real discovery, and custom ones from the CRDs in the store and its history.

## Finding a namespace's changes

Keys are ordered by resource, so a namespace is not a range. One query per resource would miss the resources that the
table lacks, and would scan the log once for each; it was not built. `ListVersions` filters by substring instead.

`BenchmarkLargeStore`: one member, 2 million objects, 1.2 million updates, on a host with a load average of 27 to 71. The
first column is one run, and the last is three.

| Command | First version | 5eb274d | What changed |
|---|---|---|---|
| `changes -n` | 1.64 s | 0.32 to 0.41 s | The engine applies the filter before it decodes a value |
| Plan for a namespace | 1.56 s | 0.28 to 0.33 s | The same |
| `get` of a mistyped name | 1.00 s | 7 to 10 ms | The search for deleted CRDs scanned the log; the engine now follows the chains of a small range |
| Undelete of 10,000 objects | 1.11 s | 1.1 to 1.6 s | Nothing that shows |
| Restore of 10,000 changed objects | 5.11 s | 2.0 to 2.6 s | See below |

The restore's profile showed the client, not the server: fingerprints computed four times per object, and field
comparisons through JSON on one goroutine. Caching both per version, running them inside the parallel reads, and copying
by revision when the merge changes no byte took it from 5.4 s to 2.5 s in a store of 100,000 objects. That pair of runs
also differs in the engine, and the three changes were not measured apart. In the first version's workload, Deployments
had no generation. The later one gives them one, so a third of the values are rewritten and sent, which is more work.

## The restore of 10,000 objects, again

The figure of 2.0 to 2.6 s missed the target of 2 s. Most of that miss was the host: the same commit, 5eb274d, took 1.6 to
1.8 s at a load average of 17 to 33. Timers around the phases of a 1.4 s restore gave 0.33 to 0.64 s for listing the changed
keys, 0.09 s for reading the sources, 0.45 s for reading the live versions and comparing them, and 0.40 s for eight writes.

Each candidate was run alternately with the unchanged program, three or four times, on 10,000 ConfigMaps and Deployments that a
real API server had written. The restore is a dry run, and `changes -n` stops at 30,000 rows.

| Candidate | Restore | `changes -n` | Kept |
|---|---|---|---|
| Pages of 10,000 versions instead of 1,000 | 0.07 to 0.47 s faster in each of four pairs | | Yes |
| Decode the versions of a listing in parallel | | 6.6 to 7.2 s became 2.7 to 3.2 s | Yes |
| Compare through `DefaultUnstructuredConverter` instead of JSON | No change | 12% faster | No: a second conversion |
| Drop equal protobuf fields before the comparison | 14% less CPU, 3% less time | 15% faster | No: 30 lines |
| 32 concurrent reads instead of 8 | No gain | | No |
| `GOGC=400` | 20% less CPU, no less time | 30% faster | No: a large plan would need 2.5 times the memory |

The CPU profile had pointed to the JSON comparison, with 36% of the samples in the parallel reads. That was the wrong
guess: it runs in parallel, whereas the listing is a serial chain of requests.

`BenchmarkLargeStore` with 2 million objects, alternating, including the server's changes between the commits:

| Command | 5eb274d | fd36475 |
|---|---|---|
| Restore of 10,000 changed objects | 1.72, 1.78, 1.59 s | 1.46, 1.49, 1.05 s |
| Undelete of 10,000 objects | 1.05, 0.99, 0.91 s | 1.02, 1.02, 0.68 s |
| `changes -n` | 0.33, 0.37, 0.33 s | 0.28, 0.26, 0.20 s |

## Review: what controllers do after a restore

The [fourth review](review.md) found two restores that destroyed data, so this one read only `kube` and `revctl`. Each defect
got a test that failed before its fix. The first four were also observed under a real control plane, where every command
exited with 0.

| Defect | Observation | Fix | Tests |
|---|---|---|---|
| `--prune` protected only direct dependents, inside its target, as of the plan. | After `restore statefulset/db --prune`, the older claim that it had adopted was gone. Unit tests showed the same gap for an indirect owner, a cluster-wide owner, an adoption during the confirmation, and a newer claim that the plan listed as a conflict. | An index of dependents; see below. | `TestPrune*`, `testAdoptedClaim` |
| Restoring a StatefulSet deleted claims. | With `whenScaled: Delete`, the old `replicas` removed `data-db-1`. The plan showed only `spec.replicas`. | A conflict, also for a changed start ordinal. | `TestUpdateDoesNotScaleAwayClaims`, `testScaledClaims` |
| One undeleted custom resource made its type unlistable. | Its version had been removed from the CRD. A list failed with `request to convert CR from an invalid group/version`. Only the restore of the CRD was checked. | A conflict, and a warning if only `storedVersions` lacks it. | `TestCustomResourceNeedsItsStoredVersion`, `testRemovedVersion` |
| Undeleting a Namespace omitted data two levels below a controller. | A ReplicaSet's Secret was skipped with "restore its owner first", but that owner is never restored. The claims of an operator's StatefulSet are the same case. | The owner's last version shows that it is rebuilt, and the data is written without the reference. | `TestDataOfRebuiltOwnerIsRestored`, `testIndirectlyOwnedSecret` |
| `diff` printed Secret values. | An annotation was masked only on the side whose data contained the value. `get` also missed copies of a value that ends with a newline. | Both versions' values count, also trimmed. | `TestDiffMasksAnnotationWithValueOfEitherVersion` |
| An undo command had `--raw`, which the operator never gave. | `undelete / --prefix` wrote only plain keys. Its undo deleted a newer Namespace without any rule. | It has `--prune` instead. | `TestUndoOfPlainKeysAppliesRulesToNewerObjects` |
| A volume could be recreated as Released, with the policy Delete. | From the source of the external provisioner library, which checks the phase and policy but not the claim. No provisioner was run. | A conflict. | `TestVolumeWithDeletePolicyIsRestoredOnlyAfterItsClaim` |

**Dependents are found in the log.** The fourth review expected a scan of the namespace for each pruned object. But a pruned
object was absent at the source revision, so only a key written since can refer to it. One listing of those keys serves the
whole plan, and each batch adds the keys written since the previous one. Its cost was not measured. A guard cannot express
"no new reference to this UID", so an adoption between that listing and the write is still missed.

**An encrypted object gives a warning, not a conflict.** Its references cannot be read. A conflict would refuse every prune in
a namespace in which an encrypted Secret has changed.

**A Pod does not count as a rebuilt owner in a set.** `undelete -n` would otherwise recreate the ephemeral claims of every
Pod that ended in the window.

Left as it is: the printed `kubectl delete` also deletes content that the restore did not write, such as the objects of a CRD
whose finalizer was removed by hand. The manual now says so. Reading found no defect in `history`, `changes` or `purge`.

## Restores that reported success and did harm

Running revctl under a real control plane found the faults below, and an [audit of all built-in resources](kubernetes-resources.md)
found more of their kinds. Each test ran against a real API server, and failed at a0e6e88.

| Fault | Test |
|---|---|
| Two Nodes had one Pod CIDR | `testReassignedPodCIDR` |
| Another Service could take a restored cluster IP (1.32) or node port (1.33, 1.34) | `TestAddressAllocators` |
| After a DaemonSet's restore, the next rollout kept the bad Pod | `testDaemonSetRollout` |
| Server-side apply could not remove a kept finalizer | `testAppliedFinalizer` |
| A revoked token authenticated again | `testRevokedTokens` |
| A CRD came back without its objects' Secrets and ConfigMaps | `testObjectsOwnedByCustomResource` |
| `--raw` wrote a duplicate cluster IP, a terminating Secret, and a value under a dropped key | `TestEncryptionChanges` |
| A finished Job became unfinished; a Pod kept its IP, and a ResourceClaim its device | `testFinishedJob`, `testScheduledPod`, `testAllocatedDevice` |

**Addresses are reserved in the restore's own write.** Waiting for the repair pass leaves them free for up to 3 minutes, and a
create through the API needs a running API server. The allocator is identified from the store and not from a version number:
if ServiceCIDRs exist, IPAddress objects decide, and a set bit is no conflict, because an upgraded cluster no longer clears
bits. The test emulates 1.32 and 1.33 with the 1.34 program, and its first case also passed once on a real 1.32.3. Its first
version failed for a wrong reason: when the second address of a dual-stack Service is refused, the API server leaks the first.

**Pod CIDRs are refused, while devices and Pod bindings are dropped.** Their allocators keep state in memory, so no guard covers
them. Dropping an allocation has no race, and the scheduler makes a new one. But a Node's running Pods still use its old CIDR.

**A new UID shares its first 74 random bits with the old one.** The earlier objection to new UIDs was that a rerun could not
recognize its own writes. An annotation with the old UID would solve that too, but is copied with manifests and lost on a
replace. A UID derived from the old one would be the same in a second restore, and revive the tokens of the first. Refusing
ServiceAccounts would refuse every Namespace. Secrets keep their UID, as the manual has promised: the store does not show
whether a token was ever bound to one. Removing the token from a token Secret is not enough in general, because a legacy token
has no time in its claims, and an RSA key signs the same claims to the same token.

**Counters and progress come from the last version, also of an absent object.** The first implementation looked that version up
for every key with a deletion in the period, even if it was live again. A restore of 10,000 objects across an earlier undelete
then took 3.4 and 6.1 s instead of 1.6 s. The lookup now runs only for absent keys.

**Dependents are found among the later deletions.** Reading only Secrets, ConfigMaps and claims would miss the chains through
other owners, and a time limit would miss a garbage collector that was down. For a cluster-scoped owner, listing 600,000 later
changes took 2.1 s, so `ListVersions` gained `deletions_only`. The table is `BenchmarkLargeStore` with 1 million objects, three
alternating runs at a load average of 37 to 63.

| Command | Before | After |
|---|---|---|
| Restore of one object | 11, 10, 15 ms | 13, 11, 13 ms |
| Plan to undelete an object, 600,000 updates later | 5, 6, 6 ms | 97, 111, 123 ms |
| The same for a Namespace | 158, 159, 185 ms | 453, 436, 516 ms |
| Undelete of 10,000 objects | 0.70, 0.83, 0.96 s | 0.73, 0.69, 0.87 s |
| Restore of 10,000 objects, across that undelete | 1.48, 1.49, 1.92 s | 1.73, 1.72, 1.75 s |

**A live value is the only evidence of an encryption key.** If a live value of the resource has the same prefix, either the key is
configured or lists fail already. The newest write in the history was rejected as evidence: a key can be dropped without any
write. So the last object of a type needs `--allow-unreadable`. The same fault exists without `--raw`, for plain text after
`identity` was removed. There, a type without live values passes, or every unencrypted cluster would need the flag.

**An encrypted last version is refused unless it is also the first.** A deletion request is a put that looks like any other.
Choosing the version by its growth in size was rejected, because padding hides a few bytes and a label can add as many. The cost
is that `undelete --raw` refuses a Secret that was merely updated, and the operator must choose a revision.

Not checked: a built-in object in an API version that an upgrade inside the window has removed.
