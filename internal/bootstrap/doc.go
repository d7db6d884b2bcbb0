// Package bootstrap owns a member's data directory and establishes its durable identity: which cluster it belongs
// to, and under which member id.
//
// A new cluster is founded in two durable phases. Each listed member first stores a random nonce. It then polls the
// others, hashes all nonces into a tentative cluster id, and stores that id as final once every member reports the
// same one, or one reports it as final. A member computes tentative ids in sequence and never sees a peer's old
// nonce after its new one, so two members cannot finalize different ids, even if a third is wiped midway.
//
// A member without an identity whose peers already have a cluster adopts their cluster id, and the member id that
// their member list has for its peer URL. That covers both a new member and one that lost its disk.
//
// An Agent's ServeHTTP and SetMembershipSource are safe for concurrent use; its other methods belong to one
// goroutine. docs/formats/data-directory.md specifies the file and the wire format.
package bootstrap
