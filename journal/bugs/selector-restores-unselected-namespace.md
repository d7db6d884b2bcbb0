# `restore ns/NAME -l` reverted a Namespace that the selector did not match

Found by an independent model tester (area: kubernetes), and reproduced by another (area: operator's tools).

## Symptom

The plan updated the Namespace.

## Cause

It keeps its step whatever its labels are, because its content may need it, and that step was evaluated like any other.

## Fix

An unselected Namespace or CRD is only recreated, never updated.

## Cost

None.

## Test

`TestSelectorLeavesUnselectedNamespace` in internal/revctl.
