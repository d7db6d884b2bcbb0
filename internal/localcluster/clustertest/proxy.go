package clustertest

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
)

// ProxyHooks intercept the calls that a proxy forwards. Each is optional, and its error ends the call.
type ProxyHooks struct {
	// BeforeCall runs before the server receives a call of method, which is a full gRPC method name.
	BeforeCall func(method string) error
	// EditRequest may change request before the server receives it. Its calls may overlap.
	EditRequest func(request proto.Message)
	// FilterResponse returns the messages to send instead of response. Its calls do not overlap.
	FilterResponse func(response proto.Message) ([]proto.Message, error)
	// NewResponseFilter returns a replacement of FilterResponse for each call, which can keep state of that call.
	NewResponseFilter func() func(response proto.Message) ([]proto.Message, error)
}

type proxy struct {
	hooks       ProxyHooks
	upstream    *grpc.ClientConn
	filterMutex sync.Mutex
}

// StartProxy serves every gRPC method of endpoint, which must not use TLS, until the test ends. It returns its address.
func StartProxy(t testing.TB, endpoint string, hooks ProxyHooks) string {
	t.Helper()
	upstream, err := grpc.NewClient(strings.TrimPrefix(endpoint, "http://"), grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	server := grpc.NewServer(grpc.UnknownServiceHandler((&proxy{hooks: hooks, upstream: upstream}).forwardCall))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() {
		server.Stop()
		_ = upstream.Close()
	})
	return listener.Addr().String()
}

func (p *proxy) forwardCall(_ any, stream grpc.ServerStream) error {
	name, _ := grpc.MethodFromServerStream(stream)
	if p.hooks.BeforeCall != nil {
		if err := p.hooks.BeforeCall(name); err != nil {
			return err
		}
	}
	descriptor, err := protoregistry.GlobalFiles.FindDescriptorByName(protoreflect.FullName(strings.ReplaceAll(name[1:], "/", ".")))
	if err != nil {
		return err
	}
	method := descriptor.(protoreflect.MethodDescriptor)
	call, err := p.upstream.NewStream(stream.Context(), &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, name)
	if err != nil {
		return err
	}
	go func() {
		for request := newMessage(method.Input()); stream.RecvMsg(request) == nil; request = newMessage(method.Input()) {
			if p.hooks.EditRequest != nil {
				p.hooks.EditRequest(request)
			}
			if call.SendMsg(request) != nil {
				break
			}
		}
		_ = call.CloseSend()
	}()
	filterResponse := p.filterResponse
	if p.hooks.NewResponseFilter != nil {
		filterResponse = p.hooks.NewResponseFilter()
	}
	for {
		response := newMessage(method.Output())
		if err := call.RecvMsg(response); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		responses, err := filterResponse(response)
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

func (p *proxy) filterResponse(response proto.Message) ([]proto.Message, error) {
	if p.hooks.FilterResponse == nil {
		return []proto.Message{response}, nil
	}
	p.filterMutex.Lock()
	defer p.filterMutex.Unlock()
	return p.hooks.FilterResponse(response)
}

func newMessage(descriptor protoreflect.MessageDescriptor) proto.Message {
	messageType, _ := protoregistry.GlobalTypes.FindMessageByName(descriptor.FullName())
	return messageType.New().Interface()
}
