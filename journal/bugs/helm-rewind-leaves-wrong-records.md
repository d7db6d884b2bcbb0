# `--helm-release` left records that did not describe the objects

Found by independent model testers (row RW5, four reproductions). Key rotation, `--history-max` and archive gaps were a reviewer's leads.

## Symptom

The revert of a failed upgrade undid the objects of its successful repetition. That of `--rollback-on-failure` left `pending-install`. After `--keep-history`, a record stayed superseded.
An old record in `pending-upgrade` made every restore fail.

## Cause

The operations were inferred from the assumption that Helm writes a transient status first and replaces it last, and nothing checked the result.

## Fix

`checkHelmRecords` computes the statuses after the plan. They must equal those that the store had at the restored revision, apart from pruned older records, and the newest must be neither transient nor superseded.
Otherwise nothing is written, and the error has the revisions that also undo the other operation.

The inference only proposes the revisions. It ignores a write that changes no status, begins an operation only at the newest record, and includes the superseding or pruning of the preceding record.
Helm derives a record's number from its predecessor, so that needs no timing.

## Measurement

150 random sequences of 12 commands of Helm 4.2 on Kubernetes 1.34, with failed, rolled back and killed ones, had 583 rewinds. 370 were applied, and each led to an earlier state from which Helm accepted an upgrade as a dry run.
A state with a failed record need not be one between two commands if the revision was random. The others were refused or empty, and wrote nothing. The handling of an archive's gap was not run.

## Cost

Each rewind of a release reads its records twice more. A record can no longer be excluded by name.

## Tests

`TestFindHelmOperations`, internal/revctl/helm_test.go, and `TestHelmSequences` in test/kubernetes.
