package replica

import (
	"encoding/binary"

	"github.com/voskar-cloud/revstore/internal/clusterversion"
	"github.com/voskar-cloud/revstore/internal/kv"
)

// A read notice is gossip of readNoticeBytes: readNoticeTag, which starts no JSON value, and a revision.
const (
	readNoticeTag   = 1
	readNoticeBytes = 1 + 8
)

// SendReadNotice implements api.Backend.
func (r *Replica) SendReadNotice(revision kv.Revision) {
	if r.GetStore().GetClusterVersion().Has(clusterversion.ReadNotices) {
		r.node.Broadcast(binary.LittleEndian.AppendUint64([]byte{readNoticeTag}, uint64(revision)))
	}
}

// receiveReadNotice returns false for any other gossip.
func (r *Replica) receiveReadNotice(payload []byte) (isNotice bool) {
	isNotice = len(payload) == readNoticeBytes && payload[0] == readNoticeTag
	if isNotice {
		r.hub.RecordReadRevision(kv.Revision(binary.LittleEndian.Uint64(payload[1:])))
	}
	return isNotice
}
