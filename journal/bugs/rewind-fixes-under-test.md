# What testers found in the fixes of the rewinds

Found by an independent model tester on Kubernetes 1.34 and 1.37, and by the extended oracle.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A standby kube-controller-manager answered the barrier, and the paused leader then emptied the Namespace | The barrier orders the passes of one process | A change of the leader since the deletion began needs `--allow-unchecked` | `TestBarrierOfAnotherLeaderIsNoProof` |
| `--allow-unchecked`, given for another risk, also waived the proof. A lead | One flag covers both | It waives the proof only if an earlier command has suspended the deletion | `TestDefinitionWithConversionWebhookNeedsRestartedAPIServers` |
| `revert deploy/web` asked for a revision after `kubectl scale --replicas 0`. A regression | That write records no manager either | It asks only if an autoscaler targeted the object at that revision | `TestLastChangeIsNoAutoscaling` |
| An upgrade that began during the prompt left two deployed records | The records were checked only before it | Each write is guarded by the absence of the next record | `TestRevertIsRefusedIfUpgradeBeginsAfterPlan` |
| A pruned ServiceAccount took its excluded token Secret with it | It refers to the account by an annotation | A conflict | `TestPruneOfServiceAccountProtectsTokenSecret` |
| `kubectl rewind` dropped a field when it converted an unserved version. A regression | Versions without a webhook can have different schemas | It prefers the storage version, and its dry run validates the fields strictly | `TestKubectlRewind/UnservedVersion` |
| A StatefulSet adopted a recreated Pod, scaled it down and deleted a live claim | Only a written StatefulSet was checked, and only against live Pods | A conflict of the Pod, in the last pass | Racing seed 848 |
| With `--skip-conflicts`, a claim was recreated under an owner that was about to be collected | That check preceded the conflict of the owner's rescue | The last pass repeats it | Concurrent-filtered 5823 |

## Cost

After a restart of kube-controller-manager with leader election, a cancellation needs `--allow-unchecked`. Each pruned ServiceAccount lists the Secrets of its namespace.

## The oracle's runs

These preceded the fixes above. Each violation without a twin also occurs in the planner from before all fixes of row RW, and is in `TestOpenViolations`.

| Histories | First seed | Violations without a twin | With a twin |
|---|---|---|---|
| 200,000 sequential | 41,000,000 | 1 (41068682) | |
| 20,000 sequential, 20,000 incidents | 40,000,000 | 0 | |
| 30,000 racing | 42,000,000 | 2 (42009749, 42029382) | 660 |
| 20,000 concurrent incidents | 42,000,000 | 0 | 380 |
| 3,000 stuck, 3,000 ordinary | 42,000,000 | 0 | |

## Not fixed

- Reverted seed 7300 now has the conflict of the Pod, for which the oracle knows no cause.
- A restored history limit or time to live deletes Jobs that the plan does not list. The reference states that. A conflict would refuse the revert of an ordinary edit.
- `rewind-apiserver` does not check for a token Secret that the user cannot read.
- `TestOpenViolations` keeps racing 8022048 (a volume is restored just before a scale-down deletes it) and concurrent-filtered 2966 (a repetition writes again). Neither was attempted.
