package upstream

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/internal/auth"
	"github.com/voskar-cloud/revstore/internal/rpcmeta"
)

// Login is a user with a password. With an empty User, a connection is identified by its certificate.
type Login struct {
	User, Password string
	// passwordPath, if set, is read again for each login, so that the password can change without a restart.
	passwordPath string
}

// ReadLogin returns the Login of user, whose password is the first line of the file at passwordPath.
func ReadLogin(user, passwordPath string) (Login, error) {
	if user == "" {
		return Login{}, nil
	}
	content, err := os.ReadFile(passwordPath)
	if err != nil {
		return Login{}, fmt.Errorf("read the password of user %q: %w", user, err)
	}
	password, _, _ := strings.Cut(string(content), "\n")
	return Login{User: user, Password: strings.TrimSuffix(password, "\r"), passwordPath: passwordPath}, nil
}

// RefusedLoginError reports that no repetition of a login succeeds until the password or the user changes.
type RefusedLoginError struct{ error }

// Unwrap returns the cause.
func (e RefusedLoginError) Unwrap() error { return e.error }

// GRPCStatus keeps the code and the message of the cause.
func (e RefusedLoginError) GRPCStatus() *grpcstatus.Status { return grpcstatus.Convert(e.error) }

// omitLogin is the option of a call that needs no identity, and must not wait for one.
type omitLogin struct{ grpc.EmptyCallOption }

func isLoginOmitted(option grpc.CallOption) bool {
	_, isOmitted := option.(omitLogin)
	return isOmitted
}

// TokenSource adds the token of its Login to calls. Unlike clientv3, it does not authenticate for each stream.
type TokenSource struct {
	Login
	// MaxAge, if not zero, is the age at which a token is replaced although no call was denied.
	MaxAge time.Duration

	// loginSlot admits one call of Authenticate. Unlike a mutex, it lets the waiting calls return at their deadline.
	loginSlot     *semaphore.Weighted
	loginSlotOnce sync.Once

	mutex sync.Mutex // Guards the fields below.
	// token is empty if authentication was disabled at issueTime, which is zero if it must be replaced.
	token     string
	issueTime time.Time
}

// AddToken returns ctx with a token in its outgoing metadata. It authenticates on connection if necessary.
func (t *TokenSource) AddToken(ctx context.Context, connection grpc.ClientConnInterface) (context.Context, error) {
	token, err := t.getToken(ctx, connection)
	if token != "" {
		ctx = metadata.AppendToOutgoingContext(ctx, rpctypes.TokenFieldNameGRPC, token)
	}
	return ctx, err
}

func (t *TokenSource) getToken(ctx context.Context, connection grpc.ClientConnInterface) (string, error) {
	if t.User == "" {
		return "", nil
	}
	if token, isValid := t.getValidToken(); isValid {
		return token, nil
	}
	t.loginSlotOnce.Do(func() { t.loginSlot = semaphore.NewWeighted(1) })
	if err := t.loginSlot.Acquire(ctx, 1); err != nil {
		return "", grpcstatus.FromContextError(err).Err()
	}
	defer t.loginSlot.Release(1)
	if token, isValid := t.getValidToken(); isValid {
		return token, nil
	}
	response, err := t.authenticate(metadata.NewOutgoingContext(ctx, nil), connection)
	switch code := grpcstatus.Code(err); {
	case code == codes.InvalidArgument || code == codes.Unknown:
		return "", RefusedLoginError{err}
	case err != nil && !errors.Is(err, rpctypes.ErrGRPCAuthNotEnabled):
		return "", err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.token, t.issueTime = response.GetToken(), time.Now()
	return t.token, nil
}

// authenticate requires loginSlot. It keeps the last password if its file is gone, or is a pipe that can be read only once.
func (t *TokenSource) authenticate(ctx context.Context, connection grpc.ClientConnInterface) (*pb.AuthenticateResponse, error) {
	if info, err := os.Stat(t.passwordPath); err == nil && info.Mode().IsRegular() {
		if current, err := ReadLogin(t.User, t.passwordPath); err == nil {
			t.Password = current.Password
		}
	}
	return pb.NewAuthClient(connection).Authenticate(ctx, &pb.AuthenticateRequest{Name: t.User, Password: t.Password})
}

func (t *TokenSource) getValidToken() (token string, isValid bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.token, !t.issueTime.IsZero() && (t.MaxAge == 0 || time.Since(t.issueTime) < t.MaxAge)
}

// RecordResult reports whether err may be due to the token of ctx, which is then replaced. The denial of a relayed
// call is that of its client.
func (t *TokenSource) RecordResult(ctx context.Context, err error) (isSuspect bool) {
	if err == nil {
		return false
	}
	pairs, _ := metadata.FromOutgoingContext(ctx)
	isSuspect = errors.Is(err, auth.ErrUntrustedProxy) || len(pairs.Get(rpcmeta.CallerKey)) == 0 &&
		(errors.Is(err, rpctypes.ErrGRPCInvalidAuthToken) || errors.Is(err, rpctypes.ErrGRPCUserEmpty) ||
			errors.Is(err, rpctypes.ErrGRPCAuthOldRevision))
	if isSuspect {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if strings.Join(pairs.Get(rpctypes.TokenFieldNameGRPC), "") == t.token {
			t.issueTime = time.Time{}
		}
	}
	return isSuspect
}

// BuildDialOptions returns the interceptors that apply t to the calls of a connection.
func (t *TokenSource) BuildDialOptions() []grpc.DialOption {
	if t.User == "" {
		return nil
	}
	return []grpc.DialOption{
		grpc.WithChainUnaryInterceptor(t.interceptUnary), grpc.WithChainStreamInterceptor(t.interceptStream),
	}
}

// interceptUnary repeats a denied call once, since that has had no effect.
func (t *TokenSource) interceptUnary(
	ctx context.Context, method string, request, response any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker,
	options ...grpc.CallOption,
) error {
	if method == pb.Auth_Authenticate_FullMethodName {
		return invoke(ctx, method, request, response, connection, options...)
	}
	for isRepetition := false; ; isRepetition = true {
		callCtx, err := t.AddToken(ctx, connection)
		if err != nil {
			return err
		}
		err = invoke(callCtx, method, request, response, connection, options...)
		if !t.RecordResult(callCtx, err) || isRepetition {
			return err
		}
	}
}

func (t *TokenSource) interceptStream(
	ctx context.Context, description *grpc.StreamDesc, connection *grpc.ClientConn, method string, start grpc.Streamer,
	options ...grpc.CallOption,
) (grpc.ClientStream, error) {
	if slices.ContainsFunc(options, isLoginOmitted) {
		return start(ctx, description, connection, method, options...)
	}
	ctx, err := t.AddToken(ctx, connection)
	if err != nil {
		return nil, err
	}
	stream, err := start(ctx, description, connection, method, options...)
	if err != nil {
		return nil, err
	}
	return authenticatedStream{stream, ctx, t}, nil
}

type authenticatedStream struct {
	grpc.ClientStream
	ctx    context.Context
	tokens *TokenSource
}

func (s authenticatedStream) RecvMsg(message any) error {
	err := s.ClientStream.RecvMsg(message)
	s.tokens.RecordResult(s.ctx, err)
	return err
}

// linkMetadata is a credentials.PerRPCCredentials with constant metadata.
type linkMetadata map[string]string

func (m linkMetadata) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	return m, nil
}

func (linkMetadata) RequireTransportSecurity() bool { return false }

// buildIdentityOptions returns the dial options with which a session identifies itself. A member is trusted as a peer.
func (c *Config) buildIdentityOptions(tokens *TokenSource) []grpc.DialOption {
	kind := rpcmeta.ProxyLink
	if c.IsLeaf || c.Dial != nil {
		kind = rpcmeta.ClientLink
	}
	return append(tokens.BuildDialOptions(), grpc.WithPerRPCCredentials(linkMetadata{rpcmeta.LinkKey: kind}))
}
