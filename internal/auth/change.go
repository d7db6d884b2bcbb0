package auth

import (
	"bytes"
	"crypto/sha256"
	"slices"

	"go.etcd.io/etcd/api/v3/authpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/internal/auth/accesspb"
	"github.com/voskar-cloud/revstore/internal/kv"
)

// maxStateBytes bounds the encoded state, which each checkpoint holds and each change sends to every proxy.
const maxStateBytes = 4 << 20

var errTooLarge = status.Errorf(codes.FailedPrecondition,
	"revstore: the users and roles would exceed their limit of %d MiB; delete unused ones", maxStateBytes>>20)

// editor builds the next state. It shares unchanged users and roles with the previous one.
type editor struct {
	*accesspb.State
	change *accesspb.Change
	// isUnchanged is set by a change that is valid and has no effect.
	isUnchanged bool
}

var editActions = map[accesspb.Change_Action]func(*editor) error{
	accesspb.Change_ENABLE:            (*editor).enableAuthentication,
	accesspb.Change_DISABLE:           (*editor).disableAuthentication,
	accesspb.Change_ADD_USER:          (*editor).addUser,
	accesspb.Change_DELETE_USER:       (*editor).deleteUser,
	accesspb.Change_CHANGE_PASSWORD:   (*editor).changePassword,
	accesspb.Change_GRANT_ROLE:        (*editor).grantRole,
	accesspb.Change_REVOKE_ROLE:       (*editor).revokeRole,
	accesspb.Change_ADD_ROLE:          (*editor).addRole,
	accesspb.Change_DELETE_ROLE:       (*editor).deleteRole,
	accesspb.Change_GRANT_PERMISSION:  (*editor).grantPermission,
	accesspb.Change_REVOKE_PERMISSION: (*editor).revokePermission,
}

// ApplyChange returns the state after change, which is s if that has no effect. It fails with etcd's status errors.
func (s *State) ApplyChange(change *accesspb.Change) (*State, error) {
	edit := editActions[change.Action]
	if edit == nil {
		return nil, status.Errorf(codes.InvalidArgument, "revstore: change has unknown action %d", change.Action)
	}
	e := &editor{change: change, State: &accesspb.State{
		IsEnabled: s.message.IsEnabled, Sequence: s.message.Sequence + 1, Revision: s.message.Revision + 1,
		Users: slices.Clone(s.message.Users), Roles: slices.Clone(s.message.Roles),
	}}
	if err := edit(e); err != nil || e.isUnchanged {
		return s, err
	}
	if sizeBytes := proto.Size(e.State); sizeBytes > maxStateBytes && sizeBytes > proto.Size(s.message) {
		return s, errTooLarge
	}
	return NewState(e.State), nil
}

// editElement replaces the user or role with name by a copy, and returns that or else notFoundErr.
func editElement[Element interface {
	proto.Message
	GetName() []byte
}](sorted []Element, name []byte, notFoundErr error) (copied Element, err error) {
	index, isFound := searchName(sorted, name)
	if !isFound {
		return copied, notFoundErr
	}
	sorted[index] = proto.CloneOf(sorted[index])
	return sorted[index], nil
}

func (e *editor) editUser(name []byte) (*accesspb.User, error) {
	return editElement(e.Users, name, rpctypes.ErrGRPCUserNotFound)
}

func (e *editor) editRole() (*accesspb.Role, error) {
	return editElement(e.Roles, e.change.Role, rpctypes.ErrGRPCRoleNotFound)
}

// replaceTokenKey invalidates the tokens of edited.
func replaceTokenKey(edited *accesspb.User, sequence uint64, entropy []byte) {
	key := sha256.Sum256(slices.Concat(entropy, edited.PasswordHash, edited.Name))
	edited.TokenKey, edited.KeySequence = key[:], sequence
	if len(edited.PasswordHash) == 0 {
		edited.TokenKey = nil
	}
}

func (e *editor) enableAuthentication() error {
	index, isFound := searchName(e.Users, []byte(RootUser))
	switch {
	case e.IsEnabled:
		e.isUnchanged = true
		return nil
	case !isFound:
		return rpctypes.ErrGRPCRootUserNotExist
	case !hasRole(e.Users[index], RootRole):
		return rpctypes.ErrGRPCRootRoleNotExist
	}
	// Until now, every client could read the keys from a backup.
	for index := range e.Users {
		e.Users[index] = proto.CloneOf(e.Users[index])
		replaceTokenKey(e.Users[index], e.Sequence, e.change.Entropy)
	}
	e.IsEnabled = true
	e.Revision--
	return nil
}

func (e *editor) disableAuthentication() error {
	e.isUnchanged, e.IsEnabled = !e.IsEnabled, false
	return nil
}

func (e *editor) addUser() error {
	index, isFound := searchName(e.Users, e.change.User)
	switch {
	case len(e.change.User) == 0:
		return rpctypes.ErrGRPCUserEmpty
	case isFound:
		return rpctypes.ErrGRPCUserAlreadyExist
	}
	e.Users = slices.Insert(e.Users, index, &accesspb.User{Name: e.change.User, HasNoPassword: e.change.HasNoPassword})
	return e.changePassword()
}

func (e *editor) deleteUser() error {
	index, isFound := searchName(e.Users, e.change.User)
	switch {
	case e.IsEnabled && string(e.change.User) == RootUser:
		return rpctypes.ErrGRPCInvalidAuthMgmt
	case !isFound:
		return rpctypes.ErrGRPCUserNotFound
	}
	e.Users = slices.Delete(e.Users, index, index+1)
	return nil
}

func (e *editor) changePassword() error {
	edited, err := e.editUser(e.change.User)
	if err != nil {
		return err
	}
	if !edited.HasNoPassword {
		edited.PasswordHash = e.change.PasswordHash
	}
	replaceTokenKey(edited, e.Sequence, e.change.Entropy)
	return nil
}

func (e *editor) grantRole() error {
	edited, err := e.editUser(e.change.User)
	if err != nil {
		return err
	}
	if _, isFound := searchName(e.Roles, e.change.Role); !isFound && string(e.change.Role) != RootRole {
		return rpctypes.ErrGRPCRoleNotFound
	}
	var index int
	index, e.isUnchanged = slices.BinarySearchFunc(edited.Roles, e.change.Role, bytes.Compare)
	edited.Roles = slices.Insert(edited.Roles, index, e.change.Role)
	return nil
}

func (e *editor) revokeRole() error {
	if e.IsEnabled && string(e.change.User) == RootUser && string(e.change.Role) == RootRole {
		return rpctypes.ErrGRPCInvalidAuthMgmt
	}
	return e.removeRoleOf(e.change.User)
}

func (e *editor) removeRoleOf(userName []byte) error {
	edited, err := e.editUser(userName)
	if err != nil {
		return err
	}
	index, isGranted := slices.BinarySearchFunc(edited.Roles, e.change.Role, bytes.Compare)
	if !isGranted {
		return rpctypes.ErrGRPCRoleNotGranted
	}
	edited.Roles = slices.Delete(edited.Roles, index, index+1)
	return nil
}

func (e *editor) addRole() error {
	index, isFound := searchName(e.Roles, e.change.Role)
	switch {
	case len(e.change.Role) == 0:
		return rpctypes.ErrGRPCRoleEmpty
	case isFound:
		return rpctypes.ErrGRPCRoleAlreadyExist
	}
	e.Roles = slices.Insert(e.Roles, index, &accesspb.Role{Name: e.change.Role})
	return nil
}

func (e *editor) deleteRole() (err error) {
	index, isFound := searchName(e.Roles, e.change.Role)
	switch {
	case e.IsEnabled && string(e.change.Role) == RootRole:
		return rpctypes.ErrGRPCInvalidAuthMgmt
	case !isFound:
		return rpctypes.ErrGRPCRoleNotFound
	}
	e.Roles = slices.Delete(e.Roles, index, index+1)
	for _, holder := range e.Users {
		if err == nil && hasRole(holder, string(e.change.Role)) {
			err = e.removeRoleOf(holder.Name)
		}
	}
	return err
}

// hasSameRange reports whether other has the keys of the change's permission.
func (e *editor) hasSameRange(other *accesspb.Permission) bool {
	changed := e.change.Permission
	return bytes.Equal(other.Key, changed.GetKey()) && bytes.Equal(other.RangeEnd, changed.GetRangeEnd())
}

func (e *editor) grantPermission() error {
	granted := e.change.Permission
	switch {
	case granted == nil:
		return rpctypes.ErrGRPCPermissionNotGiven
	case len(granted.Key) == 0 || kv.ParseRange(granted.Key, granted.RangeEnd).IsEmpty():
		return rpctypes.ErrGRPCInvalidAuthMgmt
	}
	edited, err := e.editRole()
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(edited.Permissions, e.hasSameRange) {
		edited.Permissions = append(edited.Permissions, granted)
	}
	for index, existing := range edited.Permissions {
		if e.hasSameRange(existing) { // A role from etcd can list a range twice.
			edited.Permissions[index] = granted
		}
	}
	slices.SortStableFunc(
		edited.Permissions,
		func(a, b *accesspb.Permission) int { return bytes.Compare(a.Key, b.Key) },
	)
	return nil
}

func (e *editor) revokePermission() error {
	edited, err := e.editRole()
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(edited.Permissions, e.hasSameRange) {
		return rpctypes.ErrGRPCPermissionNotGranted
	}
	edited.Permissions = slices.DeleteFunc(edited.Permissions, e.hasSameRange)
	return nil
}

// ReplaceWith returns the state with the users and roles of copied, which is from etcd and has no token keys. A user
// whose password is unchanged keeps its tokens. It takes ownership of copied.
func (s *State) ReplaceWith(copied *accesspb.State) *State {
	copied.Sequence = s.message.Sequence + 1
	sortState(copied)
	for _, next := range copied.Users {
		// The salt of the hash is the entropy, since each founder must derive the same key from a file.
		replaceTokenKey(next, copied.Sequence, nil)
		if previous := s.FindUser(string(next.Name)); previous != nil && bytes.Equal(previous.TokenKey, next.TokenKey) {
			next.KeySequence = previous.KeySequence
		}
	}
	return NewState(copied)
}

// RestrictTo returns s without the users, grants and permissions that later lacks. That is from etcd and has no passwords,
// so it adds nothing: a user of the same name can be another person.
func (s *State) RestrictTo(later *accesspb.State) *State {
	allowed, restricted := proto.CloneOf(later), proto.CloneOf(s.message)
	sortState(allowed)
	limits := NewState(allowed)
	restricted.Users = slices.DeleteFunc(restricted.Users, func(user *accesspb.User) bool {
		current := limits.FindUser(string(user.Name))
		user.Roles = slices.DeleteFunc(user.Roles, func(role []byte) bool { return !hasRole(current, string(role)) })
		return current == nil
	})
	for _, role := range restricted.Roles {
		role.Permissions = intersectPermissions(role.Permissions, limits.FindRole(string(role.Name)).GetPermissions())
	}
	return NewState(restricted)
}

// intersectPermissions returns what both lists grant for identical ranges.
func intersectPermissions(first, second []*accesspb.Permission) (common []*accesspb.Permission) {
	const readWrite = int32(authpb.Permission_READWRITE)
	for _, a := range first {
		for _, b := range second {
			switch {
			case !bytes.Equal(a.Key, b.Key) || !bytes.Equal(a.RangeEnd, b.RangeEnd):
			case a.Type == b.Type || b.Type == readWrite:
				common = append(common, a)
			case a.Type == readWrite:
				common = append(common, b)
			}
		}
	}
	return common
}

func sortState(message *accesspb.State) {
	slices.SortFunc(message.Users, func(a, b *accesspb.User) int { return bytes.Compare(a.Name, b.Name) })
	slices.SortFunc(message.Roles, func(a, b *accesspb.Role) int { return bytes.Compare(a.Name, b.Name) })
	for _, user := range message.Users {
		slices.SortFunc(user.Roles, bytes.Compare)
	}
}
