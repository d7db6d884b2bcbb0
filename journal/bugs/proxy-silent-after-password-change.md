# After a change of its password, a proxy's watchers got no event and no error

Found by an independent model tester of the clients.

## Cause

The proxy refused its clients only if its subscription was denied. Here the login before it failed, with another error, and the heartbeats kept the session open.
The password file was read once.

## Fix

A login that fails for good counts as a denial, so the proxy ends its streams, and clients move to their other endpoints. Each login reads the file again.

The first version did so unconditionally. The next tester found that a proxy with `--password-file <(command)` then never logged in, and that one whose file was removed
stopped at its next login. Only a regular file is read again, and the last password stays if that fails.

## Test

`TestProxyEndsItsWatchesUntilItHasItsNewPassword` in test/access, and `TestLoginKeepsPasswordThatCannotBeReadAgain` in internal/upstream.
