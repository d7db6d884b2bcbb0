package doctor

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"time"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
)

const clockMetric = "revstore_time_seconds"

// Scrape holds the metrics of a member at one time.
type Scrape struct {
	StartTime time.Time
	Duration  time.Duration
	families  map[string]*dto.MetricFamily
}

// FetchScrape reads the metrics of the member at clientURL.
func FetchScrape(ctx context.Context, client *http.Client, clientURL string) (Scrape, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, clientURL+"/metrics", nil)
	if err != nil {
		return Scrape{}, err
	}
	startTime := time.Now()
	response, err := client.Do(request)
	if err != nil {
		return Scrape{}, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return Scrape{}, fmt.Errorf("GET %s: %s", request.URL, response.Status)
	}
	return ParseScrape(response.Body, startTime, time.Since(startTime))
}

// ParseScrape decodes Prometheus' text format.
func ParseScrape(text io.Reader, startTime time.Time, duration time.Duration) (Scrape, error) {
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(text)
	return Scrape{StartTime: startTime, Duration: duration, families: families}, err
}

func (s Scrape) has(name string) bool { return len(s.families[name].GetMetric()) > 0 }

// getValue returns zero for a missing gauge.
func (s Scrape) getValue(name string) float64 {
	if !s.has(name) {
		return 0
	}
	return s.families[name].GetMetric()[0].GetGauge().GetValue()
}

// ListLabels returns the values that label has in the series of the metric name.
func (s Scrape) ListLabels(name, label string) (values []string) {
	for _, sample := range s.families[name].GetMetric() {
		for _, pair := range sample.GetLabel() {
			if pair.GetName() == label {
				values = append(values, pair.GetValue())
			}
		}
	}
	return values
}

// getClockOffset returns the member's clock minus the local one, with an error of up to half of s.Duration.
func (s Scrape) getClockOffset() time.Duration {
	return time.UnixMicro(int64(s.getValue(clockMetric) * 1e6)).Sub(s.StartTime.Add(s.Duration / 2))
}
