# A repeated `kubectl rewind` did not write the remainder

Found by an independent model tester (area: kubectl rewind).

## Symptom

After a webhook's refusal or a SIGKILL, the advised repetition reported the objects of the first run as strangers. Data stayed
without its owner references, and a dependent whose owner had been created was skipped by every later command.

## Cause

The planner recognizes its own recreations by the prefix of the UID, and the API server assigns a random one.

## Fix

Through the API, a live object with the content of the absent one takes that one's part, as with `--overwrite-recreated`, and
is never written for it. If it is data in its first version, it gets its owner references.

## Cost

A Job, and an object that admission has changed, are not recognized, and stay conflicts.

## Test

`TestKubectlRewind/Interruption` in test/kubernetes.

## What failed

Rejected unbuilt: an annotation with the old UID, which a Deployment copies to its ReplicaSets, and a local file of the
assigned UIDs, which the next CI job lacks.
