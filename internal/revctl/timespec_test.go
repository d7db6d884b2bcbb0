package revctl

import (
	"testing"
	"time"
	_ "time/tzdata"

	"github.com/stretchr/testify/require"
)

var testNow = time.Date(2027, 1, 7, 10, 30, 0, 0, time.FixedZone("EET", 2*60*60))

func TestParseTime(t *testing.T) {
	for expectedAge, spellings := range map[time.Duration][]string{
		0: {"now", "0s"},
		15 * time.Minute: {
			"15m", "-15m", " 15 MIN ", "15 min", "15 minutes ago", "900s", "0.25h", "10:15", "10:15:00", "10:15 am", "08:15Z", "2027-01-07 10:15",
			"2027-01-07T10:15", "2027-01-07t08:15:00z", "2027-01-07T09:15:00+01:00", "2027-01-07 08:15:00 UTC", "2027-01-07 10:15:00 +0200",
			"Thu Jan  7 10:15:00 EET 2027", "Thu Jan 7 08:15:00 AM UTC 2027", "Thu, 07 Jan 2027 08:15:00 +0000", "2027-01-07 10:15:00 +0200 EET",
			"2027/01/07 10:15", "2027-1-7 8:15 gmt", "08:15 UTC", "09:15+01", "Today 10:15",
			"Thu  7 Jan 08:15:00 GMT 2027", "Thu 07 Jan 2027 10:15:00 AM EET", "Thu  7 Jan 2027 10:15:00 EET",
		},
		500 * time.Millisecond:        {"500ms", "10:29:59.5", "2027-01-07 10:29:59.500 +02:00"},
		90 * time.Minute:              {"1h30m", "1 hour 30 mins", "9:00", "9am", "9 AM"},
		10*time.Hour + 30*time.Minute: {"2027-01-07"},
		11 * time.Hour:                {"23:30", "11:30pm", "yesterday 23:30", "2027-01-06 11:30:00 PM"},
		25 * time.Hour:                {"1d1h", "1 day 1 hour"},
		-time.Minute:                  {"10:31"},
	} {
		for _, text := range spellings {
			parsed, err := parseTime(text, testNow)
			require.NoError(t, err)
			require.Equal(t, expectedAge, testNow.Sub(parsed), text)
		}
	}
	for _, text := range []string{"", "-", "ago", "0", "10", "+10m", "--10m", "25:00", "2027-02-30 10:15", "soon", "10:15 CST", "07/01/2027 10:15", "UTC", "9999999h", "6M", "6 M ago", "1 30m", "1M2d"} {
		_, err := parseTime(text, testNow)
		require.ErrorContains(t, err, "is not a time", text)
	}
}

func TestParseTimeRefusesRepeatedLocalTime(t *testing.T) {
	for zoneName, transition := range map[string]time.Time{
		"America/New_York": time.Date(2026, 11, 1, 6, 0, 0, 0, time.UTC), "Europe/Berlin": time.Date(2026, 10, 25, 1, 0, 0, 0, time.UTC),
	} {
		location, err := time.LoadLocation(zoneName)
		require.NoError(t, err)
		first := transition.Add(-50 * time.Minute).In(location)
		for _, layout := range []string{time.TimeOnly, time.DateTime} {
			_, err = parseTime(first.Format(layout), first.Add(61*time.Minute))
			require.ErrorContains(t, err, "ambiguous: give "+first.Format(time.RFC3339))
			parsed, err := parseTime(first.Format(layout), first.Add(59*time.Minute))
			require.NoError(t, err)
			require.Zero(t, parsed.Sub(first))
		}
		for _, text := range []string{first.Format(time.RFC3339), first.Add(-time.Hour).Format(time.TimeOnly), first.Add(2 * time.Hour).Format(time.TimeOnly)} {
			_, err = parseTime(text, first.Add(3*time.Hour))
			require.NoError(t, err)
		}
	}
}

func TestParseTimeUsesNamedZone(t *testing.T) {
	now := time.Date(2027, 1, 8, 2, 0, 0, 0, time.FixedZone("ChST", 10*60*60))
	for _, text := range []string{"today 15:00 UTC", "Fri Jan  8 01:00:00 ChST 2027"} {
		parsed, err := parseTime(text, now)
		require.NoError(t, err)
		require.Equal(t, time.Hour, now.Sub(parsed), text)
	}
}

// FuzzParseTime checks that the echo of a time can be passed back as an argument.
func FuzzParseTime(f *testing.F) {
	f.Add("10 minutes ago")
	f.Add("2027-01-07T10:15:00.5+01:00")
	f.Fuzz(func(t *testing.T, text string) {
		parsed, err := parseTime(text, testNow)
		if err != nil || parsed.Year() < 1980 || parsed.Year() > 9000 {
			return
		}
		echoed, err := parseTime(formatTime(parsed), testNow)
		require.NoError(t, err)
		require.WithinDuration(t, parsed, echoed, time.Millisecond)
	})
}
