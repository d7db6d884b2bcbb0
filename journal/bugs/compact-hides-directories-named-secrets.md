# Compact hid every range in a directory named `secrets`

A lead, confirmed by an independent model tester of the clients.

## Cause

`SelectsSecrets` judged a range by its bounds, which cannot tell `/tenant/secrets/` from an application's `/app/secrets/`, or from the ConfigMaps of a namespace of that name.

## Fix

Only `/registry/secrets/` is judged by its bounds. Any other range is refused when it would return a Secret, as wide ranges already were. Under another storage
prefix, a count of Secrets below Compact is therefore answered, and a watch of them ends at its first such event, not at its creation.

## Test

`TestOnlyRangesWithinTheResourceSelectSecrets` in internal/kv.
