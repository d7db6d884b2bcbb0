# The garbage collector regarded an undeleted owner as absent

Found by an independent model tester (area: kubernetes).

## Symptom

A Secret was created with two owners, of which one had been undeleted earlier. When the other was deleted, the garbage
collector deleted the Secret.

## Cause

The collector caches the UID of an owner that is deleted while it has dependents, until 500 others displace it or the
controller manager restarts. A recreated object had that UID.

## Fix

An object that a dependent outlived is recreated with a new last group in its UID, as a ServiceAccount already was. The
evidence is the deleted dependents, the live ones, and the state before the first deletion, which shows a dependent that only
lost its reference. An orphan or foreground deletion leaves no such dependent, so the UID stays and orphans are adopted
again. A Job's selector and labels get the new UID too.

## Cost

Deployments, StatefulSets, Jobs, Services with a selector and most custom resources no longer keep their whole UID. Their
values are sent instead of being copied by the server, so a large plan needs `--in-batches` sooner. Claims
[followed later](undeleted-claim-counts-as-absent.md). `--revive-credentials` now keeps only the UIDs that tokens name, and
the plan then says to restart the
controller manager.

A command holds 8 MiB, which a few thousand Deployments fill. From cluster version 3, the proposer therefore encodes the value of
an absent key as a delta against its version at the source revision (`TestRestoreSendsValueOfAbsentKeyAsDeltaFromClusterVersion3`
in internal/mvcc). The limit of 32 MiB of sent values remains.

## Test

`TestOwnerGetsNewUIDOnlyIfDependentOutlivedIt` and `TestJobSelectorFollowsNewUID` in internal/kube; `testUndeletedOwner` in
test/kubernetes.

## What failed

No way to keep the UID was found: nothing in the store reaches that cache. A new UID for every object would be simpler, but
would break the promise for ConfigMaps and Namespaces without any gain.
