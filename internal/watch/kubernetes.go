package watch

import (
	"bytes"

	"go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/voskar-cloud/revstore/internal/kv"
)

// AcceptsFinalProgress is false for a watcher of kube-apiserver that has not asked for progress, because its client
// would receive that as a bookmark. Every watch of kube-apiserver has prev_kv and a start revision, and needs a leader.
func AcceptsFinalProgress(request *etcdserverpb.WatchCreateRequest, requiresLeader bool) bool {
	isKubernetes := bytes.HasPrefix(request.GetKey(), []byte(kv.KubernetesPrefix)) ||
		bytes.HasPrefix(request.GetKey(), []byte("/")) && requiresLeader && request.GetStartRevision() > 0
	return request.GetProgressNotify() || !request.GetPrevKv() || !isKubernetes
}

// checkVisible returns an error if event would show a Secret as it was below f.compactRevision.
func (f eventFormat) checkVisible(event *kv.Event) error {
	revision := event.Current.ModRevision
	switch {
	case revision > f.compactRevision || !kv.IsSecretKey(event.Current.Key):
		return nil
	case revision < f.compactRevision || f.withPrevious && event.Previous.Exists():
		return &compactedError{revision: revision, oldestRevision: max(f.compactRevision, revision+1)}
	default:
		return nil
	}
}
