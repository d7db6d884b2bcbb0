// Package auth defines the identity of the client that sent a request.
package auth

// Identity is an authenticated client. The zero value stands for an anonymous one, or for a member itself.
type Identity struct {
	User string
	// Revision is the revision of the users and roles at which the client was authenticated.
	Revision uint64
}
