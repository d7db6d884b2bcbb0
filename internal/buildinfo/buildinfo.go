// Package buildinfo identifies the build of the running program.
package buildinfo

import "runtime/debug"

// GetVersion returns the tag of the commit, or a pseudo-version that ends in its hash. It is "(devel)" for a build
// without version control.
func GetVersion() string {
	info, isAvailable := debug.ReadBuildInfo()
	if !isAvailable {
		return "(devel)"
	}
	return info.Main.Version
}
