package mvcc

import (
	"fmt"
	"slices"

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
	// leaseIDs is empty or has, for each result of listKeys, the lease of its source at planRevision. Apply ignores it.
	leaseIDs []kv.LeaseID
}

func (c *restoreCommand) listKeys() [][]byte {
	keys := slices.Clip(c.keys)
	for _, write := range c.request.GetWrites().GetWrites() {
		keys = append(keys, write.GetKey())
	}
	return keys
}

func (c *restoreCommand) setLeaseIDs(steps []restoreStep) {
	leaseByKey := map[string]kv.LeaseID{}
	for index := range steps {
		if step := &steps[index]; step.source.Lease != 0 {
			leaseByKey[string(step.key)] = step.source.Lease
		}
	}
	for _, key := range c.listKeys() {
		c.leaseIDs = append(c.leaseIDs, leaseByKey[string(key)])
	}
}

// encodeCommand returns the command of a plan that was made on a view.
func (p *restorePlan) encodeCommand(version clusterversion.Version) ([]byte, error) {
	command := restoreCommand{request: p.request, planRevision: p.GetRevision()}
	if p.request.GetWrites() == nil {
		for i := range p.steps {
			command.keys = append(command.keys, p.steps[i].key)
		}
	} else if err := command.replaceValuesByDeltas(p); err != nil {
		return nil, err
	}
	if version.Has(clusterversion.RestoreLeaseList) {
		command.setLeaseIDs(p.steps)
	}
	return command.marshalCommand()
}

// replaceValuesByDeltas lets a command carry the values of many Kubernetes objects, which differ little from the live
// versions in plan or from the deleted ones. It does not modify the original request.
func (c *restoreCommand) replaceValuesByDeltas(plan *restorePlan) error {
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
		} else if isDeltaCandidate(write.GetValue()) {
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

func (c *restoreCommand) marshalCommand() ([]byte, error) {
	encodedRequest, err := proto.Marshal(c.request)
	if err != nil {
		return nil, err
	}
	data := protofield.AppendBytes([]byte{byte(kindRestore)}, restoreRequestField, encodedRequest)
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
	for _, id := range c.leaseIDs {
		data = protofield.AppendInteger(data, restoreLeaseField, int64(id))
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
		case restoreLeaseField:
			command.leaseIDs = append(command.leaseIDs, kv.LeaseID(fields.Integer))
		default:
			fields.Err = a.refuseUnknownField(newUnknownFieldError("the command", fields.Number))
		}
	}
	if fields.Err != nil {
		return nil, fmt.Errorf("decode restore: %w", fields.Err)
	}
	return command, nil
}
