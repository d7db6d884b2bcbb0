# A restore gave an owner the Secrets of a later owner

**Found by** an independent model tester (rewinds).

**How it showed.** A Database owned a Certificate, which later got a Secret. After their deletion, a second installation reused the names. A restore of the first to a revision between its Certificate and its Secret wrote the second's password. With three Certificates of one name, the second one's Secret was omitted.

**Cause.** A plan has one step for each key. The skipped step of the Certificate had the UIDs and owners of two objects, and its key was not searched for further ones.

**Fix.** `splitByOwner` indexes the two objects separately if their owners differ, and `indexReplacedObjects` also reads the keys of skipped objects that are not data.

**Regressions.** The next tester found three, which are fixed and have tests in `reused_name_test.go` and `detached_test.go`:

- The temporary steps hid a terminating claim from the check for deletions in progress.
- With three dependents of one name, the last one's Secret was omitted.
- Each skipped key with two deletions took a request. Only one with three or more now does.

A third tester found that the search of a skipped key overwrote its step, which revived a revoked Secret of another owner in two ways. It now works on a temporary step.

**Cost.** One serial request for each skipped key with three deletions: 40 s instead of 5 s for 300 of them on a link of 50 ms.

**Tests.** `TestRestoreOmitsDataOfSecondInstallationIfDependentExistedAtRevision` and `TestRestoreCoversSecretOfSecondAmongThreeDependentsWithOneName`.
