package kubernetes

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	appsv1 "k8s.io/api/apps/v1"
	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/api/resource"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"
	"k8s.io/client-go/kubernetes"
	"k8s.io/client-go/tools/clientcmd"

	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

const (
	kwokModule        = "sigs.k8s.io/kwok"
	kwokVersion       = "v0.8.0"
	podsPerDeployment = 100
	podsPerNode       = 30
	probeInterval     = 20 * time.Millisecond
	rolloutTimeout    = 3 * time.Minute
)

var churnPodCount = flag.Int("churn.pods", 10_000, "Pods of BenchmarkPodChurn")

// BenchmarkPodChurn replaces all Pods as fast as three API servers, the controllers, the scheduler and kwok's nodes can.
// It reports what users see meanwhile, and then the start of another API server. Run it with -benchtime 1x.
func BenchmarkPodChurn(b *testing.B) {
	kwokCommand := installKwok(b)
	b.Run("revstore", func(b *testing.B) { measureChurn(b, localcluster.Config{}, kwokCommand) })
	b.Run("etcd", func(b *testing.B) {
		measureChurn(b, localcluster.Config{Binary: clustertest.FindTool(b, "etcd")}, kwokCommand)
	})
}

// installKwok returns a command that makes Nodes and Pods ready at once.
func installKwok(b *testing.B) []string {
	directory := b.TempDir()
	runGo := func(arguments ...string) string {
		command := exec.CommandContext(b.Context(), "go", arguments...)
		command.Env = append(os.Environ(), "GOBIN="+directory)
		output, err := command.Output()
		require.NoError(b, err, arguments)
		return strings.TrimSpace(string(output))
	}
	runGo("install", kwokModule+"/cmd/kwok@"+kwokVersion)
	configPath := filepath.Join(directory, "kwok.yaml")
	require.NoError(b, os.WriteFile(configPath, []byte("apiVersion: config.kwok.x-k8s.io/v1alpha1\n"+
		"kind: KwokConfiguration\noptions: {podPlayStageParallelism: 64, nodePlayStageParallelism: 8,\n"+
		"  nodeLeaseParallelism: 8, podsOnNodeSyncParallelism: 8}\n"), 0o600))
	command := []string{
		filepath.Join(directory, "kwok"), "--manage-all-nodes", "--node-lease-duration-seconds=40", "--cidr=10.0.0.0/8",
		"--v=WARN", "--config=" + configPath,
	}
	stages := filepath.Join(runGo("env", "GOMODCACHE"), kwokModule+"@"+kwokVersion, "kustomize", "stage")
	for _, stage := range []string{"node/fast/node-initialize", "pod/fast/pod-ready", "pod/fast/pod-delete"} {
		command = append(command, "--config="+filepath.Join(stages, stage+".yaml"))
	}
	return command
}

// churnServer is an API server with an administrator's client.
type churnServer struct {
	*localcluster.ControlPlane
	client *kubernetes.Clientset
}

func startChurnServer(b *testing.B, cluster *localcluster.Cluster) churnServer {
	plane, err := cluster.PrepareControlPlane(b.TempDir())
	require.NoError(b, err)
	b.Cleanup(func() { _ = plane.Close() })
	require.NoError(b, plane.StartAPIServer(clustertest.NewContext(b)))
	config, err := clientcmd.BuildConfigFromFlags("", plane.Kubeconfig)
	require.NoError(b, err)
	config.QPS = -1
	return churnServer{plane, kubernetes.NewForConfigOrDie(config)}
}

func (s churnServer) startProgram(b *testing.B, command ...string) {
	name := filepath.Base(command[0])
	process, err := localcluster.StartProcess(localcluster.ProcessConfig{
		Binary: command[0], Arguments: append(command[1:], "--kubeconfig="+s.Kubeconfig), LogPath: s.GetLogPath(name),
	})
	require.NoError(b, err)
	s.Processes[name] = process
}

func measureChurn(b *testing.B, config localcluster.Config, kwokCommand []string) {
	config.MemberCount, config.TLS = 5, true
	cluster := clustertest.StartCluster(b, config)
	servers := []churnServer{startChurnServer(b, cluster), startChurnServer(b, cluster), startChurnServer(b, cluster)}
	unlimitedFlags := []string{"--kube-api-qps=20000", "--kube-api-burst=20000", "--leader-elect=false"}
	require.NoError(b, servers[0].StartControllers(clustertest.NewContext(b),
		append(unlimitedFlags, "--concurrent-replicaset-syncs=32", "--concurrent-deployment-syncs=32")...))
	servers[1].startProgram(b, append([]string{"kube-scheduler", "--secure-port=0"}, unlimitedFlags...)...)
	servers[2].startProgram(b, kwokCommand...)
	client := servers[0].client
	createWorkloads(b, client)
	waitForRollouts(b, client, 1)

	before, startTime := readChurnTotals(b, cluster, servers), time.Now()
	stopProbes := startProbes(b, client)
	for index := range *churnPodCount / podsPerDeployment {
		_, err := client.AppsV1().Deployments("default").Patch(b.Context(), fmt.Sprint("web-", index), types.MergePatchType,
			[]byte(`{"spec": {"template": {"metadata": {"labels": {"release": "2"}}}}}`), metav1.PatchOptions{})
		require.NoError(b, err)
	}
	waitForRollouts(b, client, 2)
	seconds := time.Since(startTime).Seconds()
	stopProbes()
	after := readChurnTotals(b, cluster, servers)
	b.ReportMetric(float64(*churnPodCount)/seconds, "pods/s")
	b.ReportMetric((after.storeWriteCount-before.storeWriteCount)/seconds, "writes/s")
	b.ReportMetric(100*(after.storeWriteSeconds-before.storeWriteSeconds)/(after.apiWriteSeconds-before.apiWriteSeconds),
		"%-of-write-time-in-store")
	b.ReportMetric((after.storeCPUSeconds-before.storeCPUSeconds)/seconds, "store-cores")
	b.ReportMetric((after.otherCPUSeconds-before.otherCPUSeconds)/seconds, "kubernetes-cores")

	startTime = time.Now()
	added := startChurnServer(b, cluster)
	b.ReportMetric(time.Since(startTime).Seconds(), "s/start")
	listSeconds, _ := added.sumHistogram(b, "etcd_request_duration_seconds", "resource", "pods")
	b.ReportMetric(listSeconds, "s/start-listing-pods")
	b.ReportMetric(0, "ns/op")
}

func createWorkloads(b *testing.B, client *kubernetes.Clientset) {
	for index := range *churnPodCount / podsPerNode {
		capacity := corev1.ResourceList{corev1.ResourcePods: resource.MustParse("110")}
		_, err := client.CoreV1().Nodes().Create(b.Context(), &corev1.Node{
			ObjectMeta: metav1.ObjectMeta{Name: fmt.Sprint("node-", index)},
			Status:     corev1.NodeStatus{Capacity: capacity, Allocatable: capacity},
		}, metav1.CreateOptions{})
		require.NoError(b, err)
	}
	for index := range *churnPodCount / podsPerDeployment {
		name := fmt.Sprint("web-", index)
		labels := map[string]string{"app": name}
		_, err := client.AppsV1().Deployments("default").Create(b.Context(), &appsv1.Deployment{
			ObjectMeta: metav1.ObjectMeta{Name: name},
			Spec: appsv1.DeploymentSpec{
				Replicas: new(int32(podsPerDeployment)), Selector: &metav1.LabelSelector{MatchLabels: labels},
				Template: corev1.PodTemplateSpec{
					ObjectMeta: metav1.ObjectMeta{Labels: labels},
					Spec:       corev1.PodSpec{Containers: []corev1.Container{{Name: "web", Image: "web:1"}}},
				},
			},
		}, metav1.CreateOptions{})
		require.NoError(b, err)
	}
}

// waitForRollouts returns when every Deployment has only available Pods of generation.
func waitForRollouts(b *testing.B, client *kubernetes.Clientset, generation int64) {
	require.Eventually(b, func() bool {
		list, err := client.AppsV1().Deployments("default").List(b.Context(), metav1.ListOptions{})
		return err == nil && !slices.ContainsFunc(list.Items, func(deployment appsv1.Deployment) bool {
			status := deployment.Status
			return status.ObservedGeneration < generation || status.Replicas != podsPerDeployment ||
				status.UpdatedReplicas != podsPerDeployment || status.AvailableReplicas != podsPerDeployment
		})
	}, rolloutTimeout, pollInterval)
}

// startProbes times a user's requests, each on a fixed schedule. stop reports their quantiles.
func startProbes(b *testing.B, client *kubernetes.Clientset) (stop func()) {
	configMaps := client.CoreV1().ConfigMaps("default")
	probes := map[string]func(ctx context.Context) error{
		"create": func(ctx context.Context) error {
			configMap := &corev1.ConfigMap{ObjectMeta: metav1.ObjectMeta{GenerateName: "probe-"}}
			_, err := configMaps.Create(ctx, configMap, metav1.CreateOptions{})
			return err
		},
		"get": func(ctx context.Context) error {
			_, err := client.CoreV1().Namespaces().Get(ctx, "default", metav1.GetOptions{})
			return err
		},
		"list": func(ctx context.Context) error {
			_, err := client.CoreV1().Services("default").List(ctx, metav1.ListOptions{})
			return err
		},
	}
	ctx, cancel := context.WithCancel(b.Context())
	var calls sync.WaitGroup
	var mutex sync.Mutex
	latencies := map[string][]time.Duration{}
	calls.Go(func() {
		for ticks := time.Tick(probeInterval); ctx.Err() == nil; {
			startTime := <-ticks
			for name, send := range probes {
				calls.Go(func() {
					if err := send(b.Context()); err != nil {
						b.Errorf("%s: %v", name, err)
					}
					latency := time.Since(startTime)
					mutex.Lock()
					defer mutex.Unlock()
					latencies[name] = append(latencies[name], latency)
				})
			}
		}
	})
	return func() {
		cancel()
		calls.Wait()
		for name, samples := range latencies {
			slices.Sort(samples)
			for _, percent := range []int{50, 99} {
				b.ReportMetric(samples[len(samples)*percent/100].Seconds()*1000, fmt.Sprintf("ms/%s-p%d", name, percent))
			}
		}
	}
}

// churnTotals are counters since the start of the processes.
type churnTotals struct {
	apiWriteSeconds, storeWriteSeconds, storeWriteCount, storeCPUSeconds, otherCPUSeconds float64
}

func readChurnTotals(b *testing.B, cluster *localcluster.Cluster, servers []churnServer) (totals churnTotals) {
	for _, member := range cluster.GetMembers() {
		totals.storeCPUSeconds += readCPUSeconds(b, member.GetPID())
	}
	for _, server := range servers {
		for _, process := range server.Processes {
			totals.otherCPUSeconds += readCPUSeconds(b, process.GetPID())
		}
		seconds, _ := server.sumHistogram(b, "apiserver_request_duration_seconds", "verb", "POST", "PUT", "PATCH", "DELETE")
		totals.apiWriteSeconds += seconds
		seconds, count := server.sumHistogram(b, "etcd_request_duration_seconds", "operation", "create", "update", "delete")
		totals.storeWriteSeconds += seconds
		totals.storeWriteCount += count
	}
	return totals
}

func readCPUSeconds(b *testing.B, processID int) float64 {
	process, err := procfs.NewProc(processID)
	require.NoError(b, err)
	stat, err := process.Stat()
	require.NoError(b, err)
	return stat.CPUTime()
}

// sumHistogram adds the series of the metric name whose label has one of values.
func (s churnServer) sumHistogram(b *testing.B, name, label string, values ...string) (sum, count float64) {
	text, err := s.client.RESTClient().Get().AbsPath("/metrics").DoRaw(b.Context())
	require.NoError(b, err)
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(bytes.NewReader(text))
	require.NoError(b, err)
	for _, series := range families[name].GetMetric() {
		for _, pair := range series.GetLabel() {
			if pair.GetName() == label && slices.Contains(values, pair.GetValue()) {
				sum += series.GetHistogram().GetSampleSum()
				count += float64(series.GetHistogram().GetSampleCount())
			}
		}
	}
	return sum, count
}
