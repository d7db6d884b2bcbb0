package revctl

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"regexp"
	"sort"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/units"
)

const timeHelp = `TIME is RFC 3339, "2027-01-07 10:15", "10:15:30" (both in the local zone), or an age such as 10m or -1h30m.`

const (
	timeLayout = "2006-01-02 15:04:05.000 -07:00"
	// maxClockSkew is how far in the future a TIME may lie.
	maxClockSkew = 5 * time.Second
	// maxClusterTimeAge bounds the age of the cluster's time in a response.
	maxClusterTimeAge = time.Second
)

var (
	ageUnitPattern = regexp.MustCompile(`(h|m|s)(?:ours?|rs?|inutes?|ins?|econds?|ecs?)`)
	ageDaysPattern = regexp.MustCompile(`^(\d{1,4})d(?:ays?)?`)
)

// timeLayouts are the accepted forms of an absolute time. They include the output of date and of "kubectl describe".
var timeLayouts = func() []string {
	layouts := []string{"2006-1-2", "2006/1/2", "Mon Jan 2 15:04:05 2006", "Mon Jan 2 3:04:05 PM 2006", "Mon 2 Jan 15:04:05 2006"}
	for _, date := range []string{"2006-1-2T", "2006-1-2 ", "2006/1/2 ", "Mon, 2 Jan 2006 ", "Mon 2 Jan 2006 ", ""} {
		for _, clock := range []string{"15:04:05", "15:04", "3:04:05PM", "3:04:05 PM", "3:04PM", "3:04 PM", "3PM", "3 PM"} {
			for _, zone := range []string{"", "Z07:00", " Z07:00", "Z0700", " Z0700", "Z07", " Z07"} {
				layouts = append(layouts, date+clock+zone)
			}
		}
	}
	return layouts
}()

// parseTime interprets a TIME, relative to now and in its zone.
func parseTime(text string, now time.Time) (time.Time, error) {
	age, ageErr := parseAge(text)
	if ageErr == nil {
		return now.Add(-age), nil
	}
	normalized, location := normalizeTime(text, now)
	for _, layout := range timeLayouts {
		parsed, err := time.ParseInLocation(layout, normalized, location)
		if err != nil {
			continue
		}
		if !strings.Contains(layout, "2006") {
			parsed = addNearestDate(parsed, now)
		}
		if strings.Contains(layout, "Z07") {
			return parsed, nil
		}
		return resolveRepeatedTime(parsed, now)
	}
	if errors.Is(ageErr, units.ErrAmbiguous) && !strings.ContainsAny(strings.TrimLeft(text, " -"), ":/-") {
		return time.Time{}, fmt.Errorf("%q is not a time, because %w", text, ageErr)
	}
	return time.Time{}, fmt.Errorf("%q is not a time. %s", text, timeHelp)
}

// resolveRepeatedTime fails if the clocks of the zone of parsed have shown its time twice by now, because they were put
// back. Otherwise it returns the first occurrence.
func resolveRepeatedTime(parsed, now time.Time) (time.Time, error) {
	_, offset := parsed.Zone()
	zoneStart, zoneEnd := parsed.ZoneBounds()
	for _, neighbor := range []time.Time{zoneStart.Add(-time.Second), zoneEnd} {
		_, otherOffset := neighbor.In(parsed.Location()).Zone()
		other := parsed.Add(time.Duration(offset-otherOffset) * time.Second)
		if _, actualOffset := other.Zone(); otherOffset == offset || actualOffset != otherOffset {
			continue
		}
		first, second := parsed, other
		if other.Before(parsed) {
			first, second = other, parsed
		}
		if second.Sub(now) > maxClockSkew {
			return first, nil
		}
		return time.Time{}, fmt.Errorf("the clocks were put back, so that local time is ambiguous: give %s or %s",
			first.Format(time.RFC3339Nano), second.Format(time.RFC3339Nano))
	}
	return parsed, nil
}

// normalizeTime replaces the names of days, and removes a zone's name. Only UTC and the local zone can be named,
// because abbreviations such as CST are ambiguous.
func normalizeTime(text string, now time.Time) (normalized string, location *time.Location) {
	location = now.Location()
	localZone, localOffset := now.Zone()
	var words []string
	for word := range strings.FieldsSeq(strings.ToUpper(text)) {
		switch word {
		case "UTC", "GMT":
			location = time.UTC
		case strings.ToUpper(localZone):
			location = time.FixedZone(localZone, localOffset)
		default:
			words = append(words, word)
		}
	}
	today := now.In(location)
	days := strings.NewReplacer("TODAY", today.Format(time.DateOnly), "YESTERDAY", today.AddDate(0, 0, -1).Format(time.DateOnly))
	return days.Replace(strings.Join(words, " ")), location
}

// addNearestDate puts a time of day on the current date of its zone or, as for 23:55 typed shortly after midnight, on
// the previous one.
func addNearestDate(clock, now time.Time) time.Time {
	year, month, day := now.In(clock.Location()).Date()
	today := time.Date(year, month, day, clock.Hour(), clock.Minute(), clock.Second(), clock.Nanosecond(), clock.Location())
	if today.Sub(now) > 12*time.Hour {
		return today.AddDate(0, 0, -1)
	}
	return today
}

func parseAge(text string) (time.Duration, error) {
	text, err := units.NormalizeDuration(text)
	if err != nil || text == "now" {
		return 0, err
	}
	text = ageUnitPattern.ReplaceAllString(strings.TrimSuffix(strings.TrimPrefix(text, "-"), "ago"), "$1")
	if match := ageDaysPattern.FindStringSubmatch(text); match != nil {
		dayCount, _ := strconv.Atoi(match[1])
		text = fmt.Sprintf("%dh%s", 24*dayCount, text[len(match[0]):])
	}
	age, err := time.ParseDuration(text)
	if err != nil || text == "0" || text[0] == '+' || text[0] == '-' {
		return 0, errors.New("expected an age in d, h, min or s, such as 30d or 12h")
	}
	return age, nil
}

// formatTime rounds up to a millisecond. A truncated commit time, passed to --at, would select the previous revision.
func formatTime(instant time.Time) string {
	if instant.IsZero() {
		return "unknown"
	}
	return instant.Add(time.Millisecond - time.Nanosecond).Local().Format(timeLayout)
}

// formatCommitTime is formatTime with the uncertainty of commitTime, if it has one.
func formatCommitTime(commitTime time.Time) string {
	if uncertainty := client.GetTimeUncertainty(commitTime); uncertainty > 0 {
		return fmt.Sprintf("%s or up to %s later", formatTime(commitTime), uncertainty)
	}
	return formatTime(commitTime)
}

// getCurrentTime returns the time of the cluster, which dates the revisions. This machine's clock is more precise if it
// agrees, and the only one without a connection or with an earlier release.
func (a *app) getCurrentTime(ctx context.Context) (time.Time, error) {
	if a.client == nil {
		return time.Now(), nil
	}
	response, err := a.client.GetRetention(ctx)
	localTime, clusterTime := time.Now(), client.ConvertUnixNanos(response.GetClusterUnixNanos())
	if age := localTime.Sub(clusterTime); clusterTime.IsZero() || 0 <= age && age <= maxClusterTimeAge {
		return localTime, err
	}
	return clusterTime.Local(), nil
}

// parseTimeFlag returns the TIME in a flag, which must not be after now.
func parseTimeFlag(flagName, text string, now time.Time) (time.Time, error) {
	_, err := strconv.ParseInt(strings.TrimSpace(text), 10, 64)
	if err == nil {
		return time.Time{}, fmt.Errorf("%s %s is a number without a unit. %s", flagName, text, timeHelp)
	}
	instant, err := parseTime(text, now)
	if err != nil {
		return instant, fmt.Errorf("%s: %w", flagName, err)
	}
	if instant.Sub(now) > maxClockSkew {
		return instant, fmt.Errorf("%s %s is in the future: the time is %s", flagName, formatTime(instant), formatTime(now))
	}
	return instant, nil
}

// parseClusterTime returns the TIME in a flag, by the cluster's clock.
func (a *app) parseClusterTime(ctx context.Context, flagName, text string) (time.Time, error) {
	now, err := a.getCurrentTime(ctx)
	if err != nil {
		return time.Time{}, err
	}
	return parseTimeFlag(flagName, text, now)
}

// resolveTime returns the revision that was current at the TIME in a flag, and echoes both.
func (a *app) resolveTime(ctx context.Context, flagName, text string) (int64, error) {
	instant, err := a.parseClusterTime(ctx, flagName, text)
	if err != nil {
		return 0, err
	}
	revision, err := a.getHistoryClient().GetRevisionAt(ctx, instant)
	if err != nil {
		return 0, fmt.Errorf("%s %s: %w", flagName, formatTime(instant), err)
	}
	a.printNote("%s %s is revision %d.", flagName, formatTime(instant), revision)
	a.selectPeriod(revision)
	return revision, nil
}

// resolveSince returns the first revision from the TIME in --since on, or zero if that is empty.
func (a *app) resolveSince(ctx context.Context, text string) (int64, error) {
	if text == "" {
		return 0, nil
	}
	instant, err := a.parseClusterTime(ctx, "--since", text)
	if err != nil {
		return 0, err
	}
	revision, err := a.findRevisionBefore(ctx, instant)
	gapErr, isGap := errors.AsType[*client.HistoryGapError](err)
	switch {
	case err == nil:
		a.printNote("--since %s starts after revision %d.", formatTime(instant), revision)
	case isGap:
		revision = gapErr.Gap.GetRevision()
		a.printNote("--since %s starts after revision %d, because %s.", text, revision, gapErr.Gap.DescribeBounds(formatTime))
	case !errors.Is(err, rpctypes.ErrCompacted):
		return 0, fmt.Errorf("--since %s: %w", formatTime(instant), err)
	case a.archive != nil && len(a.archive.ListGaps()) > 0:
		// The window begins after the last gap, so it would omit the earlier periods.
		revision = a.archive.GetOldestRevision()
		a.printNote("--since %s is before the archive, which starts at revision %d.", text, revision)
	default:
		window, err := a.getWindow(ctx)
		a.printNote("--since %s is before the history window. %s", text, window)
		return window.OldestRevision + 1, err
	}
	a.selectPeriod(revision)
	return revision + 1, nil
}

// findRevisionBefore returns the predecessor of the first revision whose commit time is instant or later, also in the
// form of formatTime.
func (a *app) findRevisionBefore(ctx context.Context, instant time.Time) (int64, error) {
	history, earlier := a.getHistoryClient(), instant.Add(-time.Nanosecond)
	if instant.Equal(instant.Truncate(time.Millisecond)) {
		earlier = instant.Add(-time.Millisecond)
	}
	if revision, err := history.GetRevisionAt(ctx, earlier); err == nil {
		return revision, nil
	}
	// instant can be the first time with a known state.
	revision, err := history.GetRevisionAt(ctx, instant)
	if err != nil {
		return 0, err
	}
	firstRevision := revision + 1 - int64(sort.Search(int(revision), func(offset int) bool {
		commitTime, commitErr := history.GetCommitTime(ctx, revision-int64(offset))
		if !errors.Is(commitErr, rpctypes.ErrCompacted) && status.Code(commitErr) != codes.FailedPrecondition {
			err = cmp.Or(err, commitErr)
		}
		return !commitTime.After(earlier)
	}))
	// An archive has only the state of a period's first revision.
	if a.archive != nil && a.archive.IsPeriodStart(firstRevision) {
		return firstRevision, err
	}
	return firstRevision - 1, err
}

// resolveRevision checks that the revision in a flag is retained.
func (a *app) resolveRevision(ctx context.Context, flagName, text string) (int64, error) {
	revision, err := strconv.ParseInt(strings.TrimSpace(text), 10, 64)
	if err != nil || revision < 1 {
		return 0, fmt.Errorf("%s is %q, expected a positive revision number or, with --at, a time", flagName, text)
	}
	_, err = a.getHistoryClient().GetCommitTime(ctx, revision)
	if err != nil {
		return 0, fmt.Errorf("%s %d: %w", flagName, revision, err)
	}
	a.selectPeriod(revision)
	return revision, nil
}

// resolveRevisionOrTime resolves a flag that takes N|TIME.
func (a *app) resolveRevisionOrTime(ctx context.Context, flagName, text string) (int64, error) {
	if _, err := strconv.ParseUint(strings.TrimSpace(text), 10, 64); err == nil {
		return a.resolveRevision(ctx, flagName, text)
	}
	return a.resolveTime(ctx, flagName, text)
}

// revisionFlags are --revision and --at.
type revisionFlags struct {
	command      *cobra.Command
	revision, at string
}

func (f *revisionFlags) registerFlags(command *cobra.Command, purpose string) {
	f.command = command
	command.Flags().StringVar(&f.revision, "revision", "", purpose+" revision `N`")
	command.Flags().StringVar(&f.at, "at", "", purpose+" `TIME`")
}

// resolveRevision returns zero if neither flag is given. An empty value, as from an unset shell variable, is an error.
func (f *revisionFlags) resolveRevision(ctx context.Context, a *app) (int64, error) {
	switch hasRevision, hasTime := f.command.Flags().Changed("revision"), f.command.Flags().Changed("at"); {
	case hasRevision && hasTime:
		return 0, errors.New("give either --revision or --at, not both")
	case hasRevision:
		return a.resolveRevision(ctx, "--revision", f.revision)
	case hasTime:
		return a.resolveTime(ctx, "--at", f.at)
	default:
		return 0, nil
	}
}

// isBeforeWindow reports whether resolveErr, from resolveRevision, is for a state that has left window. The revisions
// that a restored cluster has skipped are inside it, and so can those before a cutover be.
func (f *revisionFlags) isBeforeWindow(resolveErr error, window windowRecord) bool {
	if !errors.Is(resolveErr, rpctypes.ErrCompacted) {
		return false
	}
	if gapErr, isGap := errors.AsType[*client.HistoryGapError](resolveErr); isGap {
		return gapErr.Gap.GetRevision() <= window.OldestRevision
	}
	revision, _ := strconv.ParseInt(strings.TrimSpace(f.revision), 10, 64) // It is zero with --at.
	return revision < window.OldestRevision
}
