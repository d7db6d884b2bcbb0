# What each built-in resource allocates, counts, authorizes or runs

A restore bypasses the API server's allocators, update strategies and admission. Each harmful restore so far had one of four
causes, so each of the 70 stored resources of Kubernetes 1.37 was examined for them. The answers come from the API types,
from parts of the 1.37.2 source (allocators, the DaemonSet strategy, token validation, immutability checks) and from
general knowledge of the controllers. Only rows with a test name were observed under a control plane.
[kubernetes-restore.md](kubernetes-restore.md) has the alternatives. `TestEveryStoredResourceIsDefined` fails when
`k8s.io/api` gains a resource. The eight that the table lacked are marked *new*.

An immutable field cannot differ between two versions with one UID, so only fields that change in one direction need a check.

## Allocates

| Resource | What | Rule |
|---|---|---|
| Service | Cluster IPs, node ports | Refused if held or out of range, otherwise reserved. Released by an update or a prune (`TestAddressAllocators`) |
| IPAddress | One cluster IP | Written only as a Service's reservation |
| ServiceCIDR | A range; overlaps are legal | Written before Services. An added CIDR is not removed |
| Node | Pod CIDRs, a provider ID | Refused on an overlap (`testReassignedPodCIDR`) |
| Pod | An IP, host ports, a Node's capacity | Recreated as Pending and unbound (`testScheduledPod`) |
| ResourceClaim | Devices, in its status | Recreated without status (`testAllocatedDevice`) |
| PersistentVolumeClaim | A volume | Refused if another claim has it. This was a warning, but the Lost claim blocks a StatefulSet from getting a new one |
| PersistentVolume | A claim, a CSI volume | Refused if a newer volume has the handle |
| VolumeAttachment | Attaches a volume to a Node | Never restored |
| CustomResourceDefinition | A kind in its group | Refused if taken. Its old status says that the name was accepted |
| PriorityClass | The one global default | Refused if taken |
| StorageClass, IngressClass | A default, of which the newest wins | None: the old creation time is kept |
| Ingress | Hosts and paths, which the API lets several share | None |
| Endpoints, EndpointSlice | Nothing; they copy Pod IPs | Skipped if a controller writes them |
| Lease, LeaseCandidate | Leadership | Never restored |
| Namespace | Its name | A different UID is refused |

## Counts

| Resource | What | Rule |
|---|---|---|
| All | `metadata.generation` | Continues from the last version, also if the object is absent |
| DaemonSet | The template generation | Increases if the template differs (`testDaemonSetRollout`) |
| Deployment, ReplicaSet | The revision annotation | Keeps its last value |
| StatefulSet | Ordinals, which own claims | A scale-down that deletes claims is refused (`testScaledClaims`) |
| ControllerRevision | A revision, which its controller raises when it is current | Skipped if owned |
| ReplicationController, HorizontalPodAutoscaler | Replicas, recomputed from Pods and metrics | None |
| PodDisruptionBudget | Allowed disruptions, which evictions trust if the generation was observed | Recreated with a new generation |
| ResourceQuota | Usage, which its controller recomputes | None. A restore can exceed a quota |
| ResourceSlice | A pool generation | Never restored |
| CSINode, CSIStorageCapacity | Attachment limits, free capacity | Never restored |
| StorageVersion (*new*) | The encodings of the running API servers | Never restored |
| Event | Occurrences | Never restored |

## Authorizes

| Resource | What | Rule |
|---|---|---|
| ServiceAccount | Tokens that name its UID | New UID (`testRevokedTokens`) |
| Pod, Node, MutatingWebhookConfiguration, ValidatingWebhookConfiguration | Tokens that are bound to its UID | New UID |
| Secret | Legacy and bootstrap tokens; bound tokens | Token Secrets are skipped. The UID is kept |
| RoleBinding, ClusterRoleBinding | Access, by name | Restored, since that is the purpose. The plan names the subjects |
| Role, ClusterRole, NetworkPolicy, ClusterTrustBundle | Permissions, traffic, trust anchors | None: the effect equals the same write through the API |
| CertificateSigningRequest, PodCertificateRequest | A certificate, if it is approved or signed later | Never restored |
| MutatingAdmissionPolicy, MutatingAdmissionPolicyBinding, ValidatingAdmissionPolicy, ValidatingAdmissionPolicyBinding, LimitRange, FlowSchema, PriorityLevelConfiguration | Later requests | None |

## Runs

| Resource | What | Rule |
|---|---|---|
| Job, CronJob, Pod | Work, recorded in the status | Recreated with the last status (`testFinishedJob`). Ephemeral containers are neither restarted nor removed from a live Pod |
| Node, DeviceTaintRule | Evictions, by a NoExecute taint | Refused if the taint is not live, unless the Node is absent |
| Eviction, EvictionRequest, StorageVersionMigration, ResourcePoolStatusRequest (all *new*) | One operation | Never restored |
| Both webhook configurations, APIService | Calls to a Service, during other requests | Refused if that Service is absent and failures are not ignored |
| ConfigMap, Secret | Updates of mounted files, unless immutable | A change to an immutable one is refused |
| Workload, PodGroup, CompositePodGroup (all *new*) | Scheduling constraints; their devices are ResourceClaims | Skipped if a controller owns them |

## None of these

PodTemplate, RuntimeClass, CSIDriver, VolumeAttributesClass, DeviceClass, ResourceClaimTemplate.
