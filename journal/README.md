# Journal

Each entry records a design decision: the problem, the options with their measurements, and the failures. An entry describes the code of its time; [the documentation](../README.md#documentation) describes the current product.

[bugs](bugs) has one file for each bug: who found it, how it showed, its cause, its fix and its test.

## Results and checks

- [scorecard](scorecard.md): Every target with its measured result.
- [leads](leads.md): Suspected bugs that nobody has reproduced.
- [cost-of-fixes](cost-of-fixes.md): The storm before and after the fixes in [bugs](bugs).
- [removed-speed-changes](removed-speed-changes.md): Which measured changes are no longer in the code.
- [first-release-one-host](first-release-one-host.md), [first-release-across-machines](first-release-across-machines.md): The earlier figures, with the baseline, etcd and the hour-long runs.
- [baseline](baseline.md): The commit that later measurements are compared with.
- [real-machines](real-machines.md): The promises under power loss and partitions on separate machines.
- [local-promise-check](local-promise-check.md): The promises under mutual TLS, damage, purges and migration, and a partial restore through a proxy.
- [rewind-oracle](rewind-oracle.md): A model of the controllers that judges rewind plans.
- [simulation](simulation.md): The deterministic simulation, and the bugs that it found.
- [load-generator](load-generator.md): Offering and verifying load at a low cost.
- [review](review.md): Defects that independent reviews found.
- [changed-tests](changed-tests.md): Whether the tests that were changed after they failed are as strict as before.
- [proxy-review](proxy-review.md): Four levels of tests for the proxy, and their findings.
- [data-path-review](data-path-review.md): An independent review of the new data path.
- [recovery-and-archive-check](recovery-and-archive-check.md): An independent test of recovery and the archive.
- [archive-reads-and-operations-check](archive-reads-and-operations-check.md): An independent test of reads from the archive, and of fleet operations.
- [access-check](access-check.md): An independent check of permissions and history reads.
- [incarnation-and-relay-check](incarnation-and-relay-check.md): An independent test of incarnations, withdrawn revisions and the relay.
- [release-check](release-check.md): An independent check of every promise under faults, wrong clocks and overload.
- [upgrade-check](upgrade-check.md): An independent check of the upgrade from c534272, of earlier formats, and of deadlines and tokens.
- [rewind-check](rewind-check.md): An independent check of the rewind planner, its oracle and the expected failures.
- [archive-loader-and-proxy-check](archive-loader-and-proxy-check.md): An independent check of restores from the archive, and of shared pages and turns on a proxy.
- [directed-check](directed-check.md): Independent tests of every part, and of the fixes for cluster version 6.
- [speed-changes-check](speed-changes-check.md): An independent check of dissemination, side files, pulled entries and busy proxies under faults.
- [fixed-amounts](fixed-amounts.md): Every fixed amount of work for each sync or round trip, and every timeout on growing work.
- [soak](soak.md): Memory, disk and latency over two hours with faults.
- [fuzzing](fuzzing.md): What a run of every fuzzer found.

## Replication and membership

- [held-cluster-version](held-cluster-version.md): A reversible upgrade, protobuf state and the command header.
- [write-path](write-path.md): The roofline of a write, and each tuning step.
- [where-the-time-goes](where-the-time-goes.md): Each stage of a delivery on one host, beside its limit.
- [replication-cost](replication-cost.md): CPU time from a proposal to its commit.
- [latency-across-machines](latency-across-machines.md): Where delivery latency arises between machines.
- [garbage-collection](garbage-collection.md): Mark phases and needless compression in the tail across machines.
- [leader-placement](leader-placement.md): Moving leadership and proxies off a slow machine.
- [write-ahead-log](write-ahead-log.md): The cost of a sync, and telling a restart from a rollback.
- [peer-transport](peer-transport.md): The connections between members.
- [proposals](proposals.md): Holding a write through an election without applying it twice.
- [failure-detector](failure-detector.md): Replacing a lost leader quickly, without needless elections.
- [rejoin-protocol](rejoin-protocol.md): Returning with an empty, old or damaged disk.
- [incarnations](incarnations.md): Detecting a directory that its member has left, and what cannot be detected.
- [bootstrap](bootstrap.md): Founding a cluster, and the identity of a wiped member.
- [relay](relay.md): One relay for proxies, members and migrations; renewals as batches, and their seeded test.
- [forwarding](forwarding.md): Why a member that forwards calls can fail to catch up.
- [snapshot-transfer](snapshot-transfer.md): Resumable copying of a member's storage.
- [consensus-structure](consensus-structure.md): The packages of consensus, and their invariant checks.
- [cluster-version](cluster-version.md): Changing commands and formats in a rolling upgrade.
- [unattended-recovery](unattended-recovery.md): Recovery after a power loss without a ritual.
- [large-values](large-values.md): Large incompressible values.
- [pod-churn](pod-churn.md): The store under real API servers.
- [large-cluster-across-machines](large-cluster-across-machines.md): The large control plane across machines.
- [where-the-time-goes-across-machines](where-the-time-goes-across-machines.md): Each phase on up to 305 machines, beside its hardware limit.
- [large-cluster-at-the-limit](large-cluster-at-the-limit.md): The full rate on separate machines, its stages, its faults and its limits.
- [dissemination](dissemination.md): Followers send large records to each other.
- [catch-up-at-peak](catch-up-at-peak.md): Returning members under that load.
- [slow-syncs](slow-syncs.md): Overlapping and staggering syncs.
- [large-write-cost](large-write-cost.md): The processor time of a large write.
- [proposal-intake](proposal-intake.md): Many small writes.
- [cache-misses](cache-misses.md): Huge pages and prefetches on the path of a write.
- [huge-pages-test](huge-pages-test.md): An independent test of those changes.
- [shedding-clients](shedding-clients.md): Moving clients off a slow member.
- [shedding-check](shedding-check.md): What an independent tester tried on shedding.
- [slow-members](slow-members.md): Judging slow members.
- [equally-slow-members](equally-slow-members.md): Keeping the leader when every member is as slow.
- [write-path-check](write-path-check.md): An independent check of the write path under faults.

## State machine

- [command-encoding](command-encoding.md): Decoding commands, and the cost of ranges and restores.
- [apply-step](apply-step.md): Shortening the serial apply step.
- [apply-pipeline](apply-pipeline.md): Preparing entries before their commit, and updates without values.
- [leases](leases.md): Renewals and expiry through the log.
- [retention-boundary](retention-boundary.md): Moving the window identically on all members.
- [commit-notice](commit-notice.md): Ageing history and leases from the commit.
- [restore-revisions](restore-revisions.md): One revision for each restored key.
- [history-gaps](history-gaps.md): Times before an import or the restore of a backup.
- [lease-checkpoints](lease-checkpoints.md): Leases in checkpoints and restarts.

## Storage

- [storage-engine](storage-engine.md): Segment files against Pebble.
- [key-index](key-index.md): The in-memory index of keys and versions.
- [value-encoding](value-encoding.md): Deltas, dictionaries and codecs.
- [segment-expiry](segment-expiry.md): Removing old files without pausing writes.
- [past-counts](past-counts.md): The exact count in each page of a list.
- [lists-and-shapes](lists-and-shapes.md): Paged lists, large responses and extreme data.
- [page-pipeline](page-pipeline.md): Cheaper value loads, and sending a page while it is read.
- [background-io](background-io.md): The effect of background disk work on tail latency.
- [history-reads](history-reads.md): History reads behind unrelated history.
- [cold-reads](cold-reads.md): A store that exceeds the page cache.
- [raw-files](raw-files.md): Expiry of incompressible values.

## Watches and the network

- [watch-fan-out](watch-fan-out.md): Shared events and coalesced sends.
- [send-pacing](send-pacing.md): Pacing streams that merge few events.
- [watch-catch-up](watch-catch-up.md): Serving lagging watchers from storage.
- [watch-batches](watch-batches.md): Compressed blocks for many subscribers.
- [response-compression](response-compression.md): gzip only on congested links.
- [proxy](proxy.md): The delta stream and the proxy.
- [proxy-cost](proxy-cost.md): The cost of an event in a proxy, and history that it lacks.
- [busy-proxies](busy-proxies.md): A proxy at 100 MB/s of events.
- [flow-control](flow-control.md): The window of grpc-go, and why its pings are not delayed.
- [grpc-server](grpc-server.md): Replacing grpc-go's server.
- [cold-starts](cold-starts.md): RangeStream and a proxy's warm-up.
- [consistent-lists](consistent-lists.md): Progress notifications for consistent lists.
- [gateway-and-cache](gateway-and-cache.md): The JSON gateway and the Go cache on small and large inputs.
- [watch-path](watch-path.md): The watch path for a large control plane.

## Overload and limits

- [admission](admission.md): One controller in place of the separate throttles.
- [overload-tail](overload-tail.md): Late deliveries, a missed detection and an election in a long overload.
- [overload](overload.md): The earlier admission rules, and members that fall behind.
- [leader-under-overload](leader-under-overload.md): Lagging leaders and needless elections.
- [processor-limit](processor-limit.md): The limit on processors and the heap tuning, both since removed.
- [memory-budget](memory-budget.md): One memory budget, and slots for scans.
- [resource-limits](resource-limits.md): Random legal requests against members with few resources.
- [client-fairness](client-fairness.md): Keeping a flood from delaying or refusing other connections.
- [disk-reserve](disk-reserve.md): Recovering from a full disk.
- [file-descriptors](file-descriptors.md): Dividing descriptors between storage and connections.
- [refusals](refusals.md): Refusals, and what clients do with them.

## Kubernetes and operations

- [kubernetes-restore](kubernetes-restore.md): Why old bytes are often the wrong restore.
- [kubernetes-resources](kubernetes-resources.md): What each built-in resource allocates, counts, authorizes or runs.
- [rewind-sources](rewind-sources.md): Rewinding encrypted objects, from backups and by label.
- [backup-and-import](backup-and-import.md): Backups, rescue without a quorum, and importing from etcd.
- [live-migration](live-migration.md): Replacing a running etcd, and the export back to it.
- [access-control](access-control.md): Checks of client and peer certificates.
- [etcd-behaviour](etcd-behaviour.md): etcd's flags, gateway and monitoring, and hidden revisions.
- [archive](archive.md): The archive: a base, then events, and tables of both by key.
- [archive-restore](archive-restore.md): Where a restore from the archive spends its time, its parallel loader, and the undelete of a Namespace.
- [fleet-tools](fleet-tools.md): Releases, `revctl doctor` and `revctl kubeadm`.
- [kubectl-rewind](kubectl-rewind.md): Rewinding with namespaced RBAC, on a filtered view of the store.
- [kubectl-rewind-check](kubectl-rewind-check.md): What an independent tester tried on it.
- [cancel-deletion](cancel-deletion.md): Keeping objects whose deletion is stuck.
- [revert](revert.md): Reverting one change, or one Helm operation, by a merge of three versions.
- [on-call-check](on-call-check.md): Three incidents with only the manual, attempts on `revert`, and a review of the oracle.
- [rewind-planner](rewind-planner.md): Planning rewinds by rules on a graph of incarnations.
- [users-and-roles](users-and-roles.md): Users, roles, locks and elections.
