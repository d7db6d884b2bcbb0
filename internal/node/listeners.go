package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"net/url"
	"os"
	"runtime"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"github.com/voskar-cloud/revstore/internal/admission"
	"github.com/voskar-cloud/revstore/internal/bootstrap"
	"github.com/voskar-cloud/revstore/internal/transport"
)

const (
	clientURLsFlag   = "--listen-client-urls"
	httpIdleTimeout  = 5 * time.Minute
	acceptRetryDelay = 100 * time.Millisecond
	// rejectionLogInterval limits the warnings that a misconfigured client can cause.
	rejectionLogInterval = 5 * time.Second
)

// startListeners serves on all configured URLs. The caller must call closeAll, also after an error.
func (n *node) startListeners() (closeAll func(), err error) {
	var closers []io.Closer
	ctx, cancel := context.WithCancel(context.Background())
	go n.clientTLS.closeRevokedConnections(ctx)
	go n.peerTLS.closeRevokedConnections(ctx)
	closeAll = func() {
		cancel()
		for _, closer := range closers {
			_ = closer.Close()
		}
	}
	n.connections, err = newConnectionLimits()
	if err != nil {
		return closeAll, err
	}
	for _, group := range []struct {
		flagName         string
		urls             URLList
		certificates     *tlsReloader
		newHandler       func(url.URL) http.Handler
		selectGRPCPrefix func(url.URL) string
		limit            connectionLimit
	}{
		{"--listen-peer-urls", n.config.ListenPeerURLs, n.peerTLS, n.newPeerHandler, n.config.selectForwardingPrefix, n.connections.peer},
		{clientURLsFlag, n.config.ListenClientURLs, n.clientTLS, n.newClientHandler, func(url.URL) string { return http2Prefix }, n.connections.client},
		{"--listen-client-http-urls", n.config.ListenClientHTTPURLs, n.clientTLS, n.newClientHandler, func(url.URL) string { return "" }, n.connections.client},
		{"--listen-metrics-urls", n.config.ListenMetricsURLs, n.clientTLS, n.newMetricsHandler, func(url.URL) string { return "" }, n.connections.metrics},
	} {
		for _, listenURL := range group.urls {
			isShared := group.flagName == clientURLsFlag && sharesAddressWithOtherScheme(group.urls, listenURL)
			if isShared && !usesTLS(listenURL) {
				continue // The listener of the https URL serves it.
			}
			listener, err := n.openListener(listenURL)
			if err != nil {
				return closeAll, fmt.Errorf("%s: %w", group.flagName, err)
			}
			logger := n.logger.With("url", listenURL.String())
			server := &http.Server{
				Handler: group.newHandler(listenURL),
				ConnContext: func(ctx context.Context, connection net.Conn) context.Context {
					return addTLSState(admission.WithClient(ctx, admission.NewClient()), connection)
				},
				ReadHeaderTimeout: handshakeTimeout,
				IdleTimeout:       httpIdleTimeout,
				ErrorLog:          slog.NewLogLogger(logger.Handler(), slog.LevelWarn),
			}
			router := &connectionRouter{logger: logger, limit: group.limit, httpQueue: newConnectionQueue(), acceptsPlaintext: isShared}
			router.rejectionLog.Interval, router.verifyPeer = rejectionLogInterval, n.verifyPeer
			if usesTLS(listenURL) {
				router.certificates = group.certificates
			}
			router.grpcInstance, router.grpcPrefix = &n.clientInstance, group.selectGRPCPrefix(listenURL)
			closers = append(closers, listener, router.httpQueue, server)
			go router.acceptConnections(listener)
			go server.Serve(router.httpQueue) //nolint:errcheck // It returns only when the queue is closed.
			logger.Info("listening", "flag", group.flagName, "address", listener.Addr().String())
		}
	}
	return closeAll, nil
}

// sharesAddressWithOtherScheme reports whether urls has the TCP address of listenURL with both http and https.
func sharesAddressWithOtherScheme(urls URLList, listenURL url.URL) bool {
	return !isUnixSocket(listenURL) && listenURL.Port() != "0" && slices.ContainsFunc(urls, func(other url.URL) bool {
		return !isUnixSocket(other) && other.Host == listenURL.Host && usesTLS(other) != usesTLS(listenURL)
	})
}

func (n *node) openListener(listenURL url.URL) (net.Listener, error) {
	if isUnixSocket(listenURL) {
		removeStaleSocket(getSocketPath(listenURL))
		return net.Listen("unix", getSocketPath(listenURL))
	}
	var config net.ListenConfig
	if n.config.ReusePort {
		config.Control = func(_, _ string, socket syscall.RawConn) (optionErr error) {
			err := socket.Control(func(descriptor uintptr) {
				optionErr = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_REUSEPORT, 1)
			})
			return errors.Join(err, optionErr)
		}
	}
	return config.Listen(context.Background(), "tcp", listenURL.Host)
}

// removeStaleSocket removes the socket of a killed process. Listen reports any other file at path.
func removeStaleSocket(path string) {
	info, err := os.Lstat(path)
	if err != nil || info.Mode().Type() != os.ModeSocket {
		return
	}
	connection, err := net.Dial("unix", path)
	if err == nil {
		_ = connection.Close()
	} else if errors.Is(err, syscall.ECONNREFUSED) {
		_ = os.Remove(path)
	}
}

// connectionRouter passes the connections of one listener to net/http or to gRPC.
type connectionRouter struct {
	certificates *tlsReloader // Nil for plaintext.
	// acceptsPlaintext makes TLS optional although certificates is set.
	acceptsPlaintext bool
	grpcInstance     *atomic.Pointer[instance]
	grpcPrefix       string // Starts a connection for the gRPC server. Empty if the listener serves only HTTP.
	verifyPeer       func(context.Context, *instance, []string) error
	httpQueue        *connectionQueue
	limit            connectionLimit
	logger           *slog.Logger
	rejectionLog     rate.Sometimes
}

// acceptConnections returns when listener is closed.
func (r *connectionRouter) acceptConnections(listener net.Listener) {
	for {
		accepted, err := listener.Accept()
		switch {
		case err == nil:
			r.startConnection(accepted.(systemConnection))
		case errors.Is(err, net.ErrClosed):
			return
		default:
			// The process or the kernel is out of descriptors or memory.
			r.rejectionLog.Do(func() { r.logger.Error("cannot accept connections", "error", err) })
			time.Sleep(acceptRetryDelay)
		}
	}
}

func (r *connectionRouter) startConnection(accepted systemConnection) {
	admitted, err := r.limit.admitConnection(accepted)
	if err != nil {
		r.rejectConnection(accepted, err)
		return
	}
	go r.routeConnection(admitted)
}

func (r *connectionRouter) rejectConnection(accepted net.Conn, cause error) {
	// TCP probes and balancers close connections without sending anything.
	if !errors.Is(cause, io.EOF) {
		r.rejectionLog.Do(func() { r.logger.Warn("rejected a connection", "from", accepted.RemoteAddr(), "error", cause) })
	}
	_ = accepted.Close()
}

func (r *connectionRouter) routeConnection(accepted net.Conn) {
	connection, isGRPC, err := r.classifyConnection(accepted)
	switch {
	case err != nil:
		r.rejectConnection(accepted, err)
	case isGRPC:
		r.serveGRPCConnection(connection)
	default:
		r.httpQueue.push(connection)
	}
}

func (r *connectionRouter) serveGRPCConnection(connection net.Conn) {
	current := r.grpcInstance.Load()
	if current == nil {
		_ = connection.Close()
		return
	}
	if r.grpcPrefix == forwardingPrefix {
		if err := r.verifyPeer(addTLSState(context.Background(), connection), current, nil); err != nil {
			r.rejectConnection(connection, err)
			return
		}
	}
	current.grpcQueue.push(connection)
}

// delegateToInstance returns a handler that passes requests to the one that getHandler selects from the instance in
// source.
func delegateToInstance(source *atomic.Pointer[instance], getHandler func(*instance) http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if current := source.Load(); current != nil {
			getHandler(current).ServeHTTP(writer, request)
		} else {
			serveWithoutInstance(writer, request)
		}
	})
}

// serveWithoutInstance reports that the member is live but not ready.
func serveWithoutInstance(writer http.ResponseWriter, request *http.Request) {
	if request.URL.Path == "/livez" {
		_, _ = io.WriteString(writer, "ok\n")
	} else {
		http.Error(writer, "this member is starting", http.StatusServiceUnavailable)
	}
}

// newPeerHandler verifies each request, because a connection can outlast the state in which it was accepted.
func (n *node) newPeerHandler(url.URL) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		current := n.peerInstance.Load()
		if err := n.verifyPeer(request.Context(), current, transport.GetSenderURLs(request.Header)); err != nil {
			http.Error(writer, err.Error(), http.StatusForbidden)
			return
		}
		switch {
		case request.URL.Path == bootstrap.Path:
			n.agent.ServeHTTP(writer, request)
		case current != nil:
			current.peerMux.ServeHTTP(writer, request)
		default:
			if request.URL.Path == transport.Path {
				n.agent.RecordContact(transport.GetSenderURLs(request.Header))
			}
			serveWithoutInstance(writer, request)
		}
	})
}

func (n *node) newClientHandler(url.URL) http.Handler {
	gateway := delegateToInstance(&n.clientInstance, func(current *instance) http.Handler { return current.server.Gateway })
	return n.config.Gateway.newHandler(gateway, n.addProfiling(n.newStatusHandler()))
}

func (n *node) newMetricsHandler(listenURL url.URL) http.Handler {
	if !isLoopback(listenURL) {
		return n.newStatusHandler()
	}
	return n.addProfiling(n.newStatusHandler())
}

func (n *node) newStatusHandler() http.Handler {
	return delegateToInstance(&n.clientInstance, func(current *instance) http.Handler { return current.server.HTTP })
}

func (n *node) addProfiling(handler http.Handler) http.Handler {
	if !n.config.EnablePprof {
		runtime.MemProfileRate = 0 // Sampling allocations takes 1% of the CPU, and nobody could read the samples.
		return handler
	}
	mux := http.NewServeMux()
	mux.Handle("/", handler)
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/symbol", pprof.Symbol)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	return mux
}
