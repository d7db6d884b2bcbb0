# A wiped member that listed only itself served an empty store

**Found by** two independent model testers (consensus, leads).

**How it showed.** The first member of a cluster that had grown as kubeadm grows one lost the disk with its data and its member file, and started while its peers could not reach it. It founded a new cluster, answered default reads with no keys, and acknowledged a put that the real cluster never had. A quick restart also skipped the 1.5 s in which a new cluster refuses clients.

**Cause.** Founding takes the consent of every listed member, and it listed nobody else. An empty disk and the original command line look exactly like a first start, and any timeout is shorter than some partition.

**Fix.** Unless its peer URLs are on loopback or its directory was restored or imported, such a member founds a cluster only by removing `found-new-cluster` from its data directory, which an operator creates once. The file is removed before the identity is written, so no crash leaves both. Meanwhile the member asks any peer that tries to connect, and rejoins if that lists it. The delay now also applies at every start of a cluster that is still empty.

**Cost.** `kubeadm init`, and any other first start of a single member with a routable peer URL, needs one `touch`. A flag would have been repeated at every start, and so after the loss too.

**Tests.** `TestSingleFounderConsumesFoundingFile`, `TestWaitingMemberJoinsContactThatListsIt` and `TestFoundingFileIsNeededOffLoopback`. The testers' scripts use loopback, where nothing changes, so their steps were repeated between two network namespaces.
