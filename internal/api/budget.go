package api

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/metadata"

	"github.com/voskar-cloud/revstore/internal/api/limit"
	"github.com/voskar-cloud/revstore/internal/grpcserver"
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
		response, err = read(budget)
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
