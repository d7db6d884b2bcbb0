package clusterversion

// The features of version 2.
const (
	// CommitNotices makes history and leases age from a notice of their commit, not from their proposal.
	CommitNotices = Feature(V2)
	// PutLimit rejects the puts that exceed a replicated limit.
	PutLimit = Feature(V2)
	// HiddenCompaction lets the policy hide the revisions below the last Compact.
	HiddenCompaction = Feature(V2)
	// PredecessorDiscard frees the values before the oldest revision at a NOSPACE alarm. HistoryErasure replaces it.
	PredecessorDiscard = Feature(V2)
)

// The features of version 3.
const (
	// ExportFence makes the alarm of an export reject clients' writes.
	ExportFence = Feature(V3)
	// HistoryErasure erases deleted values that have left the window.
	HistoryErasure = Feature(V3)
	// LeaseGrantRevision records the revision at which each lease was granted.
	LeaseGrantRevision = Feature(V3)
	// LeaseRestore lets a restore change the lease of a key, and detects a lease id that was granted again.
	LeaseRestore = Feature(V3)
	// UndeleteGuard makes a recreated key fail the guard of an undelete.
	UndeleteGuard = Feature(V3)
	// MigrationFencing adds the fencing phase, the owner of an epoch and the cutover revision.
	MigrationFencing = Feature(V3)
	// MigrationRetention makes a migration follow etcd's compaction, reject purges and keep an empty load's base revision.
	MigrationRetention = Feature(V3)
	// RevisionOffset records the largest excess of the revision over the clock.
	RevisionOffset = Feature(V3)
	// ClusterStartTime replicates the time at which the cluster started.
	ClusterStartTime = Feature(V3)
)

// The features of version 4.
const (
	// RangeGuard makes apply check the range guards of a restore.
	RangeGuard = Feature(V4)
	// CompactRevisionEvents makes a migration's load keep the events at etcd's compact revision.
	CompactRevisionEvents = Feature(V4)
)

// The features of version 5.
const (
	// Probes is the peer message that measures round trips. It needs only the receiver's support, not the cluster's.
	Probes = Feature(V5)
	// ProtobufState encodes the state machine's state as a protobuf message.
	ProtobufState = Feature(V5)
	// IndexLifetimes stores in the index file the revision at which each key became live.
	IndexLifetimes = Feature(V5)
	// CommandHeader lets a command carry the identity of its caller.
	CommandHeader = Feature(V5)
	// ReadNotices adds a kind of gossip, which an earlier release would log as a malformed report.
	ReadNotices = Feature(V5)
	// AccessControl adds users, roles and the checks of their permissions.
	AccessControl = Feature(V5)
	// StrictFields makes an unknown field of a command stop the member.
	StrictFields = Feature(V5)
	// StopRecord verifies a log on Btrfs after a clean stop. An earlier release would run without removing the record.
	StopRecord = Feature(V5)
	// PartialAppends lets the leader send a follower an entry without that follower's own records.
	PartialAppends = Feature(V5)
	// JumpAfterLoss skips the revisions of the committed entries that a new epoch of terms may lack.
	JumpAfterLoss = Feature(V5)
	// CutoverRevocation makes the completion of a migration revoke the leases that were overdue in etcd.
	CutoverRevocation = Feature(V5)
	// ExportSuspendsLeases makes an export fence reject renewals and suspend expiry, and its removal restart all leases.
	ExportSuspendsLeases = Feature(V5)
)

// The features of version 6.
const (
	// SideFiles lets a member acknowledge entries that only a side file of its log has synced. An earlier release would not read it.
	SideFiles = Feature(V6)
	// RestorePermissions checks the permissions for each step of a restore: a value that is a delta, and a lease.
	RestorePermissions = Feature(V6)
	// RestoreLeaseList names, in the command of a restore, the lease to which its plan attaches each key.
	RestoreLeaseList = Feature(V6)
	// PutOnlyBlocks lets an archiver mark the blocks of a table that have no deletion.
	PutOnlyBlocks = Feature(V6)
	// PurgeRequestRevision records the purged revision in a request to purge an archive.
	PurgeRequestRevision = Feature(V6)
	// StateDeltas lets an archiver store the state of a point as a delta against an earlier one.
	StateDeltas = Feature(V6)
	// JumpNotice makes the jump after a loss keep the revisions up to that of the commit notice with which its entry starts.
	JumpNotice = Feature(V6)
	// IndexLeases stores the leases of keys in the index file, so that a start does not read their records.
	IndexLeases = Feature(V6)
	// FileSummaries ends a log file of incompressible values with its records without their values.
	FileSummaries = Feature(V6)
	// SharedRecords lets followers send their records to each other, which the leader then omits.
	SharedRecords = Feature(V6)
	// EntryReferences lets a follower that is far behind pull the entries that the leader names from several members.
	EntryReferences = Feature(V6)
)
