// Package upgrade replaces the members of a cluster of each release one at a time, under a verified load.
// The released servers must be on PATH as revstore-released and revstore-b848b8a; .ci/install-tools builds them.
package upgrade
