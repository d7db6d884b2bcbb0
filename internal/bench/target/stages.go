package target

import (
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"time"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"

	"github.com/voskar-cloud/revstore/internal/bench/result"
	"github.com/voskar-cloud/revstore/internal/bench/rpc"
	"github.com/voskar-cloud/revstore/internal/stage"
)

// stageBucket is a bucket of a stage's native histogram.
type stageBucket struct {
	name     stage.Name
	midpoint time.Duration
}

// memberCounters are the values of a member's metrics since its start.
type memberCounters struct {
	isLeader bool
	counts   map[stageBucket]int64
	seconds  result.MemberTimes
}

// stageSampler reads the metrics of one member.
type stageSampler struct {
	client   *http.Client
	url      string
	previous memberCounters
}

// startStageSamplers fails if an endpoint does not export the stages.
func (t *Target) startStageSamplers() error {
	scheme, client := "http://", metricsClient
	if t.TLS != nil {
		transport := &http.Transport{DisableCompression: true, TLSClientConfig: t.TLS.Clone(), ForceAttemptHTTP2: true}
		scheme, client = "https://", &http.Client{Transport: transport, Timeout: metricsClient.Timeout}
	}
	for _, endpoint := range t.Endpoints {
		sampler := &stageSampler{client: client, url: scheme + rpc.GetAddress(endpoint) + "/metrics"}
		var err error
		if sampler.previous, err = sampler.readCounters(); err != nil {
			return fmt.Errorf("--stages: %w", err)
		}
		t.stageSamplers = append(t.stageSamplers, sampler)
	}
	return nil
}

// sampleStages leaves the interval to a later sample if the member does not answer.
func (s *stageSampler) sampleStages() result.MemberSample {
	current, err := s.readCounters()
	if err != nil {
		return result.MemberSample{}
	}
	if current.seconds.User < s.previous.seconds.User { // The member has restarted.
		s.previous = memberCounters{}
	}
	sample := result.MemberSample{IsLeader: current.isLeader, Seconds: current.seconds}
	sample.Seconds.AddMultiple(s.previous.seconds, -1)
	sample.Stages = map[stage.Name]*result.Histogram{}
	for bucket, count := range current.counts {
		if count -= s.previous.counts[bucket]; count > 0 {
			if sample.Stages[bucket.name] == nil {
				sample.Stages[bucket.name] = new(result.Histogram)
			}
			sample.Stages[bucket.name].Record(bucket.midpoint, uint64(count))
		}
	}
	s.previous = current
	return sample
}

func (s *stageSampler) readCounters() (memberCounters, error) {
	families, err := s.readFamilies()
	if err != nil {
		return memberCounters{}, err
	}
	if families[stage.MetricName] == nil {
		return memberCounters{}, fmt.Errorf("%s has no %s", s.url, stage.MetricName)
	}
	getValue := func(name string) (sum float64) {
		for _, metric := range families[name].GetMetric() {
			sum += metric.GetGauge().GetValue() + metric.GetCounter().GetValue() + metric.GetHistogram().GetSampleSum()
		}
		return sum
	}
	counters := memberCounters{isLeader: getValue("etcd_server_is_leader") == 1, counts: map[stageBucket]int64{}}
	counters.seconds = result.MemberTimes{
		User: getValue("revstore_cpu_user_seconds_total"), Kernel: getValue("revstore_cpu_kernel_seconds_total"),
		Runnable: getValue("revstore_cpu_wait_seconds_total"),
		Log:      getValue("etcd_disk_wal_fsync_duration_seconds"), Apply: getValue("revstore_apply_duration_seconds"),
	}
	for _, metric := range families[stage.MetricName].GetMetric() {
		for _, label := range metric.GetLabel() {
			counters.addBuckets(stage.Name(label.GetValue()), metric.GetHistogram())
		}
	}
	return counters, nil
}

// readFamilies requests the protobuf format, which alone has native histograms.
func (s *stageSampler) readFamilies() (map[string]*dto.MetricFamily, error) {
	request, err := http.NewRequest(http.MethodGet, s.url, nil)
	if err != nil {
		return nil, err
	}
	format := expfmt.NewFormat(expfmt.TypeProtoDelim)
	request.Header.Set("Accept", string(format))
	response, err := s.client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s answers %s", s.url, response.Status)
	}
	families, decoder := map[string]*dto.MetricFamily{}, expfmt.NewDecoder(response.Body, format)
	for {
		family := new(dto.MetricFamily)
		if err := decoder.Decode(family); errors.Is(err, io.EOF) {
			return families, nil
		} else if err != nil {
			return nil, fmt.Errorf("decode %s: %w", s.url, err)
		}
		families[family.GetName()] = family
	}
}

// addBuckets decodes a native histogram, whose bucket i ends at 2^(i/2^schema) seconds.
func (c *memberCounters) addBuckets(name stage.Name, histogram *dto.Histogram) {
	c.counts[stageBucket{name, 0}] = int64(histogram.GetZeroCount())
	deltas, bucketIndex, count := histogram.GetPositiveDelta(), 0, int64(0)
	for _, span := range histogram.GetPositiveSpan() {
		bucketIndex += int(span.GetOffset())
		for range min(int(span.GetLength()), len(deltas)) {
			count, deltas = count+deltas[0], deltas[1:]
			seconds := math.Exp2(math.Ldexp(float64(bucketIndex)-0.5, -int(histogram.GetSchema())))
			c.counts[stageBucket{name, time.Duration(seconds * float64(time.Second))}] += count
			bucketIndex++
		}
	}
}
