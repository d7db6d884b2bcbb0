package bootstrap

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"time"

	"github.com/voskar-cloud/revstore/internal/clock"
)

const maxReportBytes = 1 << 20

// Environment supplies an Agent's time, randomness and network, so that a simulation can replace them.
type Environment interface {
	clock.Clock
	// Sleep returns nil after duration, or an error if ctx ends first.
	Sleep(ctx context.Context, duration time.Duration) error
	GenerateNonce() string
	// FetchReports asks peers concurrently, and yields one response for each, in the order of arrival. The timeout
	// applies to each URL.
	FetchReports(ctx context.Context, peers []Peer, timeout time.Duration) iter.Seq[Response]
}

// Response holds the result of a peer's Agent.EncodeReport, or the reason why there is none.
type Response struct {
	Peer Peer
	Body []byte
	Err  error
}

// System is the Environment of a real process.
type System struct {
	clock.System
	Client *http.Client
}

// Sleep implements Environment.
func (System) Sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(duration):
		return nil
	}
}

// GenerateNonce implements Environment.
func (System) GenerateNonce() string { return rand.Text() }

// FetchReports implements Environment.
func (s System) FetchReports(ctx context.Context, peers []Peer, timeout time.Duration) iter.Seq[Response] {
	return func(yield func(Response) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		arrivals := make(chan Response, len(peers))
		for _, peer := range peers {
			go func() {
				response := Response{Peer: peer, Err: errors.New("no peer URL")}
				for _, url := range peer.URLs {
					response.Body, response.Err = s.fetchReport(ctx, url, timeout)
					if response.Err == nil {
						break
					}
				}
				arrivals <- response
			}()
		}
		for range peers {
			if !yield(<-arrivals) {
				return
			}
		}
	}
}

func (s System) fetchReport(ctx context.Context, peerURL string, timeout time.Duration) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, peerURL+Path, nil)
	if err != nil {
		return nil, err
	}
	response, err := s.Client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s is not the peer URL of a revstore member: status %s", peerURL, response.Status)
	}
	return io.ReadAll(io.LimitReader(response.Body, maxReportBytes))
}
