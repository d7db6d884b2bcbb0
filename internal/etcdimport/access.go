package etcdimport

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/authpb"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/internal/auth/accesspb"
)

// The names of etcd's buckets for users and roles, and of the keys in the first.
var (
	authBucketName, userBucketName, roleBucketName = []byte("auth"), []byte("authUsers"), []byte("authRoles")
	authEnabledKey, authRevisionKey                = []byte("authEnabled"), []byte("authRevision")
)

// ReadAccess returns the users and roles of the snapshot at path, without token keys.
func ReadAccess(path string) (access *accesspb.State, err error) {
	if _, err = verifyFile(path, false); err != nil {
		return nil, err
	}
	err = readDatabase(path, func(transaction *bbolt.Tx) (err error) {
		access, err = readAccess(transaction)
		return err
	})
	return access, err
}

func readAccess(transaction *bbolt.Tx) (*accesspb.State, error) {
	access := &accesspb.State{Revision: 1}
	if settings := transaction.Bucket(authBucketName); settings != nil {
		access.IsEnabled = bytes.Equal(settings.Get(authEnabledKey), []byte{1})
		if revision := settings.Get(authRevisionKey); len(revision) == 8 {
			access.Revision = binary.BigEndian.Uint64(revision)
		}
	}
	userErr := visitMessages(transaction.Bucket(userBucketName), func(stored *authpb.User) {
		user := &accesspb.User{
			Name:          stored.Name,
			PasswordHash:  stored.Password,
			HasNoPassword: stored.Options.GetNoPassword(),
		}
		for _, role := range stored.Roles {
			user.Roles = append(user.Roles, []byte(role))
		}
		access.Users = append(access.Users, user)
	})
	roleErr := visitMessages(transaction.Bucket(roleBucketName), func(stored *authpb.Role) {
		role := &accesspb.Role{Name: stored.Name}
		for _, granted := range stored.KeyPermission {
			role.Permissions = append(role.Permissions,
				&accesspb.Permission{Type: int32(granted.PermType), Key: granted.Key, RangeEnd: granted.RangeEnd})
		}
		access.Roles = append(access.Roles, role)
	})
	return access, errors.Join(userErr, roleErr)
}

// visitMessages decodes each value of bucket, which may be nil.
func visitMessages[Message any, Pointer interface {
	*Message
	proto.Message
}](bucket *bbolt.Bucket, visit func(*Message)) error {
	if bucket == nil {
		return nil
	}
	return bucket.ForEach(func(name, encoded []byte) error {
		decoded := new(Message)
		if err := proto.Unmarshal(encoded, Pointer(decoded)); err != nil {
			return fmt.Errorf("%w: user or role %q: %w", ErrDamaged, name, err)
		}
		visit(decoded)
		return nil
	})
}

// writeAccess requires the buckets.
func writeAccess(transaction *bbolt.Tx, access *accesspb.State) error {
	settings, enabledFlag := transaction.Bucket(authBucketName), []byte{0}
	if access.IsEnabled {
		enabledFlag[0] = 1
	}
	errs := []error{
		settings.Put(authEnabledKey, enabledFlag),
		settings.Put(authRevisionKey, binary.BigEndian.AppendUint64(nil, access.Revision)),
	}
	for _, user := range access.Users {
		stored := &authpb.User{
			Name:     user.Name,
			Password: user.PasswordHash,
			Options:  &authpb.UserAddOptions{NoPassword: user.HasNoPassword},
		}
		for _, role := range user.Roles {
			stored.Roles = append(stored.Roles, string(role))
		}
		errs = append(errs, putMessage(transaction.Bucket(userBucketName), user.Name, stored))
	}
	for _, role := range access.Roles {
		stored := &authpb.Role{Name: role.Name}
		for _, granted := range role.Permissions {
			stored.KeyPermission = append(stored.KeyPermission, &authpb.Permission{
				PermType: authpb.Permission_Type(granted.Type), Key: granted.Key, RangeEnd: granted.RangeEnd,
			})
		}
		errs = append(errs, putMessage(transaction.Bucket(roleBucketName), role.Name, stored))
	}
	return errors.Join(errs...)
}
