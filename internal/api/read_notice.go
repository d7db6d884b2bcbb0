package api

import (
	"bytes"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/voskar-cloud/revstore/internal/kv"
)

// readNoticeInterval bounds the messages that a client causes with reads of missing keys.
const readNoticeInterval = 2 * time.Millisecond

// isRevisionProbe reports whether a read may be the one with which kube-apiserver starts a consistent list: a default
// read of a resource's prefix, which is no key.
func isRevisionProbe(request *pb.RangeRequest, response *pb.RangeResponse) bool {
	return response.Count == 0 && len(request.RangeEnd) == 0 && request.Revision <= 0 && !request.Serializable &&
		bytes.HasPrefix(request.Key, []byte("/"))
}

// readNotices passes the revisions of probes on to the other servers, because the client's watch can be on any of them.
type readNotices struct {
	mutex sync.Mutex
	// unsentRevision is zero if there is none.
	unsentRevision kv.Revision
	isSending      bool
}

// recordRead takes the revision of a probe that this server, or a proxy behind it, has answered.
func (n *readNotices) recordRead(backend Backend, revision kv.Revision) {
	if !backend.GetHub().RecordReadRevision(revision) {
		return
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.unsentRevision = max(n.unsentRevision, revision)
	if !n.isSending {
		n.isSending = true
		go n.sendNotices(backend)
	}
}

func (n *readNotices) sendNotices(backend Backend) {
	for revision := n.takeRevision(); revision != 0; revision = n.takeRevision() {
		backend.SendReadNotice(revision)
		time.Sleep(readNoticeInterval)
	}
}

// takeRevision ends sendNotices if it returns zero.
func (n *readNotices) takeRevision() (revision kv.Revision) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	revision, n.unsentRevision = n.unsentRevision, 0
	n.isSending = revision != 0
	return revision
}
