// Package migrate copies a running etcd into a new revstore cluster, and makes that cluster replace it.
//
// The package keeps no state of its own, so its process can be killed at any time. These rules keep the two stores from
// both accepting writes:
//
//   - revstore accepts none until a step completes the migration, and applies only the steps of its current epoch.
//   - That step is sent only while etcd has the epoch's fence as its only CORRUPT alarm, and revstore has etcd's last revision.
//   - That revision is read in PHASE_FENCING, in which the members acknowledge only what was copied, even without a fence.
//   - A fence is removed only after a later epoch has started.
//   - etcd's quorum is removed, which cannot be undone, only after the migration is completed.
package migrate
