# `migrate follow` exited after it had copied `auth enable`

**Found by** an independent tester who enabled authentication on etcd during a live migration.

**How it showed.** `follow` failed with "user name is empty" although it had `--user`. Later changes of keys and
permissions were not copied until it was restarted.

**Cause.** Its connection had logged in while authentication was disabled, and so had no token. A denied unary call is
repeated after a new login, but a step is a stream.

**Fix.** A step that is denied in that way has had no effect, and is sent once more.

**Test.** `TestFollowContinuesAfterEtcdEnablesAuthentication` in `test/access`.
