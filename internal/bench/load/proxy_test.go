package load_test

import (
	"errors"
	"io"
	"net"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/voskar-cloud/revstore/internal/bench/rpc"
)

// responseFilter returns the messages to send instead of response, or an error that ends the call.
type responseFilter func(response proto.Message) ([]proto.Message, error)

func newMessage(descriptor protoreflect.MessageDescriptor) proto.Message {
	messageType, _ := protoregistry.GlobalTypes.FindMessageByName(descriptor.FullName())
	return messageType.New().Interface()
}

// startProxy serves every gRPC method of endpoint. It passes one response at a time through filter.
func startProxy(t *testing.T, endpoint string, filter responseFilter) string {
	upstream, err := grpc.NewClient(rpc.GetAddress(endpoint), grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	var mutex sync.Mutex
	server := grpc.NewServer(grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
		return forwardCall(upstream, stream, func(response proto.Message) ([]proto.Message, error) {
			mutex.Lock()
			defer mutex.Unlock()
			return filter(response)
		})
	}))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() {
		server.Stop()
		_ = upstream.Close()
	})
	return listener.Addr().String()
}

func forwardCall(upstream *grpc.ClientConn, stream grpc.ServerStream, filter responseFilter) error {
	name, _ := grpc.MethodFromServerStream(stream)
	descriptor, err := protoregistry.GlobalFiles.FindDescriptorByName(protoreflect.FullName(strings.ReplaceAll(name[1:], "/", ".")))
	if err != nil {
		return err
	}
	method := descriptor.(protoreflect.MethodDescriptor)
	call, err := upstream.NewStream(stream.Context(), &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, name)
	if err != nil {
		return err
	}
	go func() {
		for request := newMessage(method.Input()); stream.RecvMsg(request) == nil && call.SendMsg(request) == nil; {
			request = newMessage(method.Input())
		}
		_ = call.CloseSend()
	}()
	for {
		response := newMessage(method.Output())
		if err := call.RecvMsg(response); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		responses, err := filter(response)
		if err != nil {
			return err
		}
		for _, response := range responses {
			if err := stream.SendMsg(response); err != nil {
				return err
			}
		}
	}
}
