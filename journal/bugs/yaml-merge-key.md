# `get` printed unparsable YAML for the key `<<`

Found by an independent model tester (area: kubernetes), and reproduced by another (area: operator's tools).

## Symptom

A parser took the key for a merge, and refused its value.

## Cause

kubectl's conversion from JSON does not quote it.

## Fix

The second pass, which quotes control characters, quotes it too.

## Cost

None.

## Test

`TestYAMLQuotesMergeKey` in internal/revctl.
