package api_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/internal/api"
	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/protofield"
	"github.com/voskar-cloud/revstore/internal/storage/memory"
	"github.com/voskar-cloud/revstore/internal/storage/segment"
	"github.com/voskar-cloud/revstore/internal/vfs/memfs"
)

var (
	boundaryIntegers = []int64{math.MinInt64, math.MinInt32, -4, -1, 9_000_000_000, math.MaxInt32, 1 << 60, math.MaxInt64 - 1, math.MaxInt64}
	boundaryStrings  = []string{
		"", "\x00", "a", "a", "a\x00", "b", "b", "c", "\xff\xff", strings.Repeat("b", 300), strings.Repeat("b", 1<<16),
		// Page tokens at revision 3 and at the lowest revision.
		"\x01\x00\x00\x00\x00\x00\x00\x00\x03\x00\x00\x00\x01a", "\x01\x80\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00",
	}
)

func drawElement[T any](random *rand.Rand, elements []T) T {
	return elements[random.IntN(len(elements))]
}

// drawMessage returns an encoded message with boundary values, repeated or missing fields and wrong wire types.
func drawMessage(random *rand.Rand, descriptor protoreflect.MessageDescriptor, maxDepth int) (encoded []byte) {
	fields := descriptor.Fields()
	oneofIndex := random.Int()
	for index := range fields.Len() {
		field, count := fields.Get(index), random.IntN(3)/2
		if oneof := field.ContainingOneof(); oneof != nil {
			if count = random.IntN(20) / 19; oneof.Fields().Get(oneofIndex%oneof.Fields().Len()) == field {
				count = 1
			}
		} else if field.IsList() {
			count = min(random.IntN(3), max(maxDepth, 0))
		} else if field.Name() == "key" {
			count = 1
		}
		for range count {
			encoded = appendRandomField(random, encoded, field, maxDepth)
		}
	}
	return encoded
}

func appendRandomField(random *rand.Rand, encoded []byte, field protoreflect.FieldDescriptor, maxDepth int) []byte {
	switch number := field.Number(); {
	case random.IntN(30) == 0:
		return protowire.AppendFixed32(protowire.AppendTag(encoded, number, protowire.Fixed32Type), 0)
	case field.Name() == "watch_request":
		return protofield.AppendBytes(encoded, number, drawMessage(random, (&pb.WatchRequest{}).ProtoReflect().Descriptor(), maxDepth))
	case field.Message() != nil:
		return protofield.AppendBytes(encoded, number, drawMessage(random, field.Message(), maxDepth-1))
	case field.Kind() == protoreflect.BytesKind || field.Kind() == protoreflect.StringKind:
		return protofield.AppendBytes(encoded, number, []byte(drawElement(random, boundaryStrings)))
	case field.Kind() == protoreflect.BoolKind:
		return protofield.AppendInteger(encoded, number, random.Int64N(2))
	case random.IntN(4) == 0:
		return protofield.AppendInteger(encoded, number, drawElement(random, boundaryIntegers))
	default:
		return protofield.AppendInteger(encoded, number, random.Int64N(drawElement(random, []int64{3, 5, 30})))
	}
}

// listFuzzedMethods returns the methods that localBackend supports. Those that write keys are repeated.
func listFuzzedMethods() (methods []protoreflect.MethodDescriptor) {
	etcd, history := pb.File_rpc_proto.Services(), (&historypb.Version{}).ProtoReflect().Descriptor().ParentFile().Services()
	extraCounts := map[protoreflect.Name]int{"MoveLeader": -1, "Attest": -1, "Put": 5, "Txn": 10, "Restore": 5}
	for _, service := range []protoreflect.ServiceDescriptor{
		etcd.ByName("KV"), etcd.ByName("Watch"), etcd.ByName("Lease"), etcd.ByName("Maintenance"), history.ByName("History"),
	} {
		for index := range service.Methods().Len() {
			method := service.Methods().Get(index)
			for range 1 + extraCounts[method.Name()] {
				methods = append(methods, method)
			}
		}
	}
	return methods
}

// sendEncodedRequest returns the call's error. It leaves a watch running until ctx ends.
func sendEncodedRequest(ctx context.Context, connection *grpc.ClientConn, method protoreflect.MethodDescriptor, encoded []byte) error {
	fullMethod := fmt.Sprintf("/%s/%s", method.Parent().FullName(), method.Name())
	stream, err := connection.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true}, fullMethod, grpc.MaxCallRecvMsgSize(math.MaxInt32))
	if err != nil {
		return err
	}
	request := &emptypb.Empty{}
	request.ProtoReflect().SetUnknown(encoded)
	if err = stream.SendMsg(request); strings.HasPrefix(string(method.Name()), "Watch") {
		return err
	}
	for err == nil {
		err = stream.RecvMsg(&emptypb.Empty{})
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// FuzzRequests sends the requests that seed generates, some with suffix appended. No request may cause a storage or apply
// error, and both a member that builds no responses and a restarted one must reach the same state.
func FuzzRequests(f *testing.F) {
	for seed := range uint64(20) {
		f.Add(seed, []byte{})
	}
	f.Add(uint64(20), []byte("\x13\x14\x1d\x00\x00\x00\x00")) // Field 2 as a group, and field 3 as a fixed32.
	f.Add(uint64(21), []byte("\x12\x7f"))                     // A truncated field.
	methods := listFuzzedMethods()
	f.Fuzz(func(t *testing.T, seed uint64, suffix []byte) {
		random, disk := rand.New(rand.NewPCG(seed, 0)), memfs.New(seed)
		options := segment.Options{FileBytes: 4 << 10, StepBytes: 4 << 10}
		engine, err := options.Open(disk, "/store")
		require.NoError(t, err)
		server := startTestServerOn(t, api.Config{}, engine)
		for index := range 300 {
			method := drawElement(random, methods)
			request := drawMessage(random, method.Input(), 6)
			if random.IntN(8) == 0 {
				request = append(request, suffix...)
			}
			err := sendEncodedRequest(server.ctx, server.connection, method, request)
			require.NotContains(t, []codes.Code{codes.Unavailable, codes.Unknown, codes.DeadlineExceeded}, grpcstatus.Code(err),
				"request %d, %s: %v", index, method.Name(), err)
		}

		store := server.backend.store
		expected, err := store.HashKeys(0, mvcc.NewUnsharedBudget())
		require.NoError(t, err)
		follower, err := mvcc.Open(memory.New(), nil, nil)
		require.NoError(t, err)
		_, err = follower.Apply([]mvcc.Batch{{Commands: server.backend.commands}})
		require.NoError(t, err)

		require.NoError(t, errors.Join(engine.Checkpoint(store.MarshalState())(), engine.Close()))
		engine, err = options.Open(disk, "/store")
		require.NoError(t, err)
		defer engine.Close()
		restarted, err := mvcc.Open(engine, engine.GetMetadata(), nil)
		require.NoError(t, err)
		for _, member := range []*mvcc.Store{follower, restarted} {
			actual, err := member.HashKeys(0, mvcc.NewUnsharedBudget())
			require.NoError(t, err)
			require.Equal(t, expected.Hash, actual.Hash)
			require.Equal(t, store.GetHash(), member.GetHash())
		}
	})
}
