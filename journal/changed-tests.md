# Tests that were changed after they failed

An independent model tester (area: fixes of memory, leases and listeners) read each change, to see whether it weakened its test. No bug was planted to confirm a verdict.

## Two retries, added after `b848b8a`

| Test | Verdict | Now |
|---|---|---|
| `TestPurgeErasesSecretsFromEveryFile` | Weakened. It repeated the purge after any result, even a false success, and searched the files only after the last | Every purge must fail and name the stopped member. The files are searched after the first. If that also names a running member, the test waits for its erasure, and a later purge must name the stopped member alone |
| `TestForwardedResponsesStayWithinMemoryBudget` | Slightly weakened. A read that had waited 7 s for memory was repeated without limit | As at `b848b8a` again, after [a fix of the wait](bugs/memory-wait-ignored-progress.md) |

## Earlier changes

| Commit | Verdict |
|---|---|
| `9e33e14` | As strict. Its seed no longer reaches the failing state, so no rerun confirmed the diagnosis |
| `2f81b2b` | Relaxed with reason: only `ErrGRPCStopped`, from a proxy, at the initial revision |
| `5605a5f`, `8fb0667` | The first weakened every watch by one revision after any alarm. The second limits that to the documented exception under NOSPACE, and accepts a second detection of the same damage |
| `feb3f06`, `9b3a5b8` | As strict: only the setup changed |
| `0a95f21` | `TestLogOutlastsSlowSnapshotTransfer` allows two transfers for each fetch, as designed, and guards the same mechanism. `TestLeaderDropsQueuedWritesThatTimedOut` is as strict |
| `a429674` | Less coverage: its writes give the purge nothing to discard, so no stalled follower replaces its storage |
| `01c1875` | As strict, except that a sample has 6 s instead of 1 s |
| `89668ac` | Less coverage: it no longer shows that a real restore's scan ends with its call |
| `44ed4cb` | As strict or stricter: it pauses the member in use |
| `b562d75` | Mixed. It bounds a call's responses, but no longer decodes them, and its bursts are less abrupt |

## Tests that were written after their fixes

Each of these fails with the named change, which was then reverted.

| Test | Change |
|---|---|
| `TestCostOfWriteGrowsWithTheKeysThatItScans` | The cost omits the scanned keys |
| `TestFullMemberForwardsListsAndRestoreStreams` | A full member keeps `RangeStream`, or `RestoreStream` |
| `TestReservedMethodHasStreamsBeyondTheLimit` | No method is reserved |
| `TestSmallBudgetKeepsNoSpareBuffer` | Every budget keeps one |
| `TestEncodedMessageRetainsLittleMoreThanItsSize` | One buffer size for each power of two |
| `TestRangeResponseRetainsLittleMoreThanItsSize` | Each buffer doubles the response |
| `TestSubscribeResponseSharesLargeEvents` | Every event is copied |
| `TestSerializableReadsOfProxyDoNotGoBackWithItsMember` | A stale answer is not repeated |

## The race detector in the process tests

`TestPurgeErasesCopyOfProxyThatStaysBehind` failed once under `-race`: its proxy heard nothing for over 2 s, and rightly gave up. The connection goes through a relay in the test process. A timer in that process showed seven pauses in one run, the longest of 1.5 s, and none above 150 ms without the detector. The servers are still built with it, but that test process is not. The packages that it links have their own run with the detector.

## A heartbeat in the cache's test of partial revisions

`TestCacheJoinsThePartsOfARevisionAndDiscardsThemAfterAFailure` failed once on a loaded host. Its relay dropped the second part of a revision, and failed the stream at the next response *with events*. A heartbeat came first, and declared the revision complete, which no server does. The cache rightly reported a mismatch. With 400 ms between the writes the test always failed. The relay now fails the stream at the next response of any kind. The test still fails if the cache keeps the first part.

`TestProxyPassesOnRedirectOfItsMember` now has a fallback that reaches no leader, because a proxy [waits for one that does](bugs/proxy-redirects-while-fallback-works.md).

## The rewind oracle, after [rare wrong plans](bugs/rewind-plans-under-races.md)

| Change | Effect |
|---|---|
| A Secret that was deleted directly before the named Namespace needs an answer | Stricter |
| A child whose name is in use no longer excuses the recreation of its controlled owner | Stricter |
| An object that is no data need not be recreated if the request prunes all its owners (seed 3057374) | No plan could pass: the oracle required the object and the prune, and forbade both a dependent without owners and its collection |
| A Job is a scheduled run by its owners before its deletion, not by those of its last version (seed 3091716) | As the rules define parents. The plan is still wrong for that history, and now has its twin |
| The restore of a CRD need not recreate an object that its Namespace had deleted before that CRD (seed 4067278), nor any if that CRD was absent at the revision | The requirement was meant for the cascade of the restored container. The Namespace was absent, so no plan could write the object |

## Incarnation numbers

The expected failure `TestRollbackWithinChangeTimeToleranceLosesNoWrite` also accepts a stale answer as the sign of the lost write: the added syncs changed which check fails first. The log's tests omit the two [incarnation files](incarnations.md) when they count its files.

The planted bugs of `FenceIsAboveUnreportedCampaign`, `PreVotesBoundUnreportedCampaign` and `ReportsOfSuccessiveLossesDoNotCover` were no longer caught, because a new incarnation also ends a campaign and a round of probes. Their rules are still needed beside members of c534272, so each bug now also ignores the incarnations. With only that edit, the three scenarios pass.

## Withdrawn revisions

A jump now [withdraws the revisions](bugs/superseded-entries-commit-after-loss.md) that are not known to be committed.

- `TestRescueHoldsLastAcknowledgedWrite` required the last write's own revision. It now requires its value and creation
  revision, and either its own revision, or the jump's together with the compacted error for its own.
- `TestCopyOfReachableSingleVoterWaitsForAttestation` accepts the same after `--members-lost`. An only voter's last entries
  can be superseded too: a copy can hold a write that the original has then lost with its power, before the sync.
- `TestResolveTimeRefusesTimesOfLostWrites` applies a commit notice after each write. Its assertions are the same.
- The simulation refused any second content of a revision in a member's storage. Between an attestation and its jump, it
  now refuses that only in a read, a watch, a response or a key's revision.

## The archive's tables

`TestMissingDamagedOrForeignFileIsNamed` damaged the first three data files, and expected a restore to name each. One of them is now a table, which no restore reads, so the test takes a part of the base and two files of changes from the manifests. `TestDamagedTableOrIndexIsNamed` covers the tables. The out-of-window hint that `TestTimeOutsideWindowIsRestoredUnlessItIsInGap` expects now names `--archive URL`.

## One relay

These tests named mechanisms that [no longer exist](relay.md). `test/leases` covers their purpose.

| Test | Now |
|---|---|
| `TestReopenedMemberForwardsNoSerializableRead` | `TestSerializableReadsOfReopenedMemberDoNotGoBack` asserts the revisions instead of the flag |
| `TestFirstSerializableReadOfReopenedMemberWaitsForEtcd` | Passes the returned revision instead of `IsReopened` |
| `TestProxyPassesOnRedirectOfItsMember` | Split: `TestProxyWhoseMemberHasNoLeaderEndsStreamWithUnansweredRenewal`, and `TestChainDoesNotRepeatRenewalOfAnotherRelay` for the single proposal |
| `TestFallbackDoesNotRepeatRenewalThatItsOnlyServerRedirects` | Holds only for a relayed renewal, in the latter test. The first server repeats it |
| `TestProxyWaitsForSlowFallbackAfterRedirectOfItsMember` | `TestProxyWithoutLeaderWaitsForSlowRenewal` |
| `TestProxySendsRepeatedRenewalOnItsLinkIfItsFallbackCannotConnect`, and the expected failure `TestRepeatedRenewalDoesNotWaitForConnectingFallback` | `TestProxyThatCanOpenNoSecondConnectionRenewsForAnotherProxy` passes |
| `TestRenewerTakesResetOfItsStreamForRedirect` | `TestProxyRedirectsRenewalWhileItsUpstreamProxyReachesNoLeader`. A relay's call is no longer reset |
| `TestRenewalStreamSkipsDisconnectedProxyInSameAttempt` | The proxy first learns from one renewal that it reaches no leader |
| `TestRenewalThatTwoStreamsAnswerHasOneResult` | Waits for two proposals instead of two connections. It also replaces `TestResponseOfLateServerCountsOnce` |
| `TestEndpointThatHasJustFailedFollowsThoseThatWereLate` | The same order, on `RouteSet` |
| `TestRenewalTimeoutDoublesWhileAllServersAreSlow`, `TestFallbackLeavesSessionWhoseMemberLosesItsLeader`, `TestRequestsCountAsLostOnlyWhileHeartbeatsLackNewEchoes` | Deleted with the timeout, the session and the echo |

`TestNoMethodServesAnonymousCallerInAnyServerState` is stricter: only a server that does not serve, or that lacks a required leader, may answer Unavailable.

## Small writes in a full queue

`TestSmallWritesBypassLargeOnesOfTheSameClient` required that fewer small writes than the window are *admitted* beside a
flood of large ones. Further ones [now wait](large-values.md#small-writes), so it requires that fewer are *sent*.
An [independent check](release-check.md) found that this had left their number unbounded; it now also requires at most twice the queue's limit.
`TestProbeLayout` has the 8 bytes of the commit index.

`testStuckOwner` failed once in its setup, before any call of revctl: the garbage collector kept a Secret through the foreground deletion of its owner. The reference
did not block that deletion, so the collector could probably finish it first. It now has `blockOwnerDeletion`. No assertion changed.

## A login without a leader

`TestResultOfEachMethodInEachServerState` expects `Authenticate` to [ignore the demand for a leader](bugs/password-client-repeats-its-endpoint.md).

## Undelete after a jump

The expected failure `TestKeyWhoseDeletionIsWithdrawnCanBeCopied` is now `TestCopyOfWithdrawnRevisionIsRefused`, and requires the refusal.
[The fix](bugs/undelete-after-jump.md) is in the client, and `TestKeysDeletedInWithdrawnRevisionsAreRecreated` tests it.

## Huge pages

`TestLaterAllocationsHaveHugePageAdviceWithoutResidentMemory` is skipped where [mapped memory is limited](bugs/start-under-mapping-limit.md). Its assertions are the same.

## One deadline

The fake member of `TestMovedLinearizableReadKeepsItsTimeout` and `TestRangeStreamMovedAfterItsCountKeepsItsTimeout` now subtracts the
[elapsed time](relay.md#deadlines), as a real one does. Both still require exactly 7 s. `TestOnlyProxyWithBacklogReachesLeaderWithoutBarrier` is
deleted with the function that it tested.

## Floods and large revisions on a proxy

The expected failure `TestScansOfOneClientLeaveCallSlotsForOthers` showed that one client can hold all slots of a proxy, which is still so and now harmless.
`TestExpensiveWriteOvertakesTheFloodOfAnotherClientOfItsProxy` replaces it, and checks the order on the member. `TestOmittedRevisionIsReadOnceForAllWatchers` now fails where it skipped.

## The rewind oracle

The five earlier seeds of `TestOpenViolations` are in `TestFormerlyWrongPlans`, and it has five new ones. `TestOracleDetectsEditedPlans` covers the first two rows.

| Change | Direction | Reason, and a seed that shows it |
|---|---|---|
| An unbound claim is required like other data. Only a directly deleted one of a replica may be omitted | Stricter | It counted as lost storage. The exception held no data (racing 1236) |
| Each conflict needs an obstacle of its own object, or a refused Namespace, CRD, owner of those, terminating ancestor or replica's claim. That now also holds beside choices | Stricter | One obstacle anywhere justified all. It still applies only once the controllers are idle |
| The refusal of a prune needs a dependent that must survive: older, changed, not rebuilt, or with a third-party finalizer | Stricter | Any dependent justified it |
| A choice about a live object must offer its update. As for deleted objects, a revision between two offered ones counts | Stricter | `--exclude` was always accepted (concurrent-incident 22000490) |
| A live object's update is not required if `--include` names another object for its key | Relaxed | No plan could satisfy both (incident 9001944) |
| A reference that was dropped and added again counts as a root of the cascade | Corrected | It took a replacement for an original (racing 8027372) |
| A twin may also have a controller remove a reference to a deleted owner, in place of a user | Relaxed | The bytes are identical, and must still be (concurrent-incident 21016198) |
| An included object may be created, whatever its cause | Relaxed | A twin repeats the answers of the other intent (concurrent-incident 22006228) |
| A restore into a cascade may write the earlier, ownerless value without the later owner | Relaxed | Rule 2 selects that value (racing 21015145). [Narrowed](rewind-check.md) to a plan that writes it |
| A terminating claim of an added replica may be kept, as a deleted one may be recreated | Relaxed | Rule 3 with `--cancel-deletion` (concurrent-incident 21045190) |
| A choice need not offer an absent object whose name a terminating one has | Relaxed | No answer could write it (concurrent-incident 22030851) |
| With `--keep-outcome`, a completed Job is no interrupted run | Relaxed | That flag says so (concurrent-incident 22044987) |
| The undo of an undelete reverts no revival if one command had deleted the object just after its parent | Corrected | The oracle had permitted that undelete, after `kubectl delete all` (incident 23036870) |
| A stale operator's adoption after the plan also excuses a deletion if an orphaning came in between. So does a later scale-down for the claim's volume | Relaxed | No plan foresees these (racing 5013595, 6087734, 8022048) |
| The late success of an earlier incarnation's Pod counts toward a Job's completion before its TTL | Relaxed | An earlier `--keep-outcome` had counted it (racing 6042137) |
| Only children that were removed before the plan must be listed | Corrected | It demanded one that was created afterwards (concurrent-incident 21008290) |

A later check, by someone who did not change the planner, made these changes:

| Change | Direction | Reason, and a seed that shows it |
|---|---|---|
| A scale-down no longer excuses the deletion of a restored volume | Stricter | It precedes the plan, and is visible. Racing 8022048 had passed only through that relaxation, and is open again |
| A Pod that exited with 0 without finishing counts toward an expired Job only if a flag has waived its result | Stricter | Racing 6042137 still passes: its earlier restore had `--keep-outcome`, so that relaxation is justified |
| An expired Job excuses only a conflict of its own key | Stricter | It excused every refusal of an ordinary undelete or cancellation |
| A Pod that a StatefulSet would scale down, with its claim, is a cause of a conflict | Relaxed | Its recreation loses that claim (reverted 7300) |
| With `--since`, an original that was deleted earlier is not required for its later replacement | Relaxed | Rule 1 (concurrent-filtered 42103691) |

The subtest "leased key beside objects" of `TestKeysDeletedInWithdrawnRevisionsAreRecreated` was an expected failure. It now requires the key and its lease.

## A removal that an attestation gives up

Simulation seed 30404 removed a member, which exited. All copies of that removal were then rolled back or attested as lost, so the cluster listed the
member again, recorded it as absent, and served. The checker expected it to run. But it was unreachable at the attestation, which states that it never
returns, so the checker now counts it as lost. Without an attestation, a lost removal still fails. `TestScenarioRemovalIsLostWithAttestedMembers` scripts it.

## Four reproductions of earlier bugs

These scripts are outside the repository, and stop in their setup because of a deliberate change that CHANGELOG.md lists. An independent model tester
adapted copies, which pass. No verdict of a script changed.

| Script | Change of the product | Adapted copy |
|---|---|---|
| `rescue-omits-applied-writes-on-full-disk`, `old-survivor-blocks-new-cluster` | [Fewer voters need an explicit choice](bugs/restore-with-kubeadm-flags.md) | Restores with `--voters` |
| `retired-copy-stays-on-lagging-proxy` | A proxy unlinks its files, so that a killed one leaves no value | Also scans the open and mapped files of the process. It still has to find the value before the purge |
| `migration/random-faults` | A cutover ends etcd's quorum, so that etcd confirms no renewal | Reads etcd's last revision with serializable reads. That must still equal the revision of the cutover |

## Stage counts within a step

`TestStagesAreReportedForEachMember` required equal counts of `admit` and `apply` within one step, and had 76 and 78 on two cores. The members' metrics are read while writes are in flight, so the test was wrong.
It now requires the same equality of the members' counts once no command is in flight, and that the step's counts do not exceed those.

## Two tests that had been weakened

`TestProgressFollowsReadsOnAnyServerWithoutFurtherRequests` had been reduced to one notification within a second, which a proxy's heartbeats supply by themselves.
It requires six, which heartbeats cannot supply, and two for each request. My first version had one for each request, and an independent check showed that a server which sends only one passed it.

`TestLaterAllocationsHaveHugePageAdviceWithoutResidentMemory` was skipped by the product's own predicate. It now reads the process's limits itself. Failing in CI
instead was considered, but a machine with a real limit would then fail although the product is right.

## Two tests that failed on a saturated host

`TestRollingReturnUnderLoad` failed in 1 of 30 runs: a watcher ended as compacted, with a window of 5 s. Its member is restarted three times within 3 s, and gRPC's backoffs of 1, 1.6 and
2.6 s each met it down, so the client stayed away for longer than the window. The product's answer was right. Waiting for the watcher after each restart made it worse (6 of about 50 runs), because a stopped learner's client then stayed away longer. The watchers' clients now reconnect every 50 ms.
It also built revctl at its first use, between a read and the backup that must contain that revision, which took 16 s in one run. The build now comes first.

`TestKubeadmInitAndJoin` required a status without errors, but asked as revctl does, which also lists a member's slowness. It now asks as kubeadm does.

`TestEveryMethodDuringAndAfterMigration` was denied a put once. Its client had connected just before the first step enabled authentication, and so never logged in. It now connects again after that step.

`TestOneCommandAttestsEveryOriginalDisk` failed once on two cores, because a member stayed verified. `simulateReboot` renamed its directory within milliseconds of the last write, and
the product compares that change time, from the kernel's coarse clock, with the write's. No reboot is that fast, so the helper now waits 100 ms.

The simulation's check that a member discards only damaged data was wrong in seed 77000206 at `989263b3`. The operator had started a member while the outcome
of its addition was unknown. The refusal then cleared `hasLostData`, and the member, which took its predecessor's id from an outdated peer, removed a directory that it had never
created. The check now exempts exactly the added members that have never opened a replica.

`TestRangeReadNeverShowsPartOfOneApplyStep` imitated a restore with a batch of puts, between which a proxy may now read. It makes the same checks on a real restore.

The short case of `TestScenarioOnlyLongSnapshotTransferIsRepeatedOnce` stalls for 0.5 s instead of 2, because a transfer is now [repeated from 1 s](catch-up-at-peak.md#the-snapshot) instead of 3.

`TestProxyDeploymentExamplesBecomeReadyWithDocumentedMetrics` failed once, when its member happened to get port 23810. The test replaced that address, which is the example's metrics port, in the proxy's endpoints too. It now sets the endpoints last.

Kubernetes' `RunTestOptionalWatchBookmarksWithCorrectResourceVersion` failed once, at a load average near 100 on a shared disk: 96 of its 100 creates fitted its own 3 s. It is unchanged.
