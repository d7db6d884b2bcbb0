package archive_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/archive"
	"github.com/voskar-cloud/revstore/internal/revctl"
)

var (
	causePattern = regexp.MustCompile(`Error: .*(has a gap|outside the history window|since its restore|version after a gap|` +
		`before the import or cutover|restore or recovery is unknown|ends before that time|is before --since)`)
	proposalPattern = regexp.MustCompile(`with --since "([^"]+)" first`)
	sincePattern    = regexp.MustCompile(`--since .* (?:after revision|starts at revision|holds revisions) (\d+)`)
)

type commandResult struct {
	exitCode       int
	stdout, stderr string
}

// isAbsence reports the answer that the target has no version.
func (r commandResult) isAbsence() bool {
	return r.exitCode != 0 && (strings.Contains(r.stderr, "not found") || strings.Contains(r.stderr, "does not exist"))
}

func (m *model) runCommand(ctx context.Context, arguments ...string) commandResult {
	var stdout, stderr bytes.Buffer
	flags := []string{"--endpoints=" + strings.Join(m.endpoints, ","), "--dial-timeout=1m", "--command-timeout=1m"}
	exitCode := revctl.Run(ctx, append(flags, arguments...), nil, &stdout, &stderr)
	return commandResult{exitCode, stdout.String(), fmt.Sprintf("%q\n%s", arguments, &stderr)}
}

// checkRefusal returns whether result is an answer.
func (m *model) checkRefusal(result commandResult, mustAnswer bool) bool {
	m.Helper()
	if result.exitCode != 0 {
		require.False(m, mustAnswer, "the refusal is wrong: %s", result.stderr)
		require.Regexp(m, causePattern, result.stderr)
	}
	return result.exitCode == 0
}

// findPeriod returns the period that has the time of state or, without one, its revision.
func (m *model) findPeriod(state *modelState) *archive.Period {
	periods, err := archive.NewHistory(m.Archive).ListPeriods(m.ctx)
	require.NoError(m, err)
	for _, period := range periods {
		if int64(period.OldestRevision) <= state.revision && state.revision <= int64(period.LastRevision) &&
			(state.time.IsZero() || state.time.After(period.StartTime) && state.time.Before(period.EndTime)) {
			return period
		}
	}
	return nil
}

func (m *model) isInWindow(state *modelState) bool {
	return m.getHead().descendsFrom(state) && state.revision >= m.getOldestRevision()
}

// hasSuccessorTime is false for the last state before a restore, whose end the cluster does not know.
func (m *model) hasSuccessorTime(state *modelState) bool {
	return state == m.getHead() || slices.ContainsFunc(m.states, func(next *modelState) bool {
		return next.parent == state && next.revision == state.revision+1 && m.getHead().descendsFrom(next)
	})
}

func (m *model) isReadable(state *modelState) bool {
	return !state.isCopied && (m.findPeriod(state) != nil || m.isInWindow(state) && m.hasSuccessorTime(state))
}

// isConnected reports whether one period or the window has every change from first to last.
func (m *model) isConnected(first, last *modelState) bool {
	period := m.findPeriod(first)
	return m.isReadable(first) && m.isReadable(last) && last.descendsFrom(first) &&
		(m.isInWindow(first) && m.isInWindow(last) || period != nil && last.revision <= int64(period.LastRevision))
}

func (m *model) checkCommands() {
	for range 5 {
		first, last := m.chooseState(), m.chooseState()
		if first.revision > last.revision {
			first, last = last, first
		}
		m.checkGet(first, "--at", formatModelTime(first), m.isReadable(first))
		m.checkGet(last, "--revision", fmt.Sprint(last.revision), m.isReadable(last))
		m.checkDiff(first, last, m.isConnected(first, last), "--to", formatModelTime(last))
		m.checkDiff(first, m.getHead(), m.isReadable(first))
		m.checkHistory(first, last)
	}
	[]func(*modelState){m.checkRestore, m.checkUndelete, m.checkUndelete, m.checkRevert}[m.random.IntN(4)](m.chooseState())
}

func (m *model) checkGet(state *modelState, flagName, flagValue string, mustAnswer bool) {
	key := modelKeys[m.random.IntN(len(modelKeys))]
	result := m.runCommand(m.ctx, m.withArchive("get", key, flagName, flagValue)...)
	if result.isAbsence() || m.checkRefusal(result, mustAnswer) {
		require.Equal(m, state.values[key], strings.TrimSpace(result.stdout), result.stderr)
		require.False(m, state.isCopied && flagName == "--at", result.stderr)
	}
}

type changeRecord struct {
	Key      string    `json:"key"`
	Revision int64     `json:"revision"`
	Time     time.Time `json:"time"`
}

// runList returns false after a refusal. A prefix that has had no key is an empty list.
func (m *model) runList(mustAnswer bool, arguments ...string) (records []changeRecord, stderr string, isAnswered bool) {
	m.Helper()
	result := m.runCommand(m.ctx, m.withArchive(append(arguments, modelPrefix, "--prefix", "-o", "json")...)...)
	if result.isAbsence() {
		return nil, result.stderr, true
	}
	if isAnswered = m.checkRefusal(result, mustAnswer); isAnswered {
		require.NoError(m, json.Unmarshal([]byte(result.stdout), &records))
	}
	return records, result.stderr, isAnswered
}

func (m *model) checkDiff(first, last *modelState, mustAnswer bool, flags ...string) {
	records, stderr, isAnswered := m.runList(mustAnswer, append([]string{"diff", "--from", formatModelTime(first)}, flags...)...)
	if !isAnswered {
		return
	}
	for _, key := range modelKeys {
		isListed := slices.ContainsFunc(records, func(record changeRecord) bool { return record.Key == key })
		require.Equal(m, first.values[key] != last.values[key], isListed, "%s: %s", key, stderr)
	}
}

// parseSince returns the revision after which a command has started. That may be later only for an unreadable state.
func (m *model) parseSince(state *modelState, stderr string) int64 {
	match := sincePattern.FindStringSubmatch(stderr)
	require.NotNil(m, match, stderr)
	revision, err := strconv.ParseInt(match[1], 10, 64)
	require.NoError(m, err)
	require.True(m, revision == state.revision || state.isCopied || !m.isReadable(state) && revision > state.revision, stderr)
	return revision
}

func (m *model) checkHistory(first, last *modelState) {
	until := "--until=" + formatModelTime(last)
	records, stderr, isAnswered := m.runList(m.isConnected(first, last), "history", "--since", formatModelTime(first), until)
	if !isAnswered {
		return
	}
	var expected, actual []string
	state, sinceRevision := last, m.parseSince(first, stderr)
	for ; state.revision > sinceRevision; state = state.parent {
		for _, key := range state.changedKeys {
			expected = append(expected, fmt.Sprint(state.revision, key))
		}
	}
	for _, record := range records {
		actual = append(actual, fmt.Sprint(record.Revision, record.Key))
	}
	require.ElementsMatch(m, expected, actual, stderr)
	require.True(m, sinceRevision != first.revision || state == first, stderr)
	if len(records) == 0 || !m.isConnected(first, last) {
		return
	}
	// The printed time of a row selects that row in both flags. A restore writes revisions without a time of their own.
	row := records[m.random.IntN(len(records))]
	index := slices.IndexFunc(m.states, func(found *modelState) bool { return found.revision == row.Revision })
	if printedTime := formatPrintedTime(row.Time); !m.states[index].time.IsZero() && row.Revision == m.states[index].parent.revision+1 {
		records, stderr, _ = m.runList(true, "history", "--since", printedTime, "--until", printedTime)
		require.Contains(m, records, row, stderr)
	}
}

func formatPrintedTime(instant time.Time) string {
	return instant.Add(time.Millisecond - time.Nanosecond).Truncate(time.Millisecond).Format(time.RFC3339Nano)
}

// runRewind returns false after a refusal.
func (m *model) runRewind(mustAnswer bool, arguments ...string) (stderr string, isAnswered bool) {
	m.Helper()
	head := m.getHead()
	result := m.runCommand(m.ctx, m.withArchive(append(arguments, "--yes", "--wait=0")...)...)
	m.Log(result.stderr, result.stdout)
	m.recordStates(head)
	isAnswered = result.isAbsence() || m.checkRefusal(result, mustAnswer)
	require.True(m, result.exitCode == 0 || head == m.getHead(), result.stderr)
	return result.stderr, isAnswered
}

func (m *model) checkRestore(state *modelState) {
	isReadable, head := m.isReadable(state), m.getHead()
	stderr, isAnswered := m.runRewind(false, "restore", modelPrefix, "--prefix", "--at", formatModelTime(state))
	if isAnswered {
		require.Equal(m, state.values, m.getHead().values, stderr)
	} else {
		require.True(m, !isReadable || namesRevivedKey(stderr, state, head), "the refusal is wrong: %s", stderr)
	}
}

// namesRevivedKey reports whether stderr refuses a key that the history of state has deleted, and that of head has not.
func namesRevivedKey(stderr string, state, head *modelState) bool {
	for ; !head.descendsFrom(state); state = state.parent {
		for _, key := range state.changedKeys {
			if state.values[key] == "" && strings.Contains(stderr, fmt.Sprintf("%q was deleted by revision", key)) {
				return true
			}
		}
	}
	return false
}

// checkRevert requires that the key of state has its previous value, unless it has changed since.
func (m *model) checkRevert(state *modelState) {
	if len(state.changedKeys) != 1 {
		return
	}
	key, head := state.changedKeys[0], m.getHead()
	result := m.runCommand(m.ctx, m.withArchive("revert", fmt.Sprint(state.revision), key, "--yes", "--wait=0")...)
	m.Log(result.stderr, result.stdout)
	m.recordStates(head)
	expected := maps.Clone(head.values)
	if m.getHead() != head {
		require.Equal(m, state.values[key], head.values[key], result.stderr)
		if expected[key] = state.parent.values[key]; expected[key] == "" {
			delete(expected, key)
		}
	} else if result.exitCode != 0 && !strings.Contains(result.stderr, "cannot be restored safely") && !result.isAbsence() {
		m.checkRefusal(result, m.isConnected(state.parent, state) && !namesRevivedKey(result.stderr, state, head))
	}
	require.Equal(m, expected, m.getHead().values, result.stderr)
}

// runUndelete first runs the command that a refusal proposes.
func (m *model) runUndelete(mustAnswer bool, since string, depth int) (stderr string, isAnswered bool) {
	for ; ; depth++ {
		require.Less(m, depth, 20, "the proposed commands do not end the refusals")
		stderr, isAnswered = m.runRewind(false, "undelete", modelPrefix, "--prefix", "--since", since)
		match := proposalPattern.FindStringSubmatch(stderr)
		if match == nil {
			require.True(m, isAnswered || !mustAnswer, stderr)
			return stderr, isAnswered
		}
		m.runUndelete(true, match[1], depth+1)
	}
}

// checkUndelete requires that each absent key gets its last readable value, if it has had one since state.
func (m *model) checkUndelete(state *modelState) {
	head, readable := m.getHead(), []*modelState{}
	for _, candidate := range m.states {
		if m.findPeriod(&modelState{revision: candidate.revision}) != nil || m.isInWindow(candidate) {
			readable = append(readable, candidate)
		}
	}
	findLast := func(key string, matches func(*modelState) bool) *modelState {
		for _, candidate := range slices.Backward(readable) {
			if candidate.values[key] != "" && matches(candidate) {
				return candidate
			}
		}
		return &modelState{}
	}
	stderr, isAnswered := m.runUndelete(m.isReadable(state), formatModelTime(state), 0)
	if !isAnswered {
		return
	}
	previous, sinceRevision := head.values, m.parseSince(state, stderr)
	for _, key := range modelKeys {
		last, lastAncestor := findLast(key, func(*modelState) bool { return true }), findLast(key, head.descendsFrom)
		switch actual := m.getHead().values[key]; {
		case previous[key] != "":
			require.Equal(m, previous[key], actual, stderr)
		case actual == "":
			require.Less(m, lastAncestor.revision, sinceRevision, "%s is not recreated: %s", key, stderr)
		default:
			// The cluster's own history precedes a branch that it has skipped.
			require.GreaterOrEqual(m, last.revision, sinceRevision, "%s: %s", key, stderr)
			lastOfBranch := findLast(key, func(candidate *modelState) bool { return head.descendsFrom(candidate) || candidate.descendsFrom(state) })
			require.Contains(m, []string{last.values[key], lastAncestor.values[key], lastOfBranch.values[key]}, actual, "%s: %s", key, stderr)
		}
	}
}
