package upstream

import (
	"cmp"
	"errors"
	"slices"
	"strings"
	"sync"

	"google.golang.org/grpc/metadata"

	"github.com/voskar-cloud/revstore/internal/rpcmeta"
)

const (
	linkIDBytes = 8
	// maxAwaitedBytes bounds the ids, because each restart of a proxy adds one.
	maxAwaitedBytes = 64 * linkIDBytes
)

var errProxyWithoutMember = errors.New("the server is a proxy that has not reached a member yet")

// awaitedProxies has the link ids of the upstream proxies that refused a session because they had none themselves.
// Such proxies send no heartbeats, so only these ids show a cycle among them.
type awaitedProxies struct {
	mutex sync.Mutex
	ids   string
}

// recordRefusal adds the ids in trailer. It returns errCycle if ownID is among them, and nil if there are none.
func (a *awaitedProxies) recordRefusal(trailer metadata.MD, ownID string) (cause error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for id := range slices.Chunk([]byte(strings.Join(trailer.Get(rpcmeta.AwaitedProxiesKey), "")), linkIDBytes) {
		cause = cmp.Or(cause, errProxyWithoutMember)
		if string(id) == ownID {
			cause = errCycle
		} else if len(id) == linkIDBytes && !strings.Contains(a.ids, string(id)) {
			a.ids = a.ids[max(0, len(a.ids)+linkIDBytes-maxAwaitedBytes):] + string(id)
		}
	}
	return cause
}

func (a *awaitedProxies) getPath() string {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.ids
}
