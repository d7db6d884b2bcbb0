package mvcc

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/voskar-cloud/revstore/internal/auth"
	"github.com/voskar-cloud/revstore/internal/clusterversion"
	"github.com/voskar-cloud/revstore/internal/protofield"
)

// headerMarker is the first byte of a command with a header. The size of the mvccpb.CommandHeader as a varint, that
// message, the kind and the payload follow.
const headerMarker = 0x01

// Field numbers of mvccpb.CommandHeader, which every write can have.
const (
	headerUserField     = 1
	headerRevisionField = 2
)

// AddHeader returns command, which has no header yet, with one that carries caller to Apply. It returns command itself
// at a cluster version without headers, which has no users either, and if a missing header means that caller is zero.
func (s *Store) AddHeader(command []byte, caller auth.Identity) []byte {
	kind, _ := splitCommand(command)
	isImplied := caller == auth.Identity{} && kind != kindCompact && kind != kindAlarm
	if isImplied || !s.isFollower && !s.GetClusterVersion().Has(clusterversion.CommandHeader) {
		return command
	}
	header := protofield.AppendBytes(make([]byte, 0, 64), headerUserField, []byte(caller.User))
	if caller.Revision != 0 {
		header = protofield.AppendInteger(header, headerRevisionField, int64(caller.Revision))
	}
	prefix := append(make([]byte, 0, 1+protowire.SizeBytes(len(header))+len(command)), headerMarker)
	return append(protowire.AppendBytes(prefix, header), command...)
}

// RemoveHeader is the inverse of AddHeader for a command that another process has sent.
func RemoveHeader(received []byte) (command []byte, caller auth.Identity, err error) {
	header, command := splitHeader(received)
	if header != nil && decodeCaller(header, &caller) != nil {
		return nil, caller, errMalformedTxn
	}
	return command, caller, nil
}

// splitHeader returns the encoded header of command, or nil, and the kind and payload. It leaves a truncated header in
// body, whose kind is then unknown.
func splitHeader(command []byte) (header, body []byte) {
	if len(command) == 0 || command[0] != headerMarker {
		return nil, command
	}
	header, size := protowire.ConsumeBytes(command[1:])
	if size < 0 {
		return nil, command
	}
	return header, command[1+size:]
}

// splitCommand returns the kind and the payload of command. The kind of an empty command is zero.
func splitCommand(command []byte) (commandKind, []byte) {
	_, body := splitHeader(command)
	if len(body) == 0 {
		return 0, nil
	}
	return commandKind(body[0]), body[1:]
}

// decodeHeader sets the caller of the command being applied.
func (a *applier) decodeHeader(encoded []byte) error {
	if !a.clusterVersion.Has(clusterversion.CommandHeader) {
		return fmt.Errorf("command has a header at cluster version %d", a.clusterVersion)
	}
	return decodeCaller(encoded, &a.caller)
}

func decodeCaller(header []byte, caller *auth.Identity) error {
	fields := protofield.Reader{Remaining: header}
	for fields.ReadField() {
		switch fields.Number {
		case headerUserField:
			caller.User = string(fields.Bytes)
		case headerRevisionField:
			caller.Revision = uint64(fields.Integer)
		default:
			fields.Err = newUnknownFieldError("revstore.mvcc.CommandHeader", fields.Number)
		}
	}
	return fields.Err
}
