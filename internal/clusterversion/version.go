// Package clusterversion defines the cluster versions, and names the features that each one enables.
//
// A change to stored data, or to the effect of a log entry, needs a Feature of an unreleased version. The versions are
// specified in docs/formats/commands.md.
package clusterversion

// Version selects the commands, apply rules and formats that all members use. It never decreases.
type Version int32

// The cluster versions.
const (
	V1 Version = iota + 1
	V2
	V3
	V4
	V5
	V6

	// Max is the highest version that this build supports.
	Max = V6
	// Previous is the highest version of PreviousRelease, the oldest release beside which this build runs. No member
	// serves clients below it, although the data of every version opens.
	Previous        = V4
	PreviousRelease = "c534272"
)

// Feature is a command, an apply rule or a format. Its value is the first version that has it.
type Feature Version

// Has reports whether feature is in force at version v.
func (v Version) Has(feature Feature) bool { return v >= Version(feature) }
