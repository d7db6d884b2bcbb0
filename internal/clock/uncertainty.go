package clock

import "time"

// A time in the log carries its uncertainty in its nanoseconds within the millisecond, so that every stored copy of a
// commit time keeps it. docs/formats/consensus.md specifies the codes.
const (
	firstUncertaintyCode = 618_001
	uncertaintyCodeCount = 35
	// minUncertainty is that of the first code. Each further code doubles it.
	minUncertainty = 500 * time.Millisecond
)

// EncodeUncertainty returns a time from unixNanos to a millisecond later, for which DecodeUncertainty returns zero if
// uncertainty is zero, and otherwise at least uncertainty.
func EncodeUncertainty(unixNanos int64, uncertainty time.Duration) int64 {
	if uncertainty == 0 {
		for DecodeUncertainty(unixNanos) != 0 {
			unixNanos++
		}
		return unixNanos
	}
	var exponent int64
	for exponent < uncertaintyCodeCount-1 && minUncertainty<<exponent < uncertainty {
		exponent++
	}
	const millisecond = int64(time.Millisecond)
	return unixNanos + (firstUncertaintyCode+exponent-unixNanos%millisecond+millisecond)%millisecond
}

// DecodeUncertainty returns by how much the true time can be later than unixNanos, or zero if the clocks agreed.
func DecodeUncertainty(unixNanos int64) time.Duration {
	exponent := unixNanos%int64(time.Millisecond) - firstUncertaintyCode
	if exponent < 0 || exponent >= uncertaintyCodeCount {
		return 0
	}
	return minUncertainty << exponent
}
