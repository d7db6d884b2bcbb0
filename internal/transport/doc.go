// Package transport delivers opaque messages between the members of a cluster.
//
// Delivery is best effort: a message can be lost, but the messages from one process to another arrive in order and at
// most once. Each member dials one connection to each peer, upgrades it from HTTP, and sends only on that one. The
// protocol is described in docs/formats/peer-protocol.md.
//
// All methods are safe for concurrent use. The Handler is called concurrently for different peers, and serially for
// one peer.
package transport
