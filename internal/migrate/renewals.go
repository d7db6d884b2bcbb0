package migrate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

const (
	metricsPollInterval = 5 * time.Millisecond
	// A stream counts as direct once at least directStreamSampleCount valid samples, over directStreamDuration, have shown one.
	directStreamSampleCount = 10
	directStreamDuration    = 3 * time.Second
)

var errContinuousStreams = errors.New("renewal streams have started continuously")

// renewalStreamCounts holds the counters of LeaseKeepAlive streams of one member of etcd.
type renewalStreamCounts struct{ startedCount, handledCount int }

// checkDirectRenewals fails if a client has a renewal stream to a member of etcd. No alarm stops etcd from confirming
// renewals, so that client would keep a lock after its lease has expired in the store.
func (s *session) checkDirectRenewals(ctx context.Context) error {
	response, err := pb.NewClusterClient(s.etcd).MemberList(ctx, &pb.MemberListRequest{})
	if err != nil {
		return err
	}
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: s.EtcdTLS.Clone(), DisableCompression: true}, Timeout: s.DialTimeout}
	defer client.CloseIdleConnections()
	var checks sync.WaitGroup
	streamCounts, errs := make([]int, len(response.Members)), make([]error, len(response.Members))
	for index, member := range response.Members {
		checks.Go(func() {
			// The advertised URLs can be unreachable from this machine, and EtcdEndpoints can omit a member.
			for _, endpoint := range slices.Concat(member.ClientURLs, s.EtcdEndpoints) {
				streamCounts[index], errs[index] = s.countOpenStreams(func() (renewalStreamCounts, error) {
					return readStreamCounts(ctx, client, endpoint, member.ID)
				})
				if errs[index] == nil || errors.Is(errs[index], errContinuousStreams) ||
					slices.Contains(s.EtcdEndpoints, endpoint) && slices.Contains(member.ClientURLs, endpoint) {
					return
				}
			}
		})
	}
	checks.Wait()
	for index, member := range response.Members {
		switch {
		case errors.Is(errs[index], errContinuousStreams):
			err = fmt.Errorf("cannot check whether clients renew leases directly on etcd member %s: %w; etcd remains the store, so repeat "+
				"the cutover on a machine with less latency to etcd, or pause the clients that renew most leases", member.Name, errs[index])
		case errs[index] != nil:
			s.ReportProgress("Cannot check whether clients renew leases directly on etcd member %s: %v", member.Name, errs[index])
		case streamCounts[index] > 0:
			err = fmt.Errorf("clients renew leases directly on etcd member %s (open LeaseKeepAlive streams: %d), and would keep locks that the "+
				"new cluster releases; etcd remains the store, so move or stop those clients, and repeat the cutover", member.Name, streamCounts[index])
		}
	}
	return cmp.Or(ctx.Err(), err)
}

// countOpenStreams returns 0 as soon as no stream is open, or else the lowest count. A renewal that the store forwards is a short
// stream. The counters are not read atomically, so a sample is valid only if no stream starts before the next.
func (s *session) countOpenStreams(readCounts func() (renewalStreamCounts, error)) (int, error) {
	var openCounts []int
	previous, err := readCounts()
	for startTime := time.Now(); err == nil && time.Since(startTime) < s.RequestTimeout; time.Sleep(metricsPollInterval) {
		var current renewalStreamCounts
		current, err = readCounts()
		if err == nil && current.startedCount == previous.startedCount {
			if previous.handledCount >= previous.startedCount {
				return 0, nil
			}
			openCounts = append(openCounts, previous.startedCount-previous.handledCount)
		}
		if len(openCounts) >= directStreamSampleCount && time.Since(startTime) >= directStreamDuration {
			break
		}
		previous = current
	}
	if err != nil || len(openCounts) == 0 {
		return 0, cmp.Or(err, fmt.Errorf("%w for %s", errContinuousStreams, s.RequestTimeout))
	}
	return slices.Min(openCounts), nil
}

// readStreamCounts fails unless endpoint serves the metrics of memberID.
func readStreamCounts(ctx context.Context, client *http.Client, endpoint string, memberID uint64) (counts renewalStreamCounts, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, endpoint+"/metrics", nil)
	if err != nil {
		return counts, err
	}
	response, err := client.Do(request)
	if err != nil {
		return counts, err
	}
	defer response.Body.Close()
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(response.Body)
	if err != nil || sumMetrics(families["etcd_server_id"], "server_id", strconv.FormatUint(memberID, 16)) == 0 {
		return counts, fmt.Errorf("%s has answered %q without the metrics of member %x", request.URL, response.Status, memberID)
	}
	return renewalStreamCounts{
		startedCount: sumMetrics(families["grpc_server_started_total"], "grpc_method", "LeaseKeepAlive"),
		handledCount: sumMetrics(families["grpc_server_handled_total"], "grpc_method", "LeaseKeepAlive"),
	}, nil
}

// sumMetrics adds the counters and gauges of family whose label labelName is labelValue.
func sumMetrics(family *dto.MetricFamily, labelName, labelValue string) (sum int) {
	for _, metric := range family.GetMetric() {
		if slices.ContainsFunc(metric.Label, func(label *dto.LabelPair) bool { return label.GetName() == labelName && label.GetValue() == labelValue }) {
			sum += int(metric.GetCounter().GetValue() + metric.GetGauge().GetValue())
		}
	}
	return sum
}
