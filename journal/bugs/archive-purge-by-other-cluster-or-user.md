# A purge of the archive was fulfilled by another cluster, or locked the archiver out

**Found by** an independent model tester, with real processes.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A cluster that was restored while a request was pending fulfilled it with a base that had the secret, and the purge exited with 0 | A request named no revision | From cluster version 6 it does, and stays pending until the cluster's last purge reaches that. At any version, the waiting command fails once the archive has another cluster, and a restore names a pending request | `TestRestoredClusterDoesNotFulfillPendingPurge` |
| After `sudo revctl purge --archive DIRECTORY`, the archiver exited at every start | root created `purges/` with mode 0700 | A request gets the owner of `manifests/` | `TestOnlyObjectForOwnerChangesOwner` |

**A fix that failed.** At first, everything that root wrote got the first other owner among the directory and its entries. A second model tester showed that one
foreign file then gave the whole archive to its owner, and that root without `CAP_CHOWN` could not archive.

**Rejected.** An archiver that refuses to run until the purge is repeated: the new cluster would have no backup. Refusing root: the shipped unit's directory is reached with sudo.

**Cost.** A gap between a request and its base takes one more base.
