// Package upgrade tests the rolling upgrade from the last two releases and the return to them, under a verified load,
// and the refusal of an older release. Their programs, such as revstore-c534272, must be on PATH; .ci/install-tools
// builds them.
package upgrade
