package target

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"github.com/voskar-cloud/revstore/internal/localcluster"
)

// Compression would add to the CPU time of the server that is being measured.
var metricsClient = &http.Client{Transport: &http.Transport{DisableCompression: true}, Timeout: 500 * time.Millisecond}

// ProxyMetrics are the current values of some of a proxy's metrics.
type ProxyMetrics struct {
	PendingLoadCount, HeldKeyCount, ReceivedBytes, DiskBytes int64
}

// ReadProxyMetrics fails if the proxy is paused or very slow.
func ReadProxyMetrics(ctx context.Context, proxy *localcluster.Proxy) (ProxyMetrics, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, proxy.MetricsURL+"/metrics", nil)
	if err != nil {
		return ProxyMetrics{}, err
	}
	response, err := metricsClient.Do(request)
	if err != nil {
		return ProxyMetrics{}, err
	}
	defer response.Body.Close()
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(response.Body)
	if err != nil {
		return ProxyMetrics{}, fmt.Errorf("decode %s: %w", request.URL, err)
	}
	getValue := func(name string) int64 {
		metrics := families[name].GetMetric()
		if len(metrics) != 1 {
			err = fmt.Errorf("%s has %d series of %s, expected 1", request.URL, len(metrics), name)
			return 0
		}
		return int64(metrics[0].GetGauge().GetValue() + metrics[0].GetCounter().GetValue())
	}
	metrics := ProxyMetrics{
		PendingLoadCount: getValue("revstore_proxy_pending_loads"),
		HeldKeyCount:     getValue("revstore_proxy_held_keys"),
		ReceivedBytes:    getValue("revstore_upstream_received_bytes_total"),
		DiskBytes:        getValue("revstore_proxy_disk_bytes"),
	}
	return metrics, err
}
