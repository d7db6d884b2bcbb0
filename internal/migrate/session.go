package migrate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/api/migrationpb"
)

const (
	// A step ends at the first revision after stepBytes. Only a single version makes a message exceed messageBytes.
	stepBytes    = 2 << 20
	messageBytes = 256 << 10
)

// connection gives each unary call a timeout, and names the server in its error.
type connection struct {
	grpc.ClientConnInterface
	name    string
	timeout time.Duration
}

func (c connection) Invoke(ctx context.Context, method string, request, response any, options ...grpc.CallOption) error {
	ctx, cancel := context.WithTimeout(ctx, c.timeout)
	defer cancel()
	return c.wrapError(c.ClientConnInterface.Invoke(ctx, method, request, response, append(options, grpc.MaxCallRecvMsgSize(math.MaxInt32))...))
}

func (c connection) wrapError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s: %w", c.name, err)
}

// readHeader returns the header of a linearizable read.
func (c connection) readHeader(ctx context.Context) (*pb.ResponseHeader, error) {
	response, err := pb.NewKVClient(c).Range(ctx, &pb.RangeRequest{Key: []byte{0}, CountOnly: true})
	return response.GetHeader(), err
}

// withLocalReads keeps the members from forwarding reads to etcd.
func withLocalReads(ctx context.Context) context.Context {
	return metadata.AppendToOutgoingContext(ctx, migrationpb.LocalReadKey, "true")
}

// session is one epoch.
type session struct {
	*Migrator
	// etcd and store are the selected elements of etcdMembers and storeMembers.
	etcd, store               connection
	etcdMembers, storeMembers []connection
	storeClusterID            uint64
	// stepMutex serializes steps. state is the result of the last one.
	stepMutex sync.Mutex
	state     atomic.Pointer[migrationpb.State]
	// compactRevision is the last one that copyCompaction has read.
	compactRevision int64
	// copiedLeases maps the id of a lease to the TTL that the store was last sent.
	copiedLeases map[int64]int64
}

func (s *session) getState() *migrationpb.State { return s.state.Load() }

func (s *session) startEpoch(ctx context.Context, access [][]byte) error {
	etcdHeader, err := s.etcd.readHeader(ctx)
	if err != nil {
		return err
	}
	err = s.applyStep(ctx, &migrationpb.Step{
		Access: access,
		Source: &migrationpb.Source{ClusterId: etcdHeader.ClusterId, Endpoints: []byte(strings.Join(s.EtcdEndpoints, ",")), OwnerId: s.ownerID},
	})
	if err != nil {
		return err
	}
	s.lastState, s.hasStartedEpoch = s.getState(), true
	return s.removeEarlierFences(ctx)
}

// applyStep keeps the revision and the phase if step has none.
func (s *session) applyStep(ctx context.Context, step *migrationpb.Step) error {
	s.stepMutex.Lock()
	defer s.stepMutex.Unlock()
	err := s.sendStep(ctx, step)
	if errors.Is(err, rpctypes.ErrGRPCUserEmpty) {
		// An earlier step has enabled authentication. The denial makes the connection log in for its next call.
		err = s.sendStep(ctx, step)
	}
	return err
}

// sendStep requires stepMutex.
func (s *session) sendStep(ctx context.Context, step *migrationpb.Step) error {
	ctx, cancel := context.WithTimeout(ctx, s.RequestTimeout)
	defer cancel()
	stream, err := migrationpb.NewMigrationClient(s.store).ApplyStep(ctx)
	if err != nil {
		return s.store.wrapError(err)
	}
	state := s.getState()
	message, sizeBytes := &migrationpb.Step{
		Source: step.Source, Epoch: state.Epoch, PreviousRevision: state.Revision, Leases: step.Leases,
		Revision: cmp.Or(step.Revision, state.Revision), Phase: cmp.Or(step.Phase, state.Phase), CompactRevision: step.CompactRevision,
	}, 0
	for part := range slices.Chunk(slices.Concat(step.Access...), messageBytes) {
		message.Access = [][]byte{part}
		_ = stream.Send(message)
		message = &migrationpb.Step{}
	}
	for _, version := range step.Versions {
		if sizeBytes+len(version) > messageBytes {
			_ = stream.Send(message) // A failure ends the stream, and CloseAndRecv returns its cause.
			message, sizeBytes = &migrationpb.Step{}, 0
		}
		message.Versions = append(message.Versions, version)
		sizeBytes += len(version)
	}
	_ = stream.Send(message)
	state, err = stream.CloseAndRecv()
	if err == nil {
		s.state.Store(state)
	} else if status.Code(err) == codes.ResourceExhausted && strings.Contains(err.Error(), "larger than max") {
		// Without the status code, repeatAttempts does not retry.
		err = fmt.Errorf("%s; restart every member with etcd's --max-request-bytes, and repeat the command", status.Convert(err).Message())
	}
	return s.store.wrapError(err)
}

// stepWriter groups versions, in revision order, into steps of whole revisions.
type stepWriter struct {
	session   *session
	versions  [][]byte
	revision  int64
	sizeBytes int
}

func (w *stepWriter) addVersion(ctx context.Context, revision int64, encoded []byte) error {
	if w.sizeBytes >= stepBytes && revision != w.revision {
		err := w.flushStep(ctx)
		if err != nil {
			return err
		}
	}
	w.versions, w.revision = append(w.versions, encoded), revision
	w.sizeBytes += len(encoded)
	return nil
}

// flushStep requires that the last revision is complete.
func (w *stepWriter) flushStep(ctx context.Context) error {
	step := &migrationpb.Step{Versions: w.versions, Revision: w.revision}
	w.versions, w.sizeBytes = nil, 0
	return w.session.applyStep(ctx, step)
}
