package api

import (
	"errors"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/internal/auth"
	"github.com/voskar-cloud/revstore/internal/protofield"
)

// A relay sends the renewals of all its clients in one call, so it adds fields to etcd's messages: the values of
// rpcmeta.CallerKey to a request, and to a response the status that denies only that renewal.
const (
	renewalCallerField       = 1000
	renewalErrorCodeField    = 1000
	renewalErrorMessageField = 1001
)

// isShared reports whether the stream is that of a relay.
func (c *renewalCall) isShared() bool {
	return c.guard.stream.IsFromMember() || c.guard.stream.IsFromProxy()
}

// canDenyRenewals is false where the users and roles can be outdated, and the next server checks the caller.
func (c *renewalCall) canDenyRenewals() bool {
	return c.Backend.GetStatus().IsServing && (c.Proxy == nil || !c.isShared())
}

// hasExpiredToken reports whether only its age makes the token of granted invalid. The next server does not check that.
func (c *renewalCall) hasExpiredToken(granted grant) bool {
	return !c.isShared() && c.identifyCallerWith(granted.access, c.guard.stream, false).err == nil
}

// replaceCallerFields returns the credentials of request, whose unknown fields it replaces by those for the next server.
func (c *renewalCall) replaceCallerFields(request *pb.LeaseKeepAliveRequest) (chain []auth.Credentials) {
	isShared := c.isShared()
	for fields := (protofield.Reader{Remaining: request.ProtoReflect().GetUnknown()}); isShared && fields.ReadField(); {
		if fields.Number == renewalCallerField {
			chain = append(chain, auth.DecodeCredentials(string(fields.Bytes)))
		}
	}
	if isShared && len(chain) == 0 {
		chain = []auth.Credentials{{}}
	}
	chain = c.guard.stream.AppendCredentials(chain)

	var encoded []byte
	if slices.ContainsFunc(
		chain,
		func(hop auth.Credentials) bool { return hop.Token != "" || hop.CertificateName != "" },
	) {
		for _, credentials := range chain {
			encoded = protofield.AppendBytes(encoded, renewalCallerField, []byte(credentials.Encode()))
		}
	}
	request.ProtoReflect().SetUnknown(encoded)
	return chain
}

// identifyRenewal takes a result of replaceCallerFields.
func (c *renewalCall) identifyRenewal(chain []auth.Credentials) grant {
	// Only the guard knows whether the token of the stream had expired at its start.
	if granted := *c.guard.getGrant(); !c.isShared() || errors.Is(granted.err, auth.ErrUntrustedProxy) {
		return granted
	}
	access := c.getAccess()
	if !access.NeedsIdentity() {
		return newGrant(access, auth.Identity{}, nil)
	}
	caller, err := c.identifyChain(access, chain, false)
	return newGrant(access, caller, err)
}

// newDeniedRenewal returns the response that stands for denial until it reaches the client's own stream.
func newDeniedRenewal(request *pb.LeaseKeepAliveRequest, denial error) *pb.LeaseKeepAliveResponse {
	response, cause := &pb.LeaseKeepAliveResponse{
		Header: &pb.ResponseHeader{}, ID: request.ID,
	}, grpcstatus.Convert(denial)
	encoded := protofield.AppendInteger(nil, renewalErrorCodeField, int64(cause.Code()))
	response.ProtoReflect().SetUnknown(
		protofield.AppendBytes(encoded, renewalErrorMessageField, []byte(cause.Message())),
	)
	return response
}

// decodeRenewalDenial returns the argument of newDeniedRenewal, or nil for another response.
func decodeRenewalDenial(response proto.Message) error {
	code, message := codes.OK, ""
	for fields := (protofield.Reader{Remaining: response.ProtoReflect().GetUnknown()}); fields.ReadField(); {
		switch fields.Number {
		case renewalErrorCodeField:
			code = codes.Code(fields.Integer)
		case renewalErrorMessageField:
			message = string(fields.Bytes)
		}
	}
	return grpcstatus.Error(code, message)
}
