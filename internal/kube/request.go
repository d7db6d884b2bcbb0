package kube

// Request describes a restore.
type Request struct {
	Selection Selection
	Filter    Filter
	// Undelete recreates deleted objects, and leaves live ones as they are.
	Undelete bool
	// Revision is the revision to restore. With Undelete, deletions before it are ignored, and zero means the whole
	// window or, for a Namespace or CRD, the moment at which its deletion began.
	Revision int64
	// LastReverted, if not zero, limits a restore to the changes that the revisions after Revision and up to it made.
	LastReverted int64
	// KeptFields retain their live values in the objects that a restore updates.
	KeptFields []FieldPattern
	// ObjectOnly omits the content of a Namespace or CRD, and what the garbage collector deleted with an object.
	ObjectOnly bool
	// Prune deletes the objects that did not exist at Revision.
	Prune bool
	// CopyUndecodable restores encrypted and undecodable values byte for byte, instead of refusing them.
	CopyUndecodable bool
	// CopyAll treats every value as a plain one, so that no rule applies.
	CopyAll bool
	// AllowUnchecked copies such a value even if a rule that protects other objects cannot be checked for it.
	AllowUnchecked bool
	// AllowUnreadable writes a value even if the API server may no longer have its encryption provider or key.
	AllowUnreadable bool
	// ReviveCredentials makes the tokens valid again that a deletion or change has revoked.
	ReviveCredentials bool
	// RepeatWork recreates a Job, CronJob or Pod with its old status, so that what it has done since is done again. It
	// also restores the status of a live custom resource whose CRD has no status subresource. Where the history cannot
	// show whether a deletion interrupted some work, it repeats that work, and KeepOutcome does not.
	RepeatWork, KeepOutcome bool
	// Includes holds, by key, the revision whose object and value the key gets, whatever the rules select.
	Includes map[string]int64
	// OverwriteRecreated gives the live object that holds the name of an absent one the content of that one.
	OverwriteRecreated bool
	// CancelDeletion makes an undelete also keep the objects that are still terminating.
	CancelDeletion bool
	// SkipConflicts leaves a name to the live object that holds it.
	SkipConflicts bool
	// ThroughAPI plans writes that are sent to the API server, which encrypts them, and which gives each created object
	// another UID and no status. Step.NewUID stands for that UID. The history may omit volumes and owners.
	ThroughAPI bool
}

// OmitsDependents ignores ObjectOnly in an undo, whose OnlyKeys already omits all dependents that a recreated owner
// does not need.
func (r *Request) OmitsDependents() bool { return r.ObjectOnly && r.Filter.OnlyKeys == nil }

// Action is what a Step does.
type Action string

// The actions, of which the first three write.
const (
	ActionCreate Action = "create"
	ActionUpdate Action = "update"
	ActionDelete Action = "delete"
	// ActionUnchanged marks a key that is already in the requested state.
	ActionUnchanged Action = "unchanged"
	// ActionSkip marks a key that a restore leaves out by design.
	ActionSkip Action = "skip"
	// ActionConflict marks a key that should be restored, but cannot be restored safely.
	ActionConflict Action = "conflict"
	// ActionChoice marks a key for which the history permits several results. A plan that has one cannot be applied.
	ActionChoice Action = "choice"
)

// IsWrite reports whether the action changes its key.
func (a Action) IsWrite() bool { return a == ActionCreate || a == ActionUpdate || a == ActionDelete }
