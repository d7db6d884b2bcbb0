package auth

import (
	"bytes"
	"slices"
	"sync"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/internal/auth/accesspb"
)

// State is one version of the users and roles. It is safe for concurrent use.
type State struct {
	message *accesspb.State
	users   map[string]*user
}

type user struct {
	*accesspb.User
	isProxy bool
	// getPermissions merges the roles at its first call, so that a change costs nothing for idle users.
	getPermissions func() *Permissions
}

var (
	// Initial is the state of a cluster that has never had a user or a role.
	Initial = NewState(&accesspb.State{Revision: 1})
	// Withheld is the state of a proxy that the cluster does not trust. It denies everything.
	Withheld = NewState(&accesspb.State{IsEnabled: true})
)

// NewState takes ownership of message.
func NewState(message *accesspb.State) *State {
	s := &State{message: message, users: make(map[string]*user, len(message.Users))}
	for _, stored := range message.Users {
		s.users[string(stored.Name)] = &user{
			User: stored, isProxy: hasRole(stored, ProxyRole),
			getPermissions: sync.OnceValue(func() *Permissions { return s.mergeRoles(stored) }),
		}
	}
	return s
}

// GetMessage returns the stored form, which the caller must not modify.
func (s *State) GetMessage() *accesspb.State { return s.message }

// IsEnabled reports whether permissions are enforced.
func (s *State) IsEnabled() bool { return s.message.IsEnabled }

// NeedsIdentity reports whether a command must name its caller, because the next change can enable authentication.
func (s *State) NeedsIdentity() bool { return len(s.users) > 0 || s.IsEnabled() }

// GetSequence returns the number of changes.
func (s *State) GetSequence() uint64 { return s.message.Sequence }

// FindUser returns nil if there is no user with name. The caller must not modify the result.
func (s *State) FindUser(name string) *accesspb.User {
	if found := s.users[name]; found != nil {
		return found.User
	}
	return nil
}

// FindRole is FindUser for a role.
func (s *State) FindRole(name string) *accesspb.Role {
	if index, isFound := searchName(s.message.Roles, []byte(name)); isFound {
		return s.message.Roles[index]
	}
	return nil
}

// searchName is slices.BinarySearch for users or roles.
func searchName[Element interface{ GetName() []byte }](sorted []Element, name []byte) (index int, isFound bool) {
	return slices.BinarySearchFunc(sorted, name, func(element Element, name []byte) int {
		return bytes.Compare(element.GetName(), name)
	})
}

func hasRole(holder *accesspb.User, role string) bool {
	_, isFound := slices.BinarySearchFunc(holder.GetRoles(), []byte(role), bytes.Compare)
	return isFound
}

// HasRole reports whether the user with userName exists and has role.
func (s *State) HasRole(userName, role string) bool { return hasRole(s.FindUser(userName), role) }

// IsProxy reports whether caller may name other callers.
func (s *State) IsProxy(caller Identity) bool {
	found := s.users[caller.User]
	return found != nil && found.isProxy && found.isCurrent(caller)
}

// isCurrent is false if the token of caller predates the user, its password or the enabling of authentication.
func (u *user) isCurrent(caller Identity) bool {
	return caller.Revision == 0 || caller.Revision == u.KeySequence
}

// GetPermissions returns what caller may do. It fails if authentication is enabled and caller is not authenticated.
func (s *State) GetPermissions(caller Identity) (*Permissions, error) {
	if !s.IsEnabled() {
		return Unrestricted, nil
	}
	switch found := s.users[caller.User]; {
	case found != nil && found.isCurrent(caller):
		return found.getPermissions(), nil
	case s == Withheld:
		return nil, ErrUntrustedProxy
	case caller.User == "":
		return nil, rpctypes.ErrGRPCUserEmpty
	case caller.Revision != 0:
		return nil, rpctypes.ErrGRPCInvalidAuthToken
	default:
		return unknownUser, nil
	}
}

// EncodeForProxy returns what a proxy needs for its checks: no password hash, and nothing about the users while
// authentication is disabled, when every client can pose as a proxy.
func (s *State) EncodeForProxy() []byte {
	message := &accesspb.State{Sequence: s.message.Sequence, Revision: s.message.Revision}
	if s.IsEnabled() {
		message = proto.CloneOf(s.message)
	}
	for _, stored := range message.Users {
		stored.PasswordHash = nil
	}
	encoded, _ := proto.Marshal(message) // Only a message with a string field can fail.
	return encoded
}

// DecodeState decodes an accesspb.State.
func DecodeState(encoded []byte) (*State, error) {
	message := &accesspb.State{}
	if err := proto.Unmarshal(encoded, message); err != nil {
		return nil, err
	}
	return NewState(message), nil
}
