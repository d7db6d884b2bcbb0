# A proxy refused every new token if its member's clock was behind

Found by an independent model tester (area: [release check](../release-check.md)). It was never released.

## Symptom

With the proxy's clock an hour ahead, or its member's an hour behind, `etcdctl --user` through the proxy logged in again
until its deadline. It worked with equal clocks, and with the proxy's clock behind.

## Cause

A server dates the last use of an unknown token by its issue time. The member issues the token and the proxy checks it,
so a difference above `--auth-token-ttl` expired each token before its first use.

## Fix

A proxy counts a login that it relays as a use of that token. Two servers with such clocks still refuse each other's
tokens, which is a documented limit. Ignoring the issue time was rejected: a restart would then revive every expired token.

## Test

`TestProxyAcceptsRelayedTokenOfMemberWithSlowClock` in internal/api.
