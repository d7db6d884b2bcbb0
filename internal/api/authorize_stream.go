package api

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	grpcstatus "google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/api/deltapb"
	"github.com/voskar-cloud/revstore/internal/auth"
	"github.com/voskar-cloud/revstore/internal/grpcserver"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/rpcmeta"
	"github.com/voskar-cloud/revstore/internal/watch"
)

// errAccessChanged has a code with which clientv3 resumes its watchers, and so learns which of them are refused.
var errAccessChanged = grpcstatus.Error(codes.Unavailable,
	"revstore: permission denied after a change of users or roles; create the watchers again")

var errUnidentifiedLink = grpcstatus.Error(codes.FailedPrecondition, "revstore: authentication is enabled, so upgrade "+
	"this proxy or Go client; another client of the Delta service needs a token, or the metadata "+
	rpcmeta.LinkKey+": "+rpcmeta.ClientLink)

// accessGuard follows the permissions of a stream's caller. It is safe for concurrent use.
type accessGuard struct {
	service *service
	stream  *grpcserver.Stream
	method  string
	current atomic.Pointer[grant]
	// rangeRequest is that of a call of RangeStream, once it has arrived.
	rangeRequest atomic.Pointer[pb.RangeRequest]
	// isRelayedWatch is set if only etcd knows the watchers of the stream.
	isRelayedWatch atomic.Bool
	// wake, if set, is called soon after a change of the users or roles. polledAccess belongs to pollAccess.
	wake         atomic.Pointer[func()]
	polledAccess *auth.State
}

type accessGuardKey struct{}

func getAccessGuard(ctx context.Context) *accessGuard {
	return ctx.Value(accessGuardKey{}).(*accessGuard)
}

// getGrant returns the same pointer until the users or roles change.
func (g *accessGuard) getGrant() *grant {
	current := g.current.Load()
	if current == nil || current.access != g.service.getAccess() {
		// A token that was valid does not expire while its stream is open.
		current = new(g.service.identifyCaller(g.stream, current == nil || current.caller.Revision == 0))
		g.current.Store(current)
	}
	return current
}

// checkKeys takes an argument of canAccessKeys.
func (g *accessGuard) checkKeys(request any) error {
	return g.service.checkRequest(*g.getGrant(), KeyAccess, request)
}

// confirmKeys is checkKeys that can wait for current permissions.
func (g *accessGuard) confirmKeys(request any) error {
	return g.service.confirmDenial(g.stream.Context(), g.method, nil, func() error { return g.checkKeys(request) })
}

// checkStream fails if the stream must not start or continue.
func (g *accessGuard) checkStream() error {
	granted, required := g.getGrant(), methodPolicies[g.method].access
	switch {
	case !granted.access.IsEnabled() || required == PublicAccess:
		return nil
	case granted.access == auth.Withheld:
		return granted.err
	case g.isUnidentifiedLink(granted):
		return errUnidentifiedLink
	}
	if request := g.rangeRequest.Load(); request != nil {
		return g.checkKeys(request)
	}
	return g.service.checkRequest(*granted, required, nil)
}

// isUnidentifiedLink detects a proxy of an earlier release, which would lend its certificate's permissions to its
// clients.
func (g *accessGuard) isUnidentifiedLink(granted *grant) bool {
	isDelta := g.method == deltapb.Delta_Subscribe_FullMethodName ||
		g.method == deltapb.Delta_ExecuteTxns_FullMethodName
	return isDelta && granted.caller.User != "" && granted.caller.Revision == 0 &&
		!g.stream.HasMetadata(rpcmeta.LinkKey)
}

// identifyTxn returns the caller of a transaction of ExecuteTxns, whose header has named. Only a trusted proxy may name
// one, and it has no transactions of its own.
func (g *accessGuard) identifyTxn(named auth.Identity) grant {
	switch granted := *g.getGrant(); {
	case !granted.access.NeedsIdentity() || granted.err != nil:
		return granted
	case granted.access.IsEnabled() && g.isUnidentifiedLink(&granted):
		return newGrant(granted.access, auth.Identity{}, errUnidentifiedLink)
	case named == auth.Identity{} && !g.stream.IsFromProxy():
		return granted
	case granted.access.IsProxy(granted.caller):
		return newGrant(granted.access, named, nil)
	default:
		return newGrant(granted.access, auth.Identity{}, rpctypes.ErrGRPCPermissionDenied)
	}
}

// pollAccess runs periodically on one goroutine. It returns the error that ends the stream, if any.
func (g *accessGuard) pollAccess() error {
	granted := g.getGrant()
	if granted.caller.Revision != 0 {
		g.service.identifyCaller(g.stream, false) // An open stream counts as a use of its token.
	}
	if granted.access == g.polledAccess {
		return nil
	}
	g.polledAccess = granted.access
	if wake := g.wake.Load(); wake != nil {
		(*wake)()
	}
	return g.checkChangedStream()
}

// checkChangedStream is checkStream after a change of the users or roles.
func (g *accessGuard) checkChangedStream() error {
	if granted := g.getGrant(); g.isRelayedWatch.Load() && (granted.err != nil || !granted.permissions.IsRoot()) {
		return errAccessChanged
	}
	return g.checkStream()
}

func (s *service) newAccessGuard(ctx context.Context, method string) *accessGuard {
	guard := &accessGuard{service: s, stream: grpcserver.GetStream(ctx), method: method}
	guard.polledAccess = guard.getGrant().access
	return guard
}

// newAuthorizedStream returns stream with an accessGuard in its context.
func (s *service) newAuthorizedStream(stream grpc.ServerStream, method string) *authorizedStream {
	guard := s.newAccessGuard(stream.Context(), method)
	return &authorizedStream{
		stream,
		context.WithValue(stream.Context(), accessGuardKey{}, guard),
		guard,
		guard.polledAccess,
		methodPolicies[method].check == checkAfterRead,
	}
}

// authorizedStream checks the messages that no handler of this server checks, since they can be forwarded to etcd.
type authorizedStream struct {
	grpc.ServerStream
	ctx         context.Context
	guard       *accessGuard
	startAccess *auth.State
	isRead      bool
}

func (s *authorizedStream) Context() context.Context { return s.ctx }

func (s *authorizedStream) RecvMsg(message any) error {
	if err := s.ServerStream.RecvMsg(message); err != nil {
		return err
	}
	switch encoded, isEncoded := message.(*mem.BufferSlice); {
	case s.guard.method == pb.KV_RangeStream_FullMethodName:
		request, isDecoded := message.(*pb.RangeRequest)
		if !isDecoded {
			request = &pb.RangeRequest{}
			if err := normalizeMessage(encoded, request); err != nil {
				return err
			}
		}
		s.guard.rangeRequest.Store(request)
		return s.guard.service.confirmDenial(s.ctx, s.guard.method, request, s.guard.checkStream)
	case s.guard.method == pb.Watch_Watch_FullMethodName && isEncoded:
		s.guard.isRelayedWatch.Store(true)
		request := &pb.WatchRequest{}
		if err := normalizeMessage(encoded, request); err != nil || request.GetCreateRequest() == nil {
			return err
		}
		return s.guard.confirmKeys(watch.ParseRange(request.GetCreateRequest()))
	}
	return nil
}

// normalizeMessage decodes encoded into decoded, and replaces it by the encoding of that. etcd then reads the message
// that was checked, although its releases differ in how they decode a repeated field.
func normalizeMessage(encoded *mem.BufferSlice, decoded proto.Message) error {
	err := proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(encoded.Materialize(), decoded)
	encoded.Free()
	*encoded = nil
	if err != nil {
		return grpcstatus.Errorf(codes.InvalidArgument, "revstore: request is not a %s: %v", proto.MessageName(decoded), err)
	}
	normalized, err := proto.Marshal(decoded)
	*encoded = mem.BufferSlice{mem.SliceBuffer(normalized)}
	return err
}

func (s *authorizedStream) SendMsg(message any) (err error) {
	if s.isRead && s.guard.getGrant().access != s.startAccess {
		err = s.guard.checkChangedStream()
	}
	if err != nil {
		encoded, _ := message.(mem.BufferSlice)
		encoded.Free()
		return err
	}
	return s.ServerStream.SendMsg(message)
}

// watchAuthorizer checks the watchers of one stream. It requires the mutex of their liveStream.
type watchAuthorizer struct {
	guard *accessGuard
	// checked is the grant under which all watchers were last found to be allowed.
	checked *grant
}

// wrapReceiver delays a request until a permission that another member has acknowledged arrives. It needs no mutex.
func (a *watchAuthorizer) wrapReceiver(receive func() (*pb.WatchRequest, error)) func() (*pb.WatchRequest, error) {
	return func() (*pb.WatchRequest, error) {
		request, err := receive()
		if create := request.GetCreateRequest(); create != nil {
			// handleRequest reports a confirmed denial, which leaves the other watchers of the stream unaffected.
			if err := a.guard.confirmKeys(watch.ParseRange(create)); err != nil && !auth.IsDenial(err) && !errors.Is(err, errUnidentifiedLink) {
				return nil, err
			}
		}
		return request, err
	}
}

// handleRequest passes request to stream, unless that would create a watcher without permission.
func (a *watchAuthorizer) handleRequest(stream *watch.Stream, request *pb.WatchRequest) {
	var err error
	if create := request.GetCreateRequest(); create != nil {
		err = a.guard.checkKeys(watch.ParseRange(create))
	}
	if err == nil {
		stream.HandleRequest(request)
	} else {
		stream.RefuseWatcher(err.Error())
	}
}

// checkWatchers must follow each poll of stream, whose events are older than the grant that it then uses.
func (a *watchAuthorizer) checkWatchers(stream *watch.Stream) error {
	granted := a.guard.getGrant()
	if granted == a.checked {
		return nil
	}
	ranges := stream.ListRanges()
	if len(ranges) > 0 && (granted.err != nil || !granted.permissions.CanReadAll(ranges...)) {
		return errAccessChanged
	}
	a.checked = granted
	return nil
}

// subscriptionAuthorizer is watchAuthorizer for a call of Subscribe.
type subscriptionAuthorizer struct {
	guard *accessGuard
	// keys is the selection. A subscription that has never had one only monitors its connection.
	keys         kv.RangeSet
	hasSelection bool
	checked      *grant
	// sentAccess is the last state that a proxy was sent.
	sentAccess *auth.State
}

// wrapReceiver fails at a selection without permission, before a proxy would copy its keys. It needs no mutex.
func (a *subscriptionAuthorizer) wrapReceiver(
	receive func() (watchRequest[subscribeRequest], error),
) func() (watchRequest[subscribeRequest], error) {
	return func() (watchRequest[subscribeRequest], error) {
		received, err := receive()
		if selection := received.request.selection; err == nil && selection != nil {
			err = a.guard.confirmKeys(selection.Keys)
		}
		return received, err
	}
}

// setSelection replaces the selection, whose earlier keys have been checked after each poll.
func (a *subscriptionAuthorizer) setSelection(keys kv.RangeSet) error {
	a.keys, a.hasSelection, a.checked = keys, true, nil
	return a.checkSelection()
}

func (a *subscriptionAuthorizer) checkSelection() error {
	granted := a.guard.getGrant()
	if !a.hasSelection || granted == a.checked {
		return nil
	}
	err := cmp.Or(a.guard.checkStream(), a.guard.service.checkRequest(*granted, KeyAccess, a.keys))
	if err == nil {
		a.checked = granted
	}
	return err
}

// takeAccessChange returns that field of the next response. It must follow a successful checkSelection.
func (a *subscriptionAuthorizer) takeAccessChange() []byte {
	if !a.hasSelection || a.checked.access == a.sentAccess {
		return nil
	}
	a.sentAccess = a.checked.access
	if !a.guard.stream.IsFromProxy() {
		return nil
	}
	return a.sentAccess.EncodeForProxy()
}
