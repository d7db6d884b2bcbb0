package api

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/internal/api/limit"
	"github.com/voskar-cloud/revstore/internal/grpcserver"
	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/rpcmeta"
	"github.com/voskar-cloud/revstore/internal/wire"
)

// newReservation returns the budget of a response to the call of ctx.
func (s *service) newReservation(ctx context.Context) *limit.Reservation {
	return s.limiter.NewReservation(
		ctx, s.gatewayCalls.FindCall(metadata.ValueFromIncomingContext(ctx, rpcmeta.GatewayCallKey)),
	)
}

// reserveRequest is that function of grpcserver.Config.
func (s *service) reserveRequest(stream *grpcserver.Stream, sizeBytes int) (release func(), err error) {
	if s.gatewayCalls.FindCall(stream.ListMetadata(rpcmeta.GatewayCallKey)) != nil {
		return func() {}, nil // The charge of its HTTP body covers it.
	}
	return s.limiter.ReserveRequest(stream, sizeBytes)
}

// readWithBudget returns the response of read, which may be called several times, and the reservation that holds it.
func readWithBudget[Response any](
	ctx context.Context, s *service, read func(*limit.Reservation) (Response, error),
) (response Response, budget *limit.Reservation, err error) {
	budget = s.newReservation(ctx)
	err = budget.RunRead(func() (err error) {
		result, err := read(budget)
		if err == nil { // A call that waits for memory must hold no part of its response.
			response = result
		}
		return err
	})
	return response, budget, err
}

// serveRead returns the response of a linearizable read, for a handler of replaceHandler.
func (s *service) serveRead(ctx context.Context, read func(*limit.Reservation) (any, error)) (any, error) {
	err := s.prepareRead(ctx, false)
	if err != nil {
		return nil, err
	}
	response, budget, err := readWithBudget(ctx, s, read)
	if err != nil {
		return nil, err
	}
	return s.encodeIfReserved(response, budget)
}

// chargeResponse returns handler with a reservation for a response that has none. A read that must wait for it discards
// its response, and runs again.
func (s *service) chargeResponse(method string, handler grpc.UnaryHandler) grpc.UnaryHandler {
	if methodPolicies[method].reservesInHandler {
		return handler
	}
	return func(ctx context.Context, request any) (any, error) {
		response, err := handler(ctx, request)
		if err != nil || measureResponse(response) <= mvcc.UnaccountedBytes {
			return response, err
		}
		budget := s.newReservation(ctx)
		if isRepeatable(method, request) {
			err = budget.RunRead(func() (err error) {
				if response == nil {
					response, err = handler(ctx, request)
				}
				if err == nil && !budget.Reserve(measureResponse(response)) {
					response, err = nil, mvcc.ErrBudgetExceeded
				}
				return err
			})
		} else {
			err = budget.ReserveResult(measureResponse(response))
		}
		if err != nil {
			return nil, err
		}
		return s.encodeIfReserved(response, budget)
	}
}

// measureResponse returns the memory of response and its encoding, or zero if it is encoded and so has its reservation.
func measureResponse(response any) int {
	message, _ := response.(proto.Message)
	return 2 * proto.Size(message)
}

// isRepeatable reports whether a call has no effect.
func isRepeatable(method string, request any) bool {
	return methodPolicies[method].check == checkAfterRead || isReadRequest(request)
}

// encodeIfReserved returns response, or its encoding if that has to carry the memory of budget.
func (s *service) encodeIfReserved(response any, budget *limit.Reservation) (any, error) {
	if !budget.HasMemory() {
		return response, nil
	}
	defer budget.ReleaseMemory()
	message, hasHeader := response.(interface{ GetHeader() *pb.ResponseHeader })
	if hasHeader {
		s.fillHeader(message.GetHeader())
	}
	encoded, err := wire.Codec{}.Marshal(response)
	if err != nil {
		return nil, err
	}
	return budget.TransferTo(encoded), nil
}

// compressResponse returns what stream must send for response, which it consumes.
func compressResponse(stream *grpcserver.Stream, response any) any {
	message, err := wire.Codec{}.Marshal(response)
	if err != nil {
		return response // The send reports err.
	}
	return limit.MarkMessage(stream.CompressMessage(message))
}
