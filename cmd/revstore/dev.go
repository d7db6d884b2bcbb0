package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/voskar-cloud/revstore/internal/localcluster"
)

const (
	defaultBasePort   = 2379
	maxDevNodeCount   = 9
	maxDevProxyCount  = 9
	devStartTimeout   = 2 * time.Minute
	devLayoutFileName = "dev.json"
)

// devLayout holds the settings that are part of the membership, and so are fixed once a cluster exists.
type devLayout struct {
	NodeCount int `json:"nodes"`
	BasePort  int `json:"basePort"`
	// ProxyCount may differ between runs. The proxies' ports follow the nodes'.
	ProxyCount int `json:"-"`
	// HasKubernetes may differ too. The API server's port is the last. IsTemporary deletes the data at the end.
	HasKubernetes, IsTemporary bool `json:"-"`
}

func newDevCommand() *cobra.Command {
	var layout devLayout
	var directory string
	command := &cobra.Command{
		Use:   "dev [flags] [-- flags of serve]",
		Short: "Run a local cluster until Ctrl-C",
		Long: "Run a cluster of separate processes on loopback, with real fsyncs, until Ctrl-C.\n\n" +
			"The data is kept for the next run. Each node takes three consecutive ports: client, peer and metrics.\n" +
			"Each proxy takes two further ports: client and metrics.\n\n" +
			"--kubernetes takes one more port. Without --data-dir, it keeps no data.",
		Example: "  revstore dev --nodes 3 -- --history-retention 10m\n  revstore dev --kubernetes",
		RunE: func(command *cobra.Command, serveFlags []string) (err error) {
			if len(serveFlags) > 0 && command.ArgsLenAtDash() != 0 {
				return fmt.Errorf("unexpected argument %q; flags for the nodes follow --", serveFlags[0])
			}
			if layout.HasKubernetes {
				if err := checkKubernetesPrograms(); err != nil {
					return err
				}
			}
			if layout.IsTemporary = layout.HasKubernetes && !command.Flags().Changed("data-dir"); layout.IsTemporary {
				if directory, err = os.MkdirTemp("", "revstore-dev-"); err != nil {
					return err
				}
				defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
			}
			if err := layout.adoptStoredLayout(directory, command.Flags().Changed); err != nil {
				return err
			}
			return runDevCluster(command.Context(), command.OutOrStdout(), directory, layout, serveFlags)
		},
	}
	command.Flags().IntVar(&layout.NodeCount, "nodes", 5, "number of nodes")
	command.Flags().IntVar(&layout.ProxyCount, "proxies", 0, "number of proxies")
	command.Flags().StringVar(&directory, "data-dir", "revstore-data", "directory for the data and logs of all nodes")
	command.Flags().IntVar(&layout.BasePort, "base-port", defaultBasePort, "client port of the first node")
	command.Flags().BoolVar(&layout.HasKubernetes, "kubernetes", false,
		"also run kube-apiserver and kube-controller-manager from PATH, with a sample application")
	return command
}

// adoptStoredLayout replaces l with the layout of an existing cluster in directory, which explicit flags must not contradict.
func (l *devLayout) adoptStoredLayout(directory string, isFlagSet func(name string) bool) error {
	if l.NodeCount < 1 || l.NodeCount > maxDevNodeCount {
		return fmt.Errorf("--nodes is %d, expected 1 to %d", l.NodeCount, maxDevNodeCount)
	}
	if l.ProxyCount < 0 || l.ProxyCount > maxDevProxyCount {
		return fmt.Errorf("--proxies is %d, expected 0 to %d", l.ProxyCount, maxDevProxyCount)
	}
	maxBasePort := math.MaxUint16 + 1 - localcluster.PortsPerMember*l.NodeCount - localcluster.PortsPerProxy*l.ProxyCount
	if l.HasKubernetes {
		maxBasePort--
	}
	if l.BasePort < 1 || l.BasePort > maxBasePort {
		return fmt.Errorf("--base-port is %d, expected 1 to %d", l.BasePort, maxBasePort)
	}
	path := filepath.Join(directory, devLayoutFileName)
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	var stored devLayout
	if err := json.Unmarshal(content, &stored); err != nil {
		return fmt.Errorf("decode %s: %w", path, err)
	}
	if (isFlagSet("nodes") && l.NodeCount != stored.NodeCount) || (isFlagSet("base-port") && l.BasePort != stored.BasePort) {
		return fmt.Errorf("%s holds a cluster with --nodes %d --base-port %d; use those values or another --data-dir",
			directory, stored.NodeCount, stored.BasePort)
	}
	l.NodeCount, l.BasePort = stored.NodeCount, stored.BasePort
	return nil
}

func (l devLayout) saveLayout(directory string) error {
	content, err := json.Marshal(l)
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(directory, devLayoutFileName), content, 0o600)
}

func runDevCluster(ctx context.Context, output io.Writer, directory string, layout devLayout, serveFlags []string) error {
	binary, err := os.Executable()
	if err != nil {
		return err
	}
	startCtx, cancel := context.WithTimeout(ctx, devStartTimeout)
	defer cancel()
	cluster, err := localcluster.New(localcluster.Config{
		Binary: binary, MemberCount: layout.NodeCount, Directory: directory, BasePort: layout.BasePort, ExtraFlags: serveFlags,
		Environment: localcluster.DivideProcessors(layout.NodeCount),
	})
	if err == nil {
		defer cluster.Close()
		err = startDevNodes(startCtx, cluster)
	}
	if err == nil {
		err = startDevProxies(startCtx, cluster, layout.ProxyCount)
	}
	var plane *localcluster.ControlPlane
	defer func() { _ = plane.Close() }()
	if err == nil && layout.HasKubernetes {
		fmt.Fprintln(output, "Starting Kubernetes.")
		plane, err = startDevKubernetes(startCtx, cluster, directory)
	}
	switch {
	case errors.Is(err, localcluster.ErrPortUnavailable):
		return fmt.Errorf(`%w; stop the program that uses it (etcd or another "revstore dev"?), or pass --base-port`, err)
	case err != nil && ctx.Err() != nil:
		return nil
	case err != nil:
		return err
	}
	if err := layout.saveLayout(directory); err != nil {
		return err
	}
	printDevCluster(output, cluster, plane, directory, layout)

	// A killed node is left down, so that failover can be tried.
	servers := cluster.GetServers()
	exited := make(chan *localcluster.Server, len(servers))
	for _, server := range servers {
		process := server.GetProcess()
		go func() {
			<-process.Exited
			exited <- server
		}()
	}
	var planeExited <-chan error
	if plane != nil {
		planeExited = plane.WatchExits()
	}
	for range servers {
		select {
		case err := <-planeExited:
			return err
		case server := <-exited:
			fmt.Fprintf(output, "\n%s has exited; its log is %s\n", server.Name, server.LogPath)
		case <-ctx.Done():
			if layout.IsTemporary {
				fmt.Fprintln(output, "\nStopping, and deleting the data.")
				return nil
			}
			fmt.Fprintf(output, "\nStopping. The data stays in %s.\n", directory)
			return errors.Join(plane.Close(), cluster.Stop())
		}
	}
	return errors.New("all nodes have exited")
}

// startDevNodes leaves a node down that exits with 0, as one does that was removed from the cluster.
func startDevNodes(ctx context.Context, cluster *localcluster.Cluster) error {
	for _, member := range cluster.GetMembers() {
		if err := member.Start(); err != nil {
			return err
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, member := range cluster.GetMembers() {
		group.Go(func() error {
			err := member.WaitUntilReady(ctx)
			if process := member.GetProcess(); !process.IsRunning() && process.WaitForExitCode() == 0 {
				return nil
			}
			return err
		})
	}
	return group.Wait()
}

func startDevProxies(ctx context.Context, cluster *localcluster.Cluster, proxyCount int) error {
	for range proxyCount {
		proxy, err := cluster.PrepareProxy(localcluster.ProxyConfig{})
		if err != nil {
			return err
		}
		err = proxy.Start()
		if err != nil {
			return err
		}
		err = proxy.WaitUntilReady(ctx)
		if err != nil {
			return err
		}
	}
	return nil
}

func hasExited(server *localcluster.Server) bool { return !server.GetProcess().IsRunning() }

// printDevCluster takes a nil plane without --kubernetes.
func printDevCluster(
	output io.Writer,
	cluster *localcluster.Cluster,
	plane *localcluster.ControlPlane,
	directory string,
	layout devLayout,
) {
	fmt.Fprintf(output, "revstore is ready. Data and logs are in %s.\n\n", directory)
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "  NODE\tENDPOINT\tPID")
	for _, server := range slices.DeleteFunc(cluster.GetServers(), hasExited) {
		fmt.Fprintf(table, "  %s\t%s\t%d\n", server.Name, server.ClientURL, server.GetPID())
	}
	_ = table.Flush()
	var endpoints []string
	for _, member := range cluster.GetMembers() {
		if !hasExited(&member.Server) {
			endpoints = append(endpoints, member.ClientURL)
		}
	}
	endpointsFlag := ""
	if layout.BasePort != defaultBasePort || hasExited(cluster.GetServers()[0]) {
		endpointsFlag = " --endpoints " + cmp.Or(endpoints...)
	}
	fmt.Fprintf(output, "\nAll endpoints: %s\n\n", strings.Join(endpoints, ","))
	if plane != nil {
		printDevKubernetes(output, plane)
	} else {
		fmt.Fprint(output, "Try, in another terminal:\n\n")
		fmt.Fprintf(output, "  revctl%[1]s put greeting hello\n  revctl%[1]s history greeting\n", endpointsFlag)
	}
	fmt.Fprintln(output, "\nPress Ctrl-C to stop.")
}
