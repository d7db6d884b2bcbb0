# A restore with kubeadm's flags gave a cluster of one

**Cause.** kubeadm's first node lists only itself in `--initial-cluster`. With restored data it founded a cluster alone and served, while the others failed to join.

**Fix.** A restore or an import records the source's number of voters, after the log of a rescue. A member that lists fewer exits before it founds anything. `--voters` is the choice of a smaller cluster.

**Rejected.** Taking the members from the backup, because addresses may change. Letting the others join the first, which would acknowledge writes with one copy meanwhile.

**Tests.** `TestFewerVotersThanSourceNeedExplicitChoice`.
