// Package plugin connects revctl's commands to kube-apiserver. They read the user's view from rewind-apiserver, and
// write with the user's own credentials, so the plugin has no privilege and enforces no permission.
package plugin

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"path"
	"strings"

	"github.com/spf13/pflag"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	rpcstatus "google.golang.org/genproto/googleapis/rpc/status"
	"google.golang.org/grpc"
	"google.golang.org/grpc/status"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/util/validation"
	"k8s.io/client-go/kubernetes/scheme"
	"k8s.io/client-go/rest"
	"k8s.io/client-go/tools/clientcmd"

	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/plan"
	"github.com/voskar-cloud/revstore/internal/kube/scan"
	"github.com/voskar-cloud/revstore/rewind/internal/protocol"
)

// historyRole is the ClusterRole of deploy/rewind-apiserver.yaml.
const historyRole = "revstore:history-reader"

// repeatedFlagNames select a cluster and a user, and hold no secret.
var repeatedFlagNames = []string{
	clientcmd.RecommendedConfigPathFlag,
	clientcmd.FlagContext, clientcmd.FlagClusterName, clientcmd.FlagAuthInfoName,
	clientcmd.FlagAPIServer, clientcmd.FlagCAFile, clientcmd.FlagCertFile, clientcmd.FlagKeyFile,
	clientcmd.FlagInsecure, clientcmd.FlagTLSServerName, clientcmd.FlagImpersonate,
}

// Gateway implements revctl.Gateway.
type Gateway struct {
	// Warnings receives those of the API server.
	Warnings io.Writer

	kubeconfig clientcmd.ClientConfig
	// Connect sets the remaining fields.
	api       *rest.RESTClient
	store     *scan.Store
	namespace string
	// secretAccess is the answer for all Secrets of the namespace.
	secretAccess protocol.AccessResponse
	// servedResources describes each resource that the last checked plan writes, under its path.
	servedResources map[string]servedResource
	// lostOwners is the result of planLostOwners for the last checked plan.
	lostOwners map[*plan.Step][]metav1.OwnerReference
}

// RegisterFlags implements revctl.Gateway.
func (g *Gateway) RegisterFlags(flags *pflag.FlagSet) *pflag.FlagSet {
	rules, overrides := clientcmd.NewDefaultClientConfigLoadingRules(), &clientcmd.ConfigOverrides{}
	names := clientcmd.RecommendedConfigOverrideFlags("")
	names.ContextOverrideFlags.Namespace.LongName, names.ClusterOverrideFlags.APIServer.ShortName = "", "s"
	clientcmd.BindOverrideFlags(overrides, flags, names)
	flags.StringVar(&rules.ExplicitPath, clientcmd.RecommendedConfigPathFlag, "", "path of the kubeconfig file")
	g.kubeconfig = clientcmd.NewNonInteractiveDeferredLoadingClientConfig(rules, overrides)
	repeated := pflag.NewFlagSet("repeated", pflag.ContinueOnError)
	for _, name := range repeatedFlagNames {
		repeated.AddFlag(flags.Lookup(name))
	}
	return repeated
}

// GetDefaultNamespace implements revctl.Gateway.
func (g *Gateway) GetDefaultNamespace() (string, error) {
	namespace, _, err := g.kubeconfig.Namespace()
	return namespace, err
}

// Connect implements revctl.Gateway.
func (g *Gateway) Connect(ctx context.Context, namespace string) (connection *client.Client, prefix string, err error) {
	if problems := validation.IsDNS1123Label(namespace); len(problems) > 0 {
		return nil, "", fmt.Errorf("--namespace is %q: %s", namespace, strings.Join(problems, "; "))
	}
	config, err := g.kubeconfig.ClientConfig()
	if err != nil {
		return nil, "", err
	}
	// The planner bounds its concurrent requests itself.
	config.QPS, config.NegotiatedSerializer = -1, scheme.Codecs.WithoutConversion()
	config.WarningHandler = rest.NewWarningWriter(g.Warnings, rest.WarningWriterOptions{Deduplicate: true})
	if g.api, err = rest.UnversionedRESTClientFor(config); err != nil {
		return nil, "", err
	}
	g.namespace = namespace
	err = g.sendQuery(ctx, protocol.MethodCheckAccess, &protocol.AccessRequest{Path: kube.PathSecrets}, &g.secretAccess)
	if err != nil {
		return nil, "", err
	}
	// The interceptor answers every call, so the client never dials.
	connection, err = client.New(
		clientv3.Config{Endpoints: []string{"view"}, Logger: zap.NewNop(), DialOptions: []grpc.DialOption{
			grpc.WithChainUnaryInterceptor(g.interceptCall),
			grpc.WithContextDialer(
				func(context.Context, string) (net.Conn, error) { return nil, errors.ErrUnsupported },
			),
		}},
	)
	g.store = scan.NewStore(connection, g.secretAccess.Prefix)
	return connection, g.secretAccess.Prefix, err
}

func (g *Gateway) interceptCall(
	ctx context.Context,
	method string,
	request, response any,
	_ *grpc.ClientConn,
	_ grpc.UnaryInvoker,
	_ ...grpc.CallOption,
) error {
	if txn, isTxn := request.(*pb.TxnRequest); isTxn {
		return g.sendTxn(ctx, txn, response.(*pb.TxnResponse))
	}
	return g.sendQuery(ctx, path.Base(method), request, response)
}

// sendTxn repeats the reads for which a response had no room.
func (g *Gateway) sendTxn(ctx context.Context, request *pb.TxnRequest, response *pb.TxnResponse) error {
	err := g.sendQuery(ctx, protocol.MethodTxn, request, response)
	for reads := request.GetSuccess(); err == nil && len(response.Responses) < len(reads); {
		var next pb.TxnResponse
		err = g.sendQuery(ctx, protocol.MethodTxn, &pb.TxnRequest{Success: reads[len(response.Responses):]}, &next)
		response.Responses = append(response.Responses, next.Responses...)
	}
	return err
}

// sendQuery returns an error about the history window as the store would.
func (g *Gateway) sendQuery(ctx context.Context, method string, request, response any) error {
	body, err := protocol.EncodeMessage(request)
	if err != nil {
		return err
	}
	result := g.api.Post().AbsPath("/apis", protocol.Group, protocol.Version).Namespace(g.namespace).
		Resource(protocol.QueryResource).Name(method).SetHeader("Content-Type", "application/json").Body(body).Do(ctx)
	err = result.Error()
	cause, isStoreStatus := apierrors.StatusCause(err, protocol.CauseStoreStatus)
	var storeStatus rpcstatus.Status
	switch {
	case err == nil:
		body, _ = result.Raw()
		return protocol.DecodeMessage(body, response)
	case isStoreStatus && protocol.DecodeMessage([]byte(cause.Message), &storeStatus) == nil:
		return status.ErrorProto(&storeStatus)
	case apierrors.IsNotFound(err):
		return fmt.Errorf("the cluster does not serve %s/%s; an administrator must install rewind-apiserver",
			protocol.Group, protocol.Version)
	case apierrors.IsForbidden(err) && strings.Contains(err.Error(), protocol.QueryResource):
		return fmt.Errorf(
			"%w\nAn administrator can bind the ClusterRole %s to you in namespace %s",
			err,
			historyRole,
			g.namespace,
		)
	}
	return fmt.Errorf("query rewind-apiserver: %w", err)
}

// CheckAccess implements revctl.Gateway.
func (g *Gateway) CheckAccess(ctx context.Context, ref kube.Ref) (note string, err error) {
	if ref.Path == "" && g.secretAccess.MissingPermission != "" {
		return "Secrets, and the types that you may not list, are omitted.", nil
	} else if ref.Path == "" {
		return "The types that you may not list are omitted.", nil
	}
	var access protocol.AccessResponse
	err = g.sendQuery(ctx, protocol.MethodCheckAccess, &protocol.AccessRequest{Path: ref.Path, Name: ref.Name}, &access)
	if err == nil && access.MissingPermission != "" {
		err = fmt.Errorf("the history of %s in namespace %s is forbidden: it needs %s",
			strings.TrimSuffix(ref.String(), "/"), g.namespace, access.MissingPermission)
	}
	return "", err
}
