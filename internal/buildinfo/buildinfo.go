// Package buildinfo identifies the build of the running program.
package buildinfo

import "runtime/debug"

// HeaderKey is the gRPC header of a Status response that holds the server's version.
const HeaderKey = "revstore-build"

// GetVersion returns the tag of the commit, or a pseudo-version that ends in its hash. It is "(devel)" for a build
// without version control.
func GetVersion() string {
	info, isAvailable := debug.ReadBuildInfo()
	if !isAvailable {
		return "(devel)"
	}
	return info.Main.Version
}
