# `kubectl rewind` refused its own Job and unserved versions, and `--keep` could be ignored

Found by independent model testers (row RW7, and a later find).

| Symptom | Cause | Fix |
|---|---|---|
| A repeated restore took the Job that it had created for another object | A Job is created from its manifest, but was compared with its stored value | Jobs are compared as manifests |
| An object in an API version that is not served got "could not find the requested resource" | The URL had the stored version | Discovery gives a served one for a deletion, and for a custom resource without a conversion webhook. Any other write is refused with its cause and the revctl command |
| A `--keep` that matched nothing was accepted if the plan only deleted | Only updates counted | Deletions count too |

## Wrong guess

Equal manifests did not suffice: 4 of 30 runs of the new test failed. A Job without labels gets those of its template only in its first update, so the comparison applies that default.

## Cost

The plugin makes a few discovery requests for each written resource outside the core group. It still cannot write a ResourceClaim on Kubernetes 1.34, or recognize an object that admission has changed.

## Tests

`RepeatedJob` and `UnservedVersion` of `TestKubectlRewind` in test/kubernetes, and `TestUnmatchedKeptFieldRefusesPrune` in internal/revctl.
