package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/url"
	"path/filepath"

	"github.com/voskar-cloud/revstore/internal/admission"
	"github.com/voskar-cloud/revstore/internal/api"
	"github.com/voskar-cloud/revstore/internal/bootstrap"
	"github.com/voskar-cloud/revstore/internal/clock"
	"github.com/voskar-cloud/revstore/internal/membudget"
	"github.com/voskar-cloud/revstore/internal/mirror"
	"github.com/voskar-cloud/revstore/internal/proxy"
	"github.com/voskar-cloud/revstore/internal/upstream"
	"github.com/voskar-cloud/revstore/internal/vfs"
	"github.com/voskar-cloud/revstore/internal/watch"
)

// mirrorDirectoryName is the only entry of its data directory that a proxy touches.
const mirrorDirectoryName = "proxy-ranges"

// RunProxy runs a proxy until ctx ends, in which case it returns nil, or until it fails.
func RunProxy(ctx context.Context, config ProxyConfig, logger *slog.Logger) error {
	err := config.resolveSettings()
	if err != nil {
		return err
	}
	n, err := newNode(config.Config, logger)
	if err != nil {
		return err
	}
	upstreamTLS, err := newTLSReloader(config.UpstreamTLS, logger)
	if err != nil {
		return fmt.Errorf("upstream TLS: %w", err)
	}
	unlock, err := bootstrap.LockDirectory(config.DataDirectory)
	if err != nil {
		return err
	}
	defer unlock() //nolint:errcheck // The exit of the process releases the lock too.
	closeListeners, err := n.startListeners()
	defer closeListeners()
	if err != nil {
		return err
	}
	n.notifyInitSystem()
	for err == nil {
		err = n.runProxyInstance(ctx, config, upstreamTLS)
		if errors.Is(err, upstream.ErrClusterReplaced) {
			logger.Warn("dropping all state and connections", "cause", err)
			err = nil
		}
	}
	if errors.Is(err, ctx.Err()) {
		logger.Info("stopped")
		return nil
	}
	return err
}

// runProxyInstance serves the clients of one cluster.
func (n *node) runProxyInstance(ctx context.Context, config ProxyConfig, upstreamTLS *tlsReloader) error {
	memory, registry := n.config.MemoryBudget, n.newRegistry()
	upstreamTLS.registerMetrics(registry, "upstream")
	controller := admission.NewController(admission.Config{Registerer: registry})
	login, err := config.UpstreamLogin.readLogin()
	if err != nil {
		return err
	}
	backend, err := proxy.Open(upstream.Config{
		ListEndpoints: func() []url.URL { return config.Endpoints }, GetTLSConfig: upstreamTLS.getConfig, Login: login,
		FailbackDelay: upstream.DefaultFailbackDelay, MaxUnsentBytes: memory.GetBytes(membudget.PendingWrites),
		MaxReadAheadBytes: memory.GetBytes(membudget.PreparedEntries), Logger: n.logger, Registerer: registry,
	}, mirror.Config{
		FS: vfs.OS{}, Clock: clock.System{}, Directory: filepath.Join(config.DataDirectory, mirrorDirectoryName),
		MaxDiskBytes: config.DiskBudgetBytes, Memory: memory,
		Watch: watch.Config{
			RecentBytes: memory.GetBytes(membudget.RecentEvents), ReplayBytes: memory.GetBytes(membudget.ReplayedEvents), Admission: controller,
		},
		Logger: n.logger, Registerer: registry,
	})
	if err != nil {
		return err
	}
	renewer := backend.NewRenewer()
	defer renewer.Close()
	current := &instance{grpcQueue: newConnectionQueue(), server: n.newAPIServer(api.Config{
		Backend: backend, Proxy: backend, Forwarder: backend, Admission: controller, Registry: registry,
		Renewer: renewer,
	})}

	// The backend outlives ctx, because requests in flight need it.
	runCtx, stopBackend := context.WithCancel(context.WithoutCancel(ctx))
	defer stopBackend()
	serveCtx, stopServing := context.WithCancel(ctx)
	runError := make(chan error, 1)
	go func() {
		defer stopServing()
		runError <- backend.Run(runCtx)
	}()
	go current.server.GRPC.Serve(current.grpcQueue) //nolint:errcheck // It returns only after Shutdown.
	n.clientInstance.Store(current)
	defer n.clientInstance.Store(nil)
	<-serveCtx.Done()

	drainCtx, cancelDrain := context.WithTimeout(runCtx, drainTimeout)
	defer cancelDrain()
	current.server.Shutdown(drainCtx)
	stopBackend()
	return <-runError
}
