package model

import "time"

// Planner is the system under test. It sees only what the store records. history is in ascending order of revision,
// and within one run each call's history extends that of the previous call.
type Planner func(history []Version, request Request, now time.Time) (Plan, error)

// Version is one write. Revisions are consecutive from FirstRevision, and each writes one key under "/registry/".
type Version struct {
	Key string
	// Value is encoded as by kube-apiserver, and nil for a deletion.
	Value    []byte
	Revision int64
	// CreateRevision is zero for a deletion.
	CreateRevision int64
	// RestoredFrom is the SourceRevision of the Plan that wrote the version, or zero.
	RestoredFrom int64
	Time         time.Time
}

// Request is a revctl restore or undelete command. At most one of Key, Prefix and Namespace is set, and none in an undo.
type Request struct {
	IsUndelete bool
	// Key names one object. A Namespace or CRD includes its content.
	Key string
	// Prefix selects one type in one namespace, such as "/registry/secrets/shop/".
	Prefix string
	// Namespace selects a Namespace and its content, like -n alone.
	Namespace string
	// Revision is the revision to restore. An undelete ignores the deletions up to it, like --since.
	Revision int64
	Prune    bool
	// CancelsDeletion is --cancel-deletion of an undelete, and OverwritesRecreated --overwrite-recreated of a restore.
	CancelsDeletion, OverwritesRecreated bool
	// FirstWritten and LastWritten are the range of --written-in in an undo, whose Revision is FirstWritten-1.
	FirstWritten, LastWritten int64
	// LastReverted makes the command a revert of the revisions after Revision and up to it.
	LastReverted int64
	// KeptFields are the arguments of --keep, and HelmRelease that of --helm-release in MainNamespace.
	KeptFields  []string
	HelmRelease string
	// SkipsConflicts is --skip-conflicts. Selector is the argument of -l, and has one term.
	SkipsConflicts bool
	Selector       string

	// The remaining fields answer choices. An excluded key that ends with a slash is a prefix.
	Includes                []Candidate
	ExcludedKeys            []string
	RepeatWork, KeepOutcome bool
}

// Candidate is an argument of --include: the value that Key had at Revision.
type Candidate struct {
	Key      string
	Revision int64
}

// Plan is a Planner's result. Writes are ignored if it has Choices or Conflicts.
type Plan struct {
	SourceRevision int64
	// Writes are in the order of execution, and include adoptions and updates of volumes.
	Writes []Write
	// Suspensions stop the deletion of a Namespace or CRD. If there are any, the request is then planned again.
	Suspensions []Write
	Choices     []Choice
	Conflicts   []Conflict
	// SkippedConflicts replace Conflicts if --skip-conflicts lets the plan write.
	SkippedConflicts []Conflict
	// OmittedKeys are the deleted objects that the plan lists but does not recreate.
	OmittedKeys []string
}

// Write puts Value, or deletes Key if Value is nil.
type Write struct {
	Key   string
	Value []byte
}

// Choice is an open question about Key. RepeatWork or KeepOutcome answers it if IsAboutWork. Otherwise the answer is
// to include Key at one of Revisions, or to exclude it.
type Choice struct {
	Key         string
	IsAboutWork bool
	Revisions   []int64
	Reason      string
}

// Conflict is a refusal to write Key.
type Conflict struct {
	Key, Reason string
}
