package node

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"

	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/internal/auth"
)

// accessPath is where a peer listener returns the applied users and roles. The cluster id follows it.
const accessPath = "/revstore/access/"

// maxAccessBytes exceeds the limit of the users and roles.
const maxAccessBytes = 8 << 20

func formatAccessPath(clusterID uint64) string { return accessPath + strconv.FormatUint(clusterID, 16) }

// serveAccess reveals nothing that a peer cannot read from a snapshot.
func (i *instance) serveAccess(writer http.ResponseWriter, _ *http.Request) {
	encoded, _ := proto.Marshal(i.GetStore().GetAccess().GetMessage()) // Only a message with a string field can fail.
	_, _ = writer.Write(encoded)
}

// fetchNewestAccess returns the newest users and roles among the members at peerURLs that answer before ctx ends,
// or nil if there are some and none does.
func (n *node) fetchNewestAccess(ctx context.Context, peerURLs []url.URL, clusterID uint64) *auth.State {
	if len(peerURLs) == 0 {
		return auth.Initial
	}
	answers := make(chan *auth.State)
	for _, peerURL := range peerURLs {
		go func() {
			access, err := n.fetchAccess(ctx, peerURL.JoinPath(formatAccessPath(clusterID)).String())
			if err != nil {
				n.logger.Debug("cannot read the users and roles of a member", "url", peerURL.String(), "error", err)
			}
			answers <- access
		}()
	}
	var newest *auth.State
	for range peerURLs {
		if access := <-answers; newest == nil || access != nil && access.GetSequence() > newest.GetSequence() {
			newest = access
		}
	}
	return newest
}

func (n *node) fetchAccess(ctx context.Context, accessURL string) (*auth.State, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, accessURL, nil)
	if err != nil {
		return nil, err
	}
	response, err := n.peerClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusNotFound {
		return auth.Initial, nil // No cluster has users beside a member of c534272, which lacks the route.
	}
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("status is %s, expected 200", response.Status)
	}
	encoded, err := io.ReadAll(http.MaxBytesReader(nil, response.Body, maxAccessBytes))
	if err != nil {
		return nil, err
	}
	return auth.DecodeState(encoded)
}
