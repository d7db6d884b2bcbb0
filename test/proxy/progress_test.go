package proxy

import (
	"context"
	"errors"
	"fmt"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/voskar-cloud/revstore/api/deltapb"
	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
	"github.com/voskar-cloud/revstore/test/internal/processtest"
)

const readsPerRequest = 2

// checkPromptProgress expects six notifications within a second, in which a proxy has at most five heartbeats.
func checkPromptProgress(ctx context.Context, watcher clientv3.Watcher, writer, reader clientv3.KV) (err error) {
	const notificationCount = 6
	ctx, cancel := context.WithTimeout(ctx, (notificationCount-2)*deltapb.HeartbeatInterval)
	defer cancel()
	responses := watcher.Watch(ctx, idleKey, clientv3.WithProgressNotify(), clientv3.WithCreatedNotify())
	<-responses
	for index := 0; index < notificationCount/readsPerRequest && err == nil; index++ {
		err = checkProgressAfterRequest(ctx, watcher, responses, writer, reader)
	}
	return err
}

// checkProgressAfterRequest sends one progress request, and then expects the revisions of readsPerRequest reads, each after
// a write of an unwatched key. It fails if those took longer than the time that a request covers.
func checkProgressAfterRequest(
	ctx context.Context, watcher clientv3.Watcher, responses clientv3.WatchChan, writer, reader clientv3.KV,
) error {
	err := watcher.RequestProgress(ctx)
	if err != nil {
		return err
	}
	progress := <-responses
	for range readsPerRequest {
		written, err := writer.Put(ctx, "other", "value")
		if err == nil {
			_, err = reader.Get(ctx, "/test/missing")
		}
		if err != nil {
			return err
		}
		for progress.IsProgressNotify() && progress.Header.Revision < written.Header.Revision {
			progress = <-responses
		}
		if !progress.IsProgressNotify() {
			return errors.Join(fmt.Errorf("no progress response for revision %d", written.Header.Revision), ctx.Err())
		}
	}
	return nil
}

func TestProgressFollowsReadsOnAnyServerWithoutFurtherRequests(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{MemberCount: 3})
	first := c.addProxy(localcluster.ProxyConfig{Endpoints: []string{c.Members[0].ClientURL}})
	second := c.addProxy(localcluster.ProxyConfig{Endpoints: []string{first.ClientURL}})
	holder := c.addProxy(localcluster.ProxyConfig{Endpoints: []string{c.Members[2].ClientURL}})
	holder.holdTestKeys()
	writer := c.NewClient(c.Members[1])
	for _, watcher := range []*clientv3.Client{
		c.NewClient(c.Members[0]), clustertest.NewProxyClient(t, first.Proxy),
		clustertest.NewProxyClient(t, second.Proxy),
	} {
		// The first proxy forwards the read, and holder answers it from its copy.
		for _, reader := range []clientv3.KV{writer, first, holder} {
			processtest.WaitUntilSucceeds(t, func() error {
				return checkPromptProgress(c.Context, watcher, writer, reader)
			})
		}
	}
}
