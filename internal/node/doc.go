// Package node runs one member: it validates the configuration, owns the listeners and the data directory, and
// connects the replica to the peer transport and the client API.
//
// Listeners and the directory lock last as long as the process. Everything that depends on the member's state forms
// an instance, which is closed and opened again in the same process when the replica has to discard that state.
package node
