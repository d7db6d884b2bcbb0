# A proxy or Go cache never connected if its login took over a second

Found by an independent model tester of the clients, with `--bcrypt-cost 15`.

## Cause

The login preceded the heartbeats, so the connection was silent during the hash, and closed after 1 s. Each connection also had its own token, so every failover began with a login.

## Fix

The heartbeats start first, without an identity, and all connections of a link share one token. A session still opens only after the login, so a wrong password is reported as before.

## Test

`TestSlowLoginOpensSessionAndServesTheNext` in internal/relay.
