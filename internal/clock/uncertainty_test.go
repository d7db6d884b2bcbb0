package clock_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/clock"
)

func TestTimeCarriesItsUncertainty(t *testing.T) {
	const year = 365 * 24 * time.Hour
	for _, nanoseconds := range []int{0, 618_000, 618_001, 618_020, 618_035, 618_036, 999_999} {
		unixNanos := time.Date(2030, 1, 1, 0, 0, 0, nanoseconds, time.UTC).UnixNano()
		for _, uncertainty := range []time.Duration{0, 251 * time.Millisecond, time.Second, time.Second + 1, time.Hour, 100 * year} {
			encoded := clock.EncodeUncertainty(unixNanos, uncertainty)
			require.GreaterOrEqual(t, encoded, unixNanos)
			require.Less(t, encoded, unixNanos+int64(time.Millisecond))
			require.GreaterOrEqual(t, clock.DecodeUncertainty(encoded), uncertainty)
			require.LessOrEqual(t, clock.DecodeUncertainty(encoded), 2*uncertainty)
		}
	}
}
