package revctl

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/kube/scan"
	"github.com/voskar-cloud/revstore/internal/rpcmeta"
	"github.com/voskar-cloud/revstore/internal/upstream"
)

// pingInterval is gRPC's minimum. Pings take a member that was cut off out of the rotation of a long command.
const pingInterval = 10 * time.Second

type connectionOptions struct {
	endpoints                   []string
	tls                         transport.TLSInfo
	login                       upstream.Login
	dialTimeout, requestTimeout time.Duration
	encryptionConfigPath        string
	kubePrefix                  string
	// isWithoutQuorum keeps all endpoints, whether or not they reach a majority.
	isWithoutQuorum bool
	// tlsConfig is loaded from tls by openConnection. It is nil without certificate flags.
	tlsConfig *tls.Config
	// lastDenial describes the keys of the last request that lacked a permission. It is nil without one.
	lastDenial atomic.Pointer[string]
}

// listEndpoints returns --endpoints without spaces and empty elements.
func (o *connectionOptions) listEndpoints() []string {
	return strings.Fields(strings.Join(o.endpoints, " "))
}

// openConnection sets a.client and a.store.
func (a *app) openConnection(ctx context.Context) (err error) {
	if a.gateway != nil {
		return a.connectGateway(ctx)
	}
	endpoints := a.connection.listEndpoints()
	if len(endpoints) == 0 {
		return errors.New("--endpoints is empty, expected at least one HOST:PORT")
	}
	if a.connection.dialTimeout <= 0 || a.connection.requestTimeout <= 0 {
		return fmt.Errorf("--dial-timeout is %s and --command-timeout is %s, expected both to be positive",
			a.connection.dialTimeout, a.connection.requestTimeout)
	}
	if err := errors.Join(a.connection.loadCertificates(), a.completeLogin(&a.connection.login, "user")); err != nil {
		return err
	}
	if a.client, _, err = a.connection.dialEndpoints(ctx, endpoints); err != nil {
		return explainDialError(endpoints, err)
	}
	a.store = scan.NewStore(a.client, a.connection.kubePrefix)
	a.selectEndpoints(ctx)
	return nil
}

func (o *connectionOptions) loadCertificates() (err error) {
	if o.tls.Empty() && o.tls.TrustedCAFile == "" && !o.tls.InsecureSkipVerify {
		return nil
	}
	if (o.tls.CertFile == "") != (o.tls.KeyFile == "") {
		return errors.New("--cert and --key must be given together")
	}
	if o.tlsConfig, err = o.tls.ClientConfig(); err != nil {
		return fmt.Errorf("load --cacert, --cert and --key: %w", err)
	}
	return nil
}

// dialEndpoints returns a client of endpoints, and the status of one of them. The caller must close the client.
func (o *connectionOptions) dialEndpoints(ctx context.Context, endpoints []string) (*client.Client, *pb.StatusResponse, error) {
	connection, err := client.New(clientv3.Config{
		Endpoints: endpoints, TLS: o.tlsConfig, Logger: zap.NewNop(),
		DialOptions: slices.Concat((&upstream.TokenSource{Login: o.login}).BuildDialOptions(),
			upstream.BuildReconnectOptions(endpoints, o.tls, o.tlsConfig),
			[]grpc.DialOption{grpc.WithChainUnaryInterceptor(o.recordDenial)}),
		DialKeepAliveTime: pingInterval, DialKeepAliveTimeout: pingInterval,
	})
	if err != nil {
		return nil, nil, err
	}
	connection.RequestTimeout = o.requestTimeout
	// clientv3's own calls wait for a connection until their timeout and hide the cause. The plain stub fails as soon
	// as every endpoint has failed, with the reason.
	ctx, cancel := context.WithTimeout(ctx, o.dialTimeout)
	defer cancel()
	var memberStatus *pb.StatusResponse
	// A member can also fail during the call, and the next attempt then goes to another.
	for range endpoints {
		memberStatus, err = pb.NewMaintenanceClient(connection.ActiveConnection()).Status(
			rpcmeta.AllowWithoutQuorum(ctx), &pb.StatusRequest{},
		)
		if status.Code(err) != codes.Unavailable {
			break
		}
	}
	if err != nil {
		_ = connection.Close()
		if errors.Is(ctx.Err(), context.DeadlineExceeded) {
			return nil, nil, fmt.Errorf("no answer within %s (--dial-timeout)", o.dialTimeout)
		}
		return nil, nil, errors.New(simplifyTransportError(status.Convert(err).Message()))
	}
	return connection, memberStatus, nil
}

// simplifyTransportError removes gRPC's layers of quotation around the cause.
func simplifyTransportError(message string) string {
	if _, cause, isWrapped := strings.Cut(message, `desc = "`); isWrapped {
		message = strings.ReplaceAll(strings.TrimSuffix(cause, `"`), `\"`, `"`)
	}
	message, _, _ = strings.Cut(message, ". If you upgraded from a grpc-go version")
	return strings.TrimPrefix(strings.TrimPrefix(message, "transport: "), "Error while dialing: ")
}

func explainDialError(endpoints []string, err error) error {
	containsAny := func(parts ...string) bool {
		return slices.ContainsFunc(parts, func(part string) bool { return strings.Contains(err.Error(), part) })
	}
	hint := describeLoginError(err)
	switch {
	case containsAny("connection refused"):
		hint = "\nStart a local cluster with \"revstore dev\", or name the members with --endpoints."
	case containsAny("does not look like a TLS handshake"):
		hint = "\nThe server does not use TLS: omit https:// and the certificate flags."
	case containsAny("x509: certificate is valid for", "x509: cannot validate certificate for", "x509: certificate is not valid for"):
		hint = "\nUse a name or address in --endpoints that the member's certificate lists."
	case containsAny("x509: certificate has expired"):
		hint = "\nRenew the member's certificate, or correct this machine's clock."
	case containsAny("x509"):
		hint = "\nPass the authority that signed the members' certificates with --cacert."
	case containsAny("remote error: tls:"):
		hint = "\nPass --cert and --key of a valid certificate from the authority in the members' --trusted-ca-file."
	case containsAny("HTTP/1.1 header", "missing selected ALPN"):
		hint = "\nThis is not a client port. Use an address in the member's --listen-client-urls."
	case containsAny("server preface", "tls:", "broken pipe", "connection reset", "EOF"):
		hint = "\nWith mutual TLS, use https:// and pass --cacert, --cert and --key. A member also closes connections" +
			" while it starts or waits for the other founders; its log gives the reason."
	}
	return fmt.Errorf("cannot connect to %s: %w%s", strings.Join(endpoints, ","), err, hint)
}

// errorPrefixPattern matches the names of layers that mean nothing to an operator.
var errorPrefixPattern = regexp.MustCompile(`rpc error: code = \w+ desc = |revstore: |etcdserver: (mvcc: )?`)

// explainError adds what the operator can do about an error of the cluster.
func (a *app) explainError(ctx context.Context, err error) string {
	message := errorPrefixPattern.ReplaceAllString(err.Error(), "")
	gapErr, isGap := errors.AsType[*client.HistoryGapError](err)
	switch {
	case ctx.Err() != nil:
		return "interrupted"
	case !strings.HasPrefix(message, "cannot connect") && describeLoginError(err) != "":
		if keys := a.connection.lastDenial.Load(); keys != nil && errors.Is(err, rpctypes.ErrPermissionDenied) {
			message += *keys
		}
		return message + describeLoginError(err)
	case a.gateway != nil && errors.Is(err, context.DeadlineExceeded):
		return message
	case isGap:
		return strings.Replace(message, gapErr.Error(), gapErr.Gap.DescribeBounds(formatTime), 1)
	case errors.Is(err, client.ErrUnsupported):
		return message + ": it is probably etcd, not revstore. \"revctl import\" moves its data to revstore."
	case errors.Is(err, client.ErrConflict):
		return message + "\nRun the command again to see a new plan."
	case (errors.Is(err, context.DeadlineExceeded) || errors.Is(err, rpctypes.ErrNoLeader)) && a.hasQuorumEndpoint(ctx):
		if errors.Is(err, context.DeadlineExceeded) {
			message += fmt.Sprintf(": no answer within %s (--command-timeout)", a.connection.requestTimeout)
		}
		return message + "\nA member did not serve the request, but the cluster has a leader: see \"revctl status\"."
	case errors.Is(err, context.DeadlineExceeded):
		return fmt.Sprintf("%s: no answer within %s (--command-timeout)\nA majority of the members may be unavailable: see \"revctl status\".",
			message, a.connection.requestTimeout)
	case errors.Is(err, rpctypes.ErrNoLeader):
		return message + ": no majority of the members is available"
	case a.getHistoryClient() == nil:
	case errors.Is(err, rpctypes.ErrCompacted), errors.Is(err, rpctypes.ErrFutureRev):
		message = strings.Replace(message, "required revision has been compacted", "outside the history window (compacted)", 1)
		message = strings.Replace(message, "required revision is a future revision", "a future revision", 1)
		if window, err := a.getWindow(ctx); err == nil {
			message += "\n" + window.String()
		}
		if errors.Is(err, rpctypes.ErrCompacted) && a.backup == nil && a.archive == nil && a.gateway == nil {
			message += "\nEarlier states are in an archive (--archive URL), and in backups (--from-backup FILE)."
		}
	}
	return message
}
