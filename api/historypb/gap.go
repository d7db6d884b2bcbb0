package historypb

import "time"

// FormatTime formats instant for an error message, in UTC and without rounding.
func FormatTime(instant time.Time) string { return instant.UTC().Format(time.RFC3339Nano) }

// DescribeBounds explains why a time in the gap is refused, and names the nearest valid times.
func (x *HistoryGap) DescribeBounds(formatTime func(time.Time) string) string {
	text := "the state before the import or cutover is unknown; the earliest valid time is "
	if x.GetStartUnixNanos() != 0 {
		text = "the state between the last surviving write, at " + formatTime(time.Unix(0, x.GetStartUnixNanos())) +
			", and the restore or recovery is unknown; the earliest valid time after that is "
	}
	if x.GetEndUnixNanos() == 0 {
		return text + "not recorded yet"
	}
	return text + formatTime(time.Unix(0, x.GetEndUnixNanos()))
}
