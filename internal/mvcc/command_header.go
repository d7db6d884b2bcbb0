package mvcc

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/internal/auth"
	"github.com/voskar-cloud/revstore/internal/clusterversion"
	"github.com/voskar-cloud/revstore/internal/mvcc/mvccpb"
)

// headerMarker is the first byte of a command with a header. The size of the mvccpb.CommandHeader as a varint, that
// message, the kind and the payload follow.
const headerMarker = 0x01

// AddHeader returns command, which has no header yet, with one that carries caller to Apply. It returns command itself
// if caller is zero, and at a cluster version without headers, which has no users either.
func (s *Store) AddHeader(command []byte, caller auth.Identity) []byte {
	if caller == (auth.Identity{}) || !s.GetClusterVersion().Has(clusterversion.CommandHeader) {
		return command
	}
	header := &mvccpb.CommandHeader{User: []byte(caller.User), AuthRevision: caller.Revision}
	prefix := protowire.AppendVarint([]byte{headerMarker}, uint64(proto.Size(header)))
	return append(appendMessage(prefix, header, len(command)), command...)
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
	header := &mvccpb.CommandHeader{}
	err := a.decodeMessage(encoded, header)
	a.caller = auth.Identity{User: string(header.User), Revision: header.AuthRevision}
	return err
}
