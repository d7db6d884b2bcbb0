// Package units parses durations and sizes as people type them, and refuses a text that has two readings.
package units

import (
	"errors"
	"fmt"
	"math"
	"regexp"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
)

// ErrAmbiguous reports a text with two readings.
var ErrAmbiguous = errors.New("it is ambiguous")

var (
	// An M after a number of hours or before one of seconds means minutes.
	monthPattern       = regexp.MustCompile(`^[-+\s]*[\d.]+\s*M(\s*(?i:ago)?\s*$|\s*\d+\s*[dDhH])`)
	splitNumberPattern = regexp.MustCompile(`[\d.]\s+[\d.]`)
	// A single comma can be a decimal separator.
	groupedNumberPattern = regexp.MustCompile(`^\d{1,3}(,\d{3}){2,}\D*$`)
)

// NormalizeDuration returns text in lower case and without spaces, unless that would change its meaning.
func NormalizeDuration(text string) (string, error) {
	switch {
	case monthPattern.MatchString(text):
		return "", fmt.Errorf("%w: M can mean months or minutes; write m for minutes, or use a longer unit", ErrAmbiguous)
	case splitNumberPattern.MatchString(text):
		return "", fmt.Errorf("%w: the number before the space has no unit", ErrAmbiguous)
	}
	return strings.Join(strings.Fields(strings.ToLower(text)), ""), nil
}

// ParseDuration accepts Go's durations in any letter case.
func ParseDuration(text string) (time.Duration, error) {
	normalized, err := NormalizeDuration(text)
	if err != nil {
		return 0, err
	}
	duration, err := time.ParseDuration(normalized)
	if err != nil {
		return 0, errors.New("expected a duration in h, m, s or ms, such as 90m or 24h")
	}
	return duration, nil
}

// ParseBytes accepts a number of bytes, or a size with a unit.
func ParseBytes(text string) (int64, error) {
	if text = strings.TrimSpace(text); strings.Contains(text, ",") && !groupedNumberPattern.MatchString(text) {
		return 0, fmt.Errorf("%w: a comma can separate decimals or thousands; write 1.5GiB or 1500MiB", ErrAmbiguous)
	}
	sizeBytes, err := humanize.ParseBytes(text)
	if err != nil || sizeBytes > math.MaxInt64 {
		return 0, errors.New("expected a number of bytes or a size such as 8GiB")
	}
	return int64(sizeBytes), nil
}
