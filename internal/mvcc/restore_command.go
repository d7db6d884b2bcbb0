package mvcc

import (
	"cmp"
	"fmt"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/internal/clusterversion"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/protofield"
)

// maxRestoreCommandBytes bounds the time for which one log entry occupies the peer connections and the disks.
const maxRestoreCommandBytes = 8 << 20

// restoreCommand is a decoded command of kindRestore or kindSingleRevisionRestore.
type restoreCommand struct {
	request      *historypb.RestoreRequest
	planRevision kv.Revision
	// keys are those that the plan of a range found at planRevision.
	keys [][]byte
	// valueDeltas is empty or has an element for each write of request. One that is not empty replaces the write's
	// action: it is a result of encodeValueDelta against the guarded version or, if the key is absent, its version at
	// the source revision.
	valueDeltas [][]byte
}

// encodeCommand returns the command of a plan that was made on a view.
func (p *restorePlan) encodeCommand(version clusterversion.Version) ([]byte, error) {
	kind, command := kindRestore, restoreCommand{request: p.request, planRevision: p.GetRevision()}
	writeCount := 0
	for i := range p.steps {
		// Below cluster version 3, Apply would attach a skipped key to a lease that has been granted since the plan.
		if p.request.GetWrites() == nil && (version.Has(clusterversion.LeaseRestore) || !p.steps[i].isLeaseExpired) {
			command.keys = append(command.keys, p.steps[i].key)
		}
		if p.steps[i].isLeaseExpired {
			continue
		}
		writeCount++
		if p.steps[i].changesOnlyLease && !version.Has(clusterversion.LeaseRestore) {
			return nil, status.Errorf(codes.FailedPrecondition, "revstore: a restore of the lease of key %q needs cluster version %d, "+
				"but the cluster is at version %d: upgrade and start every member", p.steps[i].key, clusterversion.V3, version)
		}
	}
	if !version.Has(clusterversion.LeaseRestore) && p.request.GetWrites() == nil {
		command.guardRange(p)
	}
	switch {
	case !version.Has(clusterversion.MultiRevisionRestore) && writeCount > 1:
		return nil, status.Errorf(codes.FailedPrecondition, "revstore: a restore of %d keys needs cluster version %d, but "+
			"the cluster is at version %d: upgrade and start every member, or restore one key at a time",
			writeCount, clusterversion.V2, version)
	case !version.Has(clusterversion.MultiRevisionRestore):
		kind = kindSingleRevisionRestore
		if !p.keys.IsSingleKey() {
			// Without a guard, a key that changes before the command is applied would join the same revision.
			command.addGuard()
		}
	case p.request.GetWrites() != nil:
		err := command.replaceValuesByDeltas(p, version)
		if err != nil {
			return nil, err
		}
	}
	return command.marshalCommand(kind)
}

// addGuard sets the guard revision of a request that has none. It does not modify the original request.
func (c *restoreCommand) addGuard() {
	c.request = proto.CloneOf(c.request)
	c.request.GuardRevision = cmp.Or(max(c.request.GuardRevision, 0), int64(c.planRevision))
}

// guardRange makes the command fail on the concurrent changes that the rules below cluster version 3 get wrong: they skip
// a recreated key despite the guard of an undelete, and take any lease with the same id for a version's own.
func (c *restoreCommand) guardRange(plan *restorePlan) {
	isUndelete := c.request.GetUndelete() != nil
	if !isUndelete || c.request.GuardRevision <= 0 {
		if isUndelete || len(c.keys) < len(plan.steps) || plan.leases.HasKeyIn(plan.keys) {
			c.addGuard()
		}
		return
	}
	writes := &historypb.RestoreWrites{SourceRevision: int64(plan.sourceRevision)}
	for index := range plan.steps {
		if step := &plan.steps[index]; !step.isLeaseExpired {
			action := &historypb.RestoreWrite_CopyRevision{CopyRevision: int64(step.sourceRevision)}
			writes.Writes = append(writes.Writes, &historypb.RestoreWrite{Key: step.key, Action: action})
		}
	}
	c.request, c.keys = &historypb.RestoreRequest{Source: &historypb.RestoreRequest_Writes{Writes: writes}}, nil
}

// replaceValuesByDeltas lets a command carry the values of many Kubernetes objects, which differ little from the live
// versions in plan or, from cluster version 3, from the deleted ones. It does not modify the original request.
func (c *restoreCommand) replaceValuesByDeltas(plan *restorePlan, version clusterversion.Version) error {
	original := c.request.GetWrites()
	replaced := &historypb.RestoreWrites{SourceRevision: original.SourceRevision}
	for _, write := range original.Writes {
		var valueDelta []byte
		if write.ExpectedModRevision != 0 && isDeltaCandidate(write.GetValue()) {
			current, err := plan.Get(write.Key, plan.GetRevision(), true)
			if err != nil {
				return err
			}
			valueDelta = encodeValueDelta(current.Value, write.GetValue())
		} else if version.Has(clusterversion.DeletedValueDelta) && isDeltaCandidate(write.GetValue()) {
			// A rejection means that the source revision has no readable version of the key.
			deleted, err := plan.getCopySource(write.Key, plan.sourceRevision)
			if err == nil {
				valueDelta = encodeValueDelta(deleted.Value, write.GetValue())
			} else if !isRejection(err) {
				return err
			}
		}
		if valueDelta != nil {
			write = &historypb.RestoreWrite{Key: write.Key, ExpectedModRevision: write.ExpectedModRevision}
		}
		replaced.Writes, c.valueDeltas = append(replaced.Writes, write), append(c.valueDeltas, valueDelta)
	}
	c.request = &historypb.RestoreRequest{Source: &historypb.RestoreRequest_Writes{Writes: replaced}}
	return nil
}

func (c *restoreCommand) marshalCommand(kind commandKind) ([]byte, error) {
	encodedRequest, err := proto.Marshal(c.request)
	if err != nil {
		return nil, err
	}
	data := protofield.AppendBytes([]byte{byte(kind)}, restoreRequestField, encodedRequest)
	data = protofield.AppendInteger(data, restorePlanRevisionField, int64(c.planRevision))
	for _, key := range c.keys {
		data = protofield.AppendBytes(data, restoreKeyField, key)
	}
	for _, valueDelta := range c.valueDeltas {
		data = protofield.AppendBytes(data, restoreValueDeltaField, valueDelta)
	}
	if len(data) > maxRestoreCommandBytes {
		return nil, newInvalidRestoreError("exceeds the limit of %d MiB of keys and changed bytes", maxRestoreCommandBytes>>20)
	}
	return data, nil
}

func (a *applier) decodeRestoreCommand(payload []byte) (*restoreCommand, error) {
	command := &restoreCommand{request: &historypb.RestoreRequest{}}
	fields := protofield.Reader{Remaining: payload}
	for fields.ReadField() {
		switch fields.Number {
		case restoreRequestField:
			fields.Err = a.decodeMessage(fields.Bytes, command.request)
		case restorePlanRevisionField:
			command.planRevision = kv.Revision(fields.Integer)
		case restoreKeyField:
			command.keys = append(command.keys, fields.Bytes)
		case restoreValueDeltaField:
			command.valueDeltas = append(command.valueDeltas, fields.Bytes)
		default:
			fields.Err = a.refuseUnknownField(newUnknownFieldError("the command", fields.Number))
		}
	}
	if fields.Err != nil {
		return nil, fmt.Errorf("decode restore: %w", fields.Err)
	}
	return command, nil
}
