// Package bootstrap owns a member's data directory and establishes its durable identity: which cluster it belongs
// to, and under which member id.
//
// A new cluster is founded in two durable phases. Each listed member first stores a random nonce. It then polls the
// others, hashes all nonces into a tentative cluster id, and stores that id as final once every member reports the
// same one, or one reports it as final. A member computes tentative ids in sequence and never sees a peer's old
// nonce after its new one, so two members cannot finalize different ids, even if a third is wiped midway.
//
// A member without an identity whose peers already have a cluster adopts their cluster id, and the member id that
// their member list has for its peer URL. That covers both a new member and one that lost its disk. The list can be
// stale, so the id is tentative, and follows newer lists, until a leader has confirmed it.
//
// While the cluster has a member that --initial-cluster omits, a file outside the data directory lists the members.
// With that file, a member that lost its disk waits for them and founds nothing.
//
// A member that lists only itself, and that other machines can reach, founds a cluster only after an operator has
// created a file in its data directory. A waiting member also joins the cluster of a peer that connects and lists it.
//
// An Agent's ServeHTTP, RecordContact and EncodeReport are safe for concurrent use. Its other methods belong to one
// goroutine, which calls EstablishIdentity, opens the replica, calls RecordStart, calls CheckIdentity periodically,
// closes the replica and calls RecordStop. docs/formats/data-directory.md specifies the files and the wire format.
package bootstrap
