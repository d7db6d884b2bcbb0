# A key that etcd recreated in one revision was missed by `min_create_revision`

**Found by** an independent model tester (migration) by reading, and reproduced by another (operator's tools).

**How it showed.** etcd accepts a transaction that deletes from a key onward and puts that key. After the copy had passed such a revision, a range with `min_create_revision` omitted the key, although the comparison found all keys equal.

**Cause.** Two events of a key in one revision force a load from a snapshot. The load deletes a recreated key in the revision before its creation, which the copy already had, so it deleted nothing, and the index kept the first creation as its bound.

**Fix.** The deletion takes the next free revision. If the key has no later version, there is none, and the command fails and asks for another put of that key.

**Cost.** In that case `follow` stops until the operator acts. Clients are not affected.

**Tests.** `TestKeyThatEtcdRecreatesInOneRevisionKeepsItsCreation` in test/migration.

**What failed.** The first test compacted etcd after that put, and so hid that a load omits the last revision, and failed again. The load is now repeated with that revision.

**Rejected.** Deleting just before the newest version: a load that is interrupted between the creation and that revision would no longer recognize the key as recreated. Advancing the bound in the index: that changes how the engine counts live keys, for a transaction that kube-apiserver never sends.
