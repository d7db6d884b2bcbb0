package units

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestParseDurationRefusesTwoReadings(t *testing.T) {
	for text, expected := range map[string]time.Duration{
		"90m": 90 * time.Minute, "1H 30M": 90 * time.Minute, " 1.5 h ": 90 * time.Minute, "1M30S": 90 * time.Second,
		"400MS": 400 * time.Millisecond, "0": 0,
	} {
		actual, err := ParseDuration(text)
		require.NoError(t, err, text)
		require.Equal(t, expected, actual, text)
	}
	for _, text := range []string{"6M", " 6 M ", "1.5M", "-6M", "1M12h", "1 30m", "1 .5h"} {
		_, err := ParseDuration(text)
		require.ErrorIs(t, err, ErrAmbiguous, text)
	}
	for _, text := range []string{"", "30", "6mo", "1,5h", "1:30", "1w"} {
		_, err := ParseDuration(text)
		require.ErrorContains(t, err, "expected a duration", text)
	}
}

func TestParseBytesRefusesTwoReadings(t *testing.T) {
	for text, expected := range map[string]int64{
		"8GiB": 8 << 30, " 8 gi ": 8 << 30, "1.5GB": 1_500_000_000, "8,589,934,592": 8 << 30, "512": 512,
	} {
		actual, err := ParseBytes(text)
		require.NoError(t, err, text)
		require.Equal(t, expected, actual, text)
	}
	for _, text := range []string{"1,5GiB", "1,500 GB", "1.000,5MB"} {
		_, err := ParseBytes(text)
		require.ErrorIs(t, err, ErrAmbiguous, text)
	}
	for _, text := range []string{"", "8 000", "8GBs", "50%", "9EiB", "1.000.000"} {
		_, err := ParseBytes(text)
		require.ErrorContains(t, err, "expected a number of bytes", text)
	}
}
