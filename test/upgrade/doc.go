// Package upgrade tests the rolling upgrade from the previous release and the return to it, under a verified load, and
// the refusal of an older release. revstore-c534272, revctl-c534272 and revstore-b848b8a must be on PATH;
// .ci/install-tools builds them.
package upgrade
