# A restored Node without a Pod CIDR was given that of another restored Node

**Found by** an independent model tester (Kubernetes).

**How it showed.** A restore of several Nodes exited with 0, and two of them had one Pod CIDR, in 6 of 6 rounds.

**Cause.** [The check for unassigned Nodes](restored-node-shares-pod-cidr.md) covered only live ones.

**Fix.** A plan that recreates both kinds has a conflict, which names the Node to restore later. Writing the unassigned Nodes last was rejected, because the allocator has concurrent workers.

**Test.** `TestNodeWithoutPodCIDRIsNotRecreatedBesideNodeWithOne` in `internal/kube`.
