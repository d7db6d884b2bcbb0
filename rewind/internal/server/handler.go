package server

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/util/validation"
	"k8s.io/apiserver/pkg/endpoints/handlers/responsewriters"
	apirequest "k8s.io/apiserver/pkg/endpoints/request"
	"k8s.io/klog/v2"

	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/rewind/internal/protocol"
	"github.com/voskar-cloud/revstore/rewind/internal/view"
)

// maxRequestBytes is the limit of kube-apiserver.
const maxRequestBytes = 3 << 20

// method answers the JSON of a request with that of a response.
type method func(ctx context.Context, callerView *view.View, body []byte) ([]byte, error)

var methods = map[string]method{
	protocol.MethodRange:             newMethod((*view.View).Range),
	protocol.MethodTxn:               newMethod((*view.View).Txn),
	protocol.MethodListVersions:      newMethod((*view.View).ListVersions),
	protocol.MethodResolveTime:       newMethod((*view.View).ResolveTime),
	protocol.MethodGetRetention:      newMethod((*view.View).GetRetention),
	protocol.MethodCheckAccess:       newMethod((*view.View).CheckAccess),
	protocol.MethodCheckDependencies: newMethod((*view.View).CheckDependencies),
}

func newMethod[Request, Response any](call func(*view.View, context.Context, *Request) (*Response, error)) method {
	return func(ctx context.Context, callerView *view.View, body []byte) ([]byte, error) {
		request := new(Request)
		if err := protocol.DecodeMessage(body, request); err != nil {
			return nil, fmt.Errorf("%w: %w", view.ErrInvalidRequest, err)
		}
		response, err := call(callerView, ctx, request)
		if err != nil {
			return nil, err
		}
		return protocol.EncodeMessage(response)
	}
}

// queryHandler serves the requests that the filters of k8s.io/apiserver have authenticated and authorized.
type queryHandler struct{ source *view.Source }

func (h queryHandler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	response, err := h.answerQuery(writer, request)
	if err != nil {
		responsewriters.ErrorNegotiated(convertError(request, err), codecs, groupVersion, writer, request)
		return
	}
	writer.Header().Set("Content-Type", "application/json")
	_, _ = writer.Write(response) // It fails only if the caller has gone.
}

// answerQuery takes the namespace from the attributes that were authorized, and does not parse the URL again.
func (h queryHandler) answerQuery(writer http.ResponseWriter, request *http.Request) ([]byte, error) {
	ctx := client.WithHistory(request.Context())
	attributes, _ := apirequest.RequestInfoFrom(ctx)
	caller, _ := apirequest.UserFrom(ctx)
	resource, call := groupVersion.WithResource(attributes.Resource).GroupResource(), methods[attributes.Name]
	switch {
	case attributes.Resource != protocol.QueryResource || attributes.Subresource != "":
		return nil, apierrors.NewNotFound(resource, attributes.Name)
	case attributes.Verb != protocol.QueryVerb:
		return nil, apierrors.NewMethodNotSupported(resource, attributes.Verb)
	case call == nil:
		return nil, apierrors.NewNotFound(resource, attributes.Name)
	case len(validation.IsDNS1123Label(attributes.Namespace)) > 0:
		return nil, fmt.Errorf(
			"%w: the namespace is %q, expected a DNS label",
			view.ErrInvalidRequest,
			attributes.Namespace,
		)
	}
	body, err := io.ReadAll(http.MaxBytesReader(writer, request.Body, maxRequestBytes))
	if err != nil {
		return nil, fmt.Errorf("%w: read a body of at most %d bytes: %w", view.ErrInvalidRequest, maxRequestBytes, err)
	}
	callerView, err := h.source.OpenView(ctx, caller, attributes.Namespace)
	if err != nil {
		return nil, err
	}
	return call(ctx, callerView, body)
}

// convertError passes on only the errors that are about the request or the window. Any other may name a hidden key.
func convertError(request *http.Request, err error) error {
	var storeStatus *status.Status
	gapErr, isGap := errors.AsType[*client.HistoryGapError](err)
	switch {
	case apierrors.IsNotFound(err) || apierrors.IsMethodNotSupported(err):
		return err
	case errors.Is(err, view.ErrInvalidRequest):
		return apierrors.NewBadRequest(err.Error())
	case isGap:
		storeStatus, _ = status.New(codes.OutOfRange, gapErr.Error()).WithDetails(gapErr.Gap) // The code is not OK.
	case errors.Is(err, rpctypes.ErrCompacted):
		storeStatus = status.Convert(rpctypes.ErrGRPCCompacted)
	case errors.Is(err, rpctypes.ErrFutureRev):
		storeStatus = status.Convert(rpctypes.ErrGRPCFutureRev)
	default:
		klog.ErrorS(err, "A query has failed", "path", request.URL.Path)
		return apierrors.NewServiceUnavailable("rewind-apiserver could not read the history; its log has the cause")
	}
	converted := apierrors.NewResourceExpired(storeStatus.Message())
	converted.ErrStatus.Details = &metav1.StatusDetails{Causes: []metav1.StatusCause{
		{Type: protocol.CauseStoreStatus, Message: protojson.Format(storeStatus.Proto())},
	}}
	return converted
}
