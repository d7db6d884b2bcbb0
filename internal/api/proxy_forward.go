package api

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

func (s *service) forwardRangeStream(request *pb.RangeRequest, stream pb.KV_RangeStreamServer) error {
	return s.Proxy.ForwardRangeStream(request, stream)
}

// continuedRangeStream ends with the summary of the whole range, of which the upstream server reads only the rest.
type continuedRangeStream struct {
	pb.KV_RangeStreamServer
	summary *pb.RangeResponse
}

func (s continuedRangeStream) Send(chunk *pb.RangeStreamResponse) error {
	if chunk.RangeResponse.Header != nil {
		s.summary.Kvs, chunk.RangeResponse = chunk.RangeResponse.Kvs, s.summary
	}
	return s.KV_RangeStreamServer.Send(chunk)
}
