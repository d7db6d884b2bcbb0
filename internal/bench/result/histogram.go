package result

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
	"math"
	"math/bits"
	"sync/atomic"
	"time"
)

const (
	subBucketBits  = 5 // 32 buckets per power of two: a quantile is overstated by at most 3.1%.
	maxMicros      = 1<<29 - 1
	bucketCount    = (29 - subBucketBits + 1) << subBucketBits
	microsPerMilli = 1000
)

// Histogram counts durations of up to 9 minutes in microseconds, in logarithmic buckets.
type Histogram struct {
	counts    [bucketCount]atomic.Uint64
	maxMicros atomic.Int64
}

// StoreMax raises target to value and returns the previous value.
func StoreMax(target *atomic.Int64, value int64) int64 {
	for {
		if previous := target.Load(); value <= previous || target.CompareAndSwap(previous, value) {
			return previous
		}
	}
}

// Record counts duration weight times.
func (h *Histogram) Record(duration time.Duration, weight uint64) {
	micros := uint64(min(max(duration.Microseconds(), 0), maxMicros))
	shift := max(bits.Len64(micros)-subBucketBits-1, 0)
	h.counts[shift<<subBucketBits+int(micros>>shift)].Add(weight)
	StoreMax(&h.maxMicros, int64(micros))
}

func getBucketMaxMicros(bucket int) int64 {
	shift := max(bucket>>subBucketBits-1, 0)
	return int64(bucket-shift<<subBucketBits+1)<<shift - 1
}

// Add adds the counts of other.
func (h *Histogram) Add(other *Histogram) {
	for bucket := range other.counts {
		if count := other.counts[bucket].Load(); count > 0 {
			h.counts[bucket].Add(count)
		}
	}
	StoreMax(&h.maxMicros, other.maxMicros.Load())
}

// Latency summarizes a Histogram.
type Latency struct {
	Count      uint64  `json:"count"`
	P50Millis  float64 `json:"p50_ms"`
	P99Millis  float64 `json:"p99_ms"`
	P999Millis float64 `json:"p99_9_ms"`
	MaxMillis  float64 `json:"max_ms"`
}

// Summarize returns the quantiles, each rounded up to the limit of its bucket.
func (h *Histogram) Summarize() Latency {
	var totalCount uint64
	for bucket := range h.counts {
		totalCount += h.counts[bucket].Load()
	}
	getQuantile := func(quantile float64) float64 {
		rank, bucket := min(uint64(math.Ceil(quantile*float64(totalCount))), totalCount), 0
		for count := h.counts[0].Load(); count < rank; count += h.counts[bucket].Load() {
			bucket++
		}
		return float64(min(getBucketMaxMicros(bucket), h.maxMicros.Load())) / microsPerMilli
	}
	return Latency{totalCount, getQuantile(0.5), getQuantile(0.99), getQuantile(0.999), getQuantile(1)}
}

// MarshalText encodes the histogram as described in docs/formats/revbench-share.md.
func (h *Histogram) MarshalText() ([]byte, error) {
	encoded, previousBucket := binary.AppendUvarint(nil, uint64(h.maxMicros.Load())), 0
	for bucket := range h.counts {
		if count := h.counts[bucket].Load(); count > 0 {
			encoded = binary.AppendUvarint(binary.AppendUvarint(encoded, uint64(bucket-previousBucket)), count)
			previousBucket = bucket
		}
	}
	return base64.RawStdEncoding.AppendEncode(nil, encoded), nil
}

// UnmarshalText decodes the output of MarshalText into an empty histogram.
func (h *Histogram) UnmarshalText(text []byte) error {
	encoded, err := base64.RawStdEncoding.AppendDecode(nil, text)
	if err != nil {
		return err
	}
	for position, bucket := 0, uint64(0); len(encoded) > 0; position++ {
		value, length := binary.Uvarint(encoded)
		switch {
		case length <= 0:
			return errors.New("histogram has a malformed integer")
		case position == 0:
			h.maxMicros.Store(int64(min(value, maxMicros)))
		case position%2 == 0:
			h.counts[bucket].Store(value)
		case value >= bucketCount-bucket:
			return errors.New("histogram has a bucket out of range")
		default:
			bucket += value
		}
		encoded = encoded[length:]
	}
	return nil
}
