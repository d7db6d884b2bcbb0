// Package upgrade replaces the members of a cluster of the last release one at a time, under a verified load.
// That release's server must be on PATH as revstore-released; .ci/install-tools builds it.
package upgrade
