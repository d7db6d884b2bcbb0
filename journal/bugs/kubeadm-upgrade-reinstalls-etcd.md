# kubeadm upgrade put etcd back on its old directory

**Cause.** kubeadm writes the manifest from its ConfigMap, which no procedure edited, unless the installed tag is the higher version.

**Fix.** The shipped tag is 100.0.0, the guide edits the ConfigMap, and it makes the old directory unusable. With kubeadm 1.34, tag 1.0.0 was replaced, and 100.0.0 survived the stock and the shipped configuration. Patches were rejected, because every upgrade must name them.

**Test.** `TestKubeadmGeneratesNoManifestThatReplacesRevstore`.
