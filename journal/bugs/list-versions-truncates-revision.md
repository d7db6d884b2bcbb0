# ListVersions returned a part of a revision without an error

**Found by** an independent model tester (clients), in 9 of 1,451 listings under random faults.

**How it showed.** A page ended inside a revision of 100 events, and the window or a purge then passed that revision. The listing ended after 40 events, without an error.

**Cause.** The [earlier fix](list-versions-omits-live-keys.md) failed only when the scan of the versions before the window met a live key of that revision. Deletions leave none, and `min_revision` and `deletions_only` omit that scan.

**Fix.** A page fails with the compacted error if its token is inside a revision whose events are gone.

**Test.** `TestListVersionsFailsIfWindowPassesPartlyListedRevision`.
