# revbench's partitions and slow links had no effect

**Found by** an independent model tester, whose control kept a lease that a partition had to end.

**How it showed.** With relayed peers, a partitioned member went on serving, and nothing reported that. `revbench faults`,
the recovery scenarios and the slow links then passed without their fault.

**Cause.** The relay finds the member that dialed a connection by the inode of its socket. `netlink.SocketGet` requests a
dump of all states, and takes the first result. Recent kernels list each bound, inactive socket of the machine in
such a dump, whatever its port. While any process had one, new connections belonged to no member, and were never blocked.

**Fix.** The relay looks up the exact socket, without a dump.

**Test.** `TestSocketIsFoundBesideInactiveBoundSocket` in `internal/bench/target`.
