# The rescue of a survivor without its log files succeeded silently

**Found by** an independent model tester (operator's tools).

**How it showed.** Two of three members were lost, and the third restarted without its `.wal` files. `snapshot save --without-quorum` exited with 0, and the restored cluster had none of the 20 keys that the survivor had served.

**Cause.** A member that has peers creates an empty log, because they can refill it. The rescue did not check for that.

**Fix.** The manifest has `has_lost_log` if the member is untrusted and its log's commit index is zero, which lasts across restarts until a leader has reached it. [A marker file](attest-hides-lost-log.md) later closed the gaps of that condition. `revctl` saves the file, which may be the best that exists, and then fails. The lost writes exist nowhere, and cannot be recovered.

**Cost.** An optional field in the manifest.

**Test.** `TestRescueOfSurvivorWithoutLogFailsAndKeepsFile` in `test/backup`.

**Rejected.** The log's *complete* flag is also cleared by every reboot, so most rescues would fail. Refusing to start would keep a member from being refilled by its peers.
