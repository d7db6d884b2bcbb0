// Package server runs the aggregated API server that serves each user's view of the history. It never writes.
package server

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/pflag"
	apidiscoveryv2 "k8s.io/api/apidiscovery/v2"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/schema"
	"k8s.io/apimachinery/pkg/runtime/serializer"
	"k8s.io/apiserver/pkg/endpoints"
	"k8s.io/apiserver/pkg/endpoints/discovery"
	genericserver "k8s.io/apiserver/pkg/server"
	"k8s.io/apiserver/pkg/server/options"
	"k8s.io/apiserver/pkg/util/compatibility"

	"github.com/voskar-cloud/revstore/rewind/internal/protocol"
)

const (
	// authorizationCacheTTL is the time for which a revoked permission for objects still holds. The library's is 10 s.
	authorizationCacheTTL = time.Second
	// maxConcurrentQueries bounds the memory. A command sends up to 8 at a time, and repeats a refused one.
	maxConcurrentQueries = 64
	defaultPort          = 8443
)

var (
	groupVersion = schema.GroupVersion{Group: protocol.Group, Version: protocol.Version}
	codecs       = func() serializer.CodecFactory {
		scheme := runtime.NewScheme()
		metav1.AddToGroupVersion(scheme, metav1.Unversioned)
		return serializer.NewCodecFactory(scheme)
	}()
)

// Options holds the flags.
type Options struct {
	serving        *options.SecureServingOptionsWithLoopback
	authentication *options.DelegatingAuthenticationOptions
	authorization  *options.DelegatingAuthorizationOptions
	source         sourceOptions
}

// RegisterFlags sets the defaults, and adds the flags to flags.
func (o *Options) RegisterFlags(flags *pflag.FlagSet) {
	o.serving = options.NewSecureServingOptions().WithLoopback()
	o.serving.BindPort, o.serving.Required = defaultPort, true
	o.authentication = options.NewDelegatingAuthenticationOptions()
	o.authorization = options.NewDelegatingAuthorizationOptions()
	o.authorization.AllowCacheTTL, o.authorization.DenyCacheTTL = authorizationCacheTTL, authorizationCacheTTL
	o.serving.AddFlags(flags)
	o.authentication.AddFlags(flags)
	o.authorization.AddFlags(flags)
	o.source.registerFlags(flags)
}

// RunServer serves until ctx ends.
func (o *Options) RunServer(ctx context.Context) error {
	errs := append(append(o.serving.Validate(), o.authentication.Validate()...), o.authorization.Validate()...)
	if files := o.serving.ServerCert.CertKey; files.CertFile == "" || files.KeyFile == "" {
		errs = append(errs, errors.New("--tls-cert-file and --tls-private-key-file are required"))
	}
	if err := errors.Join(errs...); err != nil {
		return err
	}
	// The source outlives ctx, so that the requests in progress can finish.
	sourceCtx, closeSource := context.WithCancel(context.WithoutCancel(ctx))
	defer closeSource()
	source, err := o.source.openSource(sourceCtx)
	if err != nil {
		return err
	}
	config, err := o.buildConfig()
	if err != nil {
		return err
	}
	server, err := config.Complete(nil).New("rewind-apiserver", genericserver.NewEmptyDelegate())
	if err == nil {
		err = installDiscovery(server)
	}
	if err != nil {
		return err
	}
	source.Authorizer = config.Authorization.Authorizer
	server.Handler.NonGoRestfulMux.HandlePrefix("/apis/"+groupVersion.String()+"/", queryHandler{source})
	return server.PrepareRun().RunWithContext(ctx)
}

func (o *Options) buildConfig() (*genericserver.Config, error) {
	config := genericserver.NewConfig(codecs)
	config.EffectiveVersion = compatibility.DefaultBuildEffectiveVersion()
	// A heap profile would contain every user's objects.
	config.EnableProfiling, config.MaxMutatingRequestsInFlight = false, maxConcurrentQueries
	if err := o.serving.ApplyTo(&config.SecureServing, &config.LoopbackClientConfig); err != nil {
		return nil, err
	}
	if err := o.authentication.ApplyTo(&config.Authentication, config.SecureServing, nil); err != nil {
		return nil, fmt.Errorf("delegate authentication: %w", err)
	}
	if err := o.authorization.ApplyTo(&config.Authorization); err != nil {
		return nil, fmt.Errorf("delegate authorization: %w", err)
	}
	return config, nil
}

// installDiscovery announces the resource. It has no list verb, so the garbage collector ignores it.
func installDiscovery(server *genericserver.GenericAPIServer) error {
	resources := []metav1.APIResource{{
		Name: protocol.QueryResource, SingularName: "historyquery", Kind: "HistoryQuery", Namespaced: true,
		Group: protocol.Group, Version: protocol.Version, Verbs: metav1.Verbs{protocol.QueryVerb},
	}}
	version := metav1.GroupVersionForDiscovery{GroupVersion: groupVersion.String(), Version: protocol.Version}
	group := metav1.APIGroup{
		Name: protocol.Group, Versions: []metav1.GroupVersionForDiscovery{version}, PreferredVersion: version,
	}
	server.DiscoveryGroupManager.AddGroup(group)
	server.Handler.NonGoRestfulMux.Handle("/apis/"+protocol.Group, discovery.NewAPIGroupHandler(codecs, group))
	server.Handler.NonGoRestfulMux.Handle("/apis/"+groupVersion.String(), discovery.NewAPIVersionHandler(codecs,
		groupVersion, discovery.APIResourceListerFunc(func() []metav1.APIResource { return resources })))
	aggregated, err := endpoints.ConvertGroupVersionIntoToDiscovery(resources)
	server.AggregatedDiscoveryGroupManager.AddGroupVersion(protocol.Group, apidiscoveryv2.APIVersionDiscovery{
		Version: protocol.Version, Resources: aggregated, Freshness: apidiscoveryv2.DiscoveryFreshnessCurrent,
	})
	return err
}
