# Reverts that omitted data, or wrote what Kubernetes or Helm refuses

**Found by** an independent model tester, with revctl, Helm 4.2 and a real control plane. Each row needs no fault.

| Trigger | Result | Cause | Now |
|---|---|---|---|
| `revert --helm-release` of an uninstall whose chart has a CRD as a template | Exit code 0, without the custom resources that were deleted with it | The release was applied to the content like a label selector, and Helm had not annotated that content | A recreated Namespace or CRD of a release gets its whole cascade |
| The same with a Namespace as a template | Exit code 0, without that Namespace and its content | The scope for cluster-scoped objects omits other Namespaces | Such a manifest selects the whole cluster |
| A named port or a mount is changed from a to b, then to c, and the first change is reverted | Both a and c: two ports named `http`, or two mounts | The number or path is the merge key, so the merge saw three elements | An element with the same label is the base version, so it is a conflict |
| The same with a volume's source or a probe's handler; a sidecar is added and the other container removed; `--keep spec.strategy.type` | A Deployment that the API server refuses | Each field had changed only once | More combinations are conflicts, unless the live version has them too |
| `--keep 'ports[http]'` of a port that was renamed | Ignored | Only the live name was compared | Either name keeps it |
| `--helm-release` with `--keep data`, `--keep metadata.labels` or `--exclude secrets` | The release stayed `superseded`, or the bad one stayed `deployed` | The flags also applied to the records | They do not, unless a record is excluded by name |
| `revert --helm-release` after a failed `helm upgrade --atomic` | The failed release was deployed again | The rollback was the last operation | Refused, with both commands. The records do not show whether a user ran the rollback |
| A release adds an object with `helm.sh/resource-policy: keep` | A Secret was deleted | The prune did not read the policy | Skipped, as by Helm |
| `revert deploy/web` after a bad image, when an autoscaler has scaled since | The replicas were reduced, and the image stayed | The scaling counted as the last change | It is passed over |
| `helm test` after the upgrade | A conflict whose remedy named no existing operation | The test writes to the record | A record with the same status is deleted |

**Tests.** `helm_test.go` and `TestLastChangeIsNoAutoscaling` in `internal/revctl`;
`TestRevertFollowsChangedMergeKeys`, `TestRevertRefusesInvalidCombinations`,
`TestRevertMergesFields` and `FuzzHelmRecord` in `internal/kube`.

**Not fixed.** The list of invalid combinations is not Kubernetes' validation, which is no library, and revctl must work without
an API server. The model missed all rows, because its releases have no Namespace or CRD, and its lists are keyed by name.
