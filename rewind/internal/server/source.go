package server

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/pflag"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"k8s.io/klog/v2"

	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/archive"
	"github.com/voskar-cloud/revstore/internal/encryption"
	"github.com/voskar-cloud/revstore/internal/historysource"
	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/scan"
	"github.com/voskar-cloud/revstore/internal/objectstore"
	"github.com/voskar-cloud/revstore/internal/upstream"
	"github.com/voskar-cloud/revstore/rewind/internal/view"
)

const (
	storeRequestTimeout = 15 * time.Second
	// pingInterval is gRPC's minimum. Pings take a member that was cut off out of the rotation.
	pingInterval = 10 * time.Second
)

// sourceOptions have the names of revctl's flags.
type sourceOptions struct {
	endpoints                        []string
	tls                              transport.TLSInfo
	kubePrefix, encryptionConfigPath string
	archiveLocation, identityPath    string
}

func (o *sourceOptions) registerFlags(flags *pflag.FlagSet) {
	flags.StringSliceVar(&o.endpoints, "endpoints", nil, "client addresses of the members, separated by commas")
	flags.StringVar(&o.tls.TrustedCAFile, "cacert", "", "file of the certificate authority that verifies the members")
	flags.StringVar(&o.tls.CertFile, "cert", "", "file of the client certificate for the members")
	flags.StringVar(&o.tls.KeyFile, "key", "", "file of that certificate's key")
	flags.StringVar(&o.kubePrefix, "etcd-prefix", kube.DefaultPrefix, "the --etcd-prefix of kube-apiserver")
	flags.StringVar(&o.encryptionConfigPath, "encryption-config", "",
		"the `FILE` in --encryption-provider-config of kube-apiserver")
	flags.StringVar(&o.archiveLocation, "archive", "",
		"also serve the history before the cluster's window, from the archive at `URL`")
	flags.StringVar(&o.identityPath, "identity", "", "`FILE` of age-keygen that decrypts the archive")
}

// openSource returns a source without an Authorizer, whose connections stay open until ctx ends. It waits for the store
// only to compare it with an archive.
func (o *sourceOptions) openSource(ctx context.Context) (source *view.Source, err error) {
	if len(o.endpoints) == 0 {
		return nil, errors.New("--endpoints is empty, expected at least one URL of a member")
	}
	config := clientv3.Config{
		Endpoints:            o.endpoints,
		Logger:               zap.NewNop(),
		DialKeepAliveTime:    pingInterval,
		DialKeepAliveTimeout: pingInterval,
	}
	if !o.tls.Empty() || o.tls.TrustedCAFile != "" {
		if config.TLS, err = o.tls.ClientConfig(); err != nil {
			return nil, fmt.Errorf("load --cacert, --cert and --key: %w", err)
		}
	}
	config.DialOptions = upstream.BuildReconnectOptions(o.endpoints, o.tls, config.TLS)
	live, err := client.New(config)
	if err != nil {
		return nil, err
	}
	live.RequestTimeout = storeRequestTimeout
	context.AfterFunc(ctx, func() { _ = live.Close() }) // Every request has ended.
	source = &view.Source{Client: live, HasArchive: o.archiveLocation != ""}
	if source.HasArchive {
		if source.Client, err = o.joinArchive(ctx, live); err != nil {
			return nil, fmt.Errorf("--archive %s: %w", o.archiveLocation, err)
		}
	}
	source.Store = scan.NewStore(source.Client, o.kubePrefix)
	if o.encryptionConfigPath != "" {
		err = source.Store.LoadEncryptionConfig(ctx, o.encryptionConfigPath)
		klog.ClearLogger() // LoadEncryptionConfig discards the log, which only suits a command.
		if err != nil {
			return nil, fmt.Errorf("--encryption-config %s: %w", o.encryptionConfigPath, err)
		}
	}
	return source, nil
}

func (o *sourceOptions) joinArchive(ctx context.Context, live *client.Client) (_ *client.Client, err error) {
	var stored archive.Archive
	if stored.Identities, err = encryption.LoadIdentities(o.identityPath); err != nil {
		return nil, fmt.Errorf("--identity: %w", err)
	}
	reportRetry := func(err error) { klog.ErrorS(err, "Repeating a request to the archive") }
	if stored.Store, err = objectstore.Open(o.archiveLocation, reportRetry); err != nil {
		return nil, err
	}
	joined, err := historysource.OpenArchive(ctx, stored, live)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, joined.Close)
	return joined.Client, nil
}
