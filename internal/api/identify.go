package api

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/voskar-cloud/revstore/internal/auth"
	"github.com/voskar-cloud/revstore/internal/grpcserver"
	"github.com/voskar-cloud/revstore/internal/rpcmeta"
)

const (
	// usualChainLength covers a client and one proxy.
	usualChainLength = 2
	// tokenUseResolution keeps the calls with one token from writing to the same cache line.
	tokenUseResolution = 10 * time.Millisecond
)

// tokenCache holds the tokens whose signature this server has verified. As in etcd, a token expires on each server
// once that has not seen it for ttl.
type tokenCache struct {
	ttl           time.Duration
	entries       sync.Map // From a token to its *tokenEntry.
	sweepUnixNano atomic.Int64
}

type tokenEntry struct {
	caller      auth.Identity
	useUnixNano atomic.Int64
}

// identifyToken records a use of token, unless that has expired: no call makes such a token valid again. It leaves the
// check for a replaced token key to auth.State.
func (c *tokenCache) identifyToken(access *auth.State, token string, canExpire bool) (auth.Identity, error) {
	now := time.Now().UnixNano()
	entry, err := c.getOrAddEntry(access, token, now)
	if err != nil {
		return auth.Identity{}, err
	}
	switch idleDuration := time.Duration(now - entry.useUnixNano.Load()); {
	case idleDuration > c.ttl && canExpire:
		return auth.Identity{}, rpctypes.ErrGRPCInvalidAuthToken
	case idleDuration > tokenUseResolution && idleDuration <= c.ttl:
		entry.useUnixNano.Store(now)
	}
	return entry.caller, nil
}

// recordNewToken records a use of token, which another server has just issued.
func (c *tokenCache) recordNewToken(access *auth.State, token string) {
	now := time.Now().UnixNano()
	if entry, err := c.getOrAddEntry(access, token, now); err == nil {
		entry.useUnixNano.Store(now)
	}
}

func (c *tokenCache) getOrAddEntry(access *auth.State, token string, now int64) (*tokenEntry, error) {
	found, isKnown := c.entries.Load(token)
	if !isKnown {
		caller, issueTime, err := access.VerifyToken(token)
		if err != nil {
			return nil, err
		}
		added := &tokenEntry{caller: caller}
		added.useUnixNano.Store(issueTime.UnixNano())
		c.removeExpiredEntries(now)
		found, _ = c.entries.LoadOrStore(token, added)
	}
	return found.(*tokenEntry), nil
}

// removeExpiredEntries does nothing for ttl after its last sweep.
func (c *tokenCache) removeExpiredEntries(now int64) {
	if last := c.sweepUnixNano.Load(); time.Duration(now-last) < c.ttl || !c.sweepUnixNano.CompareAndSwap(last, now) {
		return
	}
	for token, entry := range c.entries.Range {
		if time.Duration(now-entry.(*tokenEntry).useUnixNano.Load()) > c.ttl {
			c.entries.Delete(token)
		}
	}
}

// grant is the result of identifying a caller under one version of the users and roles.
type grant struct {
	access *auth.State
	caller auth.Identity
	// permissions is nil if err is set.
	permissions *auth.Permissions
	err         error
}

func newGrant(access *auth.State, caller auth.Identity, err error) grant {
	if err != nil && access.IsEnabled() && access != auth.Withheld {
		return grant{access: access, err: err}
	}
	permissions, err := access.GetPermissions(caller)
	return grant{access, caller, permissions, err}
}

// identifyCaller does not block. With canExpire, it refuses a token that has been idle for too long.
func (s *service) identifyCaller(stream *grpcserver.Stream, canExpire bool) grant {
	return s.identifyCallerWith(s.getAccess(), stream, canExpire)
}

func (s *service) identifyCallerWith(access *auth.State, stream *grpcserver.Stream, canExpire bool) grant {
	if !access.NeedsIdentity() {
		return newGrant(access, auth.Identity{}, nil)
	}
	var buffer [usualChainLength]auth.Credentials
	chain := stream.AppendCredentials(buffer[:0])
	if len(chain) == 1 && stream.HasMetadata(rpcmeta.SharedConnectionKey) {
		return newGrant(access, auth.Identity{}, errUnidentifiedLink) // The proxy relays a call without its caller.
	}
	caller, err := s.identifyChain(access, chain, canExpire)
	return newGrant(access, caller, err)
}

// identifyChain returns the first element of a result of AppendCredentials, if all others are trusted proxies.
func (s *service) identifyChain(
	access *auth.State, chain []auth.Credentials, canExpire bool,
) (caller auth.Identity, err error) {
	for index := len(chain) - 1; index >= 0; index-- {
		caller, err = auth.Identity{User: chain[index].CertificateName}, nil
		if token := chain[index].Token; token != "" {
			// A proxy has seen uses of its client's token that this server has not.
			caller, err = s.tokens.identifyToken(access, token, canExpire && index == len(chain)-1)
		}
		switch {
		case chain[index].IsProxy && !access.IsProxy(caller):
			return auth.Identity{}, auth.ErrUntrustedProxy
		case index > 0 && !access.IsProxy(caller):
			return auth.Identity{}, rpctypes.ErrGRPCPermissionDenied
		}
	}
	return caller, err
}

// addCaller returns command with the caller of ctx, whose permissions the state machine checks.
func (s *service) addCaller(ctx context.Context, command []byte) ([]byte, error) {
	granted := s.identifyCaller(grpcserver.GetStream(ctx), false)
	return s.Backend.GetStore().AddHeader(command, granted.caller), granted.err
}
