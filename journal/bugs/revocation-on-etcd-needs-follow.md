# During a migration, a revocation on etcd had no effect without `follow`

The manual listed it (K17).

**Symptom.** Members check their clients against a copy of etcd's users, and forward as root. Only a running `migrate follow` updated that copy, after a snapshot.

| Option | Why not |
|---|---|
| Refuse everybody but the user root while the revisions differ | Each change of any user would stop kube-apiserver for the time of a snapshot |
| Let `follow` copy roles through etcd's Auth calls | It does not help while `follow` is stopped |
| Let the leader propose such a copy | It would race with the steps of `follow` |

**Fix.** While the copy has authentication enabled, each member asks etcd for its auth revision once a second. If that is higher, it reads the users and roles
through the Auth calls, and removes from its copy what they lack. Nothing is replicated, so no cluster version is needed.

**Wrong guess.** The first fix took etcd's roles as they were, with the passwords of the copy. An independent tester deleted a user and created a root user of that
name, whose role the old password then had. A poll now only removes, and what it has removed returns only with a new copy.

**Test.** `TestRevocationOnEtcdAppliesToStoreWithoutFollow` in test/access, which was the expected failure.

**Cost and what remains.** One call to etcd for each member and second. A revocation is about a second late. No call of etcd returns a hash, so an old password
works until `follow` has copied the new one (`TestPasswordChangeOnEtcdAppliesToStoreWithoutFollow`).
