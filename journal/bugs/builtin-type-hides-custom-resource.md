# A built-in type hid a custom resource, so `--exclude` protected nothing

Found by an independent model tester (area: kubernetes).

## Symptom

With a CRD whose plural is `workloads`, `restore --prune --exclude workloads` reverted one of its objects and deleted
another. `changes quota` ignored a CRD with that singular.

## Cause

The table of built-in types is that of the newest Kubernetes, and a match in it ended the search. An excluded type was not
required to have objects.

## Fix

A CRD's full name now precedes a built-in short name, as in kubectl. It also precedes a built-in type that some API servers
lack, unless that type has a key. An excluded type without any key is an error.

## Cost

A short name costs two small reads of CRDs. A script that excludes a type without objects now fails.

## Test

`TestCustomResourcePrecedesShortNameAndAbsentBuiltinType` in internal/kube; `TestUnusableFiltersAreRefused` in
internal/revctl.

## What failed

Preferring a CRD to every built-in type without objects would turn `networkpolicies` into a network plugin's type, which
kubectl does not do. Hence the list `optionalResources`.
