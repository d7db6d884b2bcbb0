package revctl

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"unicode/utf8"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
)

const (
	formatTable = "table"
	formatJSON  = "json"
	formatYAML  = "yaml"
)

var formats = []string{formatTable, formatJSON, formatYAML}

// escapeText replaces what a terminal would interpret, or could not show, with Go's escape sequences. The characters
// in allowed stay.
func escapeText(text, allowed string) string {
	var escaped strings.Builder
	for len(text) > 0 {
		character, size := utf8.DecodeRuneInString(text)
		if isInvalid := character == utf8.RuneError && size == 1; isInvalid || !strconv.IsGraphic(character) && !strings.ContainsRune(allowed, character) {
			escaped.WriteString(strings.Trim(strconv.Quote(text[:size]), `"`))
		} else {
			escaped.WriteString(text[:size])
		}
		text = text[size:]
	}
	return escaped.String()
}

func escapeLine(text string) string  { return escapeText(text, "") }
func escapeLines(text string) string { return escapeText(text, "\n\t") }

// splitBinary returns data as text if it is UTF-8, and otherwise as bytes, which JSON encodes in base64.
func splitBinary(data []byte) (text string, binary []byte) {
	if utf8.Valid(data) {
		return string(data), nil
	}
	return "", data
}

// printResult prints value as JSON or YAML or, for the table format, prints text with its control characters escaped.
func (a *app) printResult(value any, text string) (err error) {
	switch a.format {
	case formatJSON:
		text, err = encodeJSON(value, "")
		text += "\n"
	case formatYAML:
		text, err = encodeYAML(value)
	default:
		text = escapeLines(text)
	}
	if err == nil {
		_, err = io.WriteString(a.stdout, text)
	}
	return err
}

// printText prints a stage of a result that is also reported as a whole: to standard output for the table format, and
// otherwise to standard error.
func (a *app) printText(text string) {
	writer := a.stderr
	if a.format == formatTable {
		writer = a.stdout
	}
	_, _ = io.WriteString(writer, escapeLines(text))
}

// printNote writes a line to standard error.
func (a *app) printNote(format string, arguments ...any) {
	_, _ = fmt.Fprintln(a.stderr, escapeLines(fmt.Sprintf(format, arguments...)))
}

// formatTableRows aligns rows under header, and omits the columns that are empty in every row.
func formatTableRows(header []string, rows [][]string) string {
	isUsed := make([]bool, len(header))
	for _, row := range rows {
		for column, cell := range row {
			isUsed[column] = isUsed[column] || cell != ""
		}
	}
	var aligned, trimmed strings.Builder
	writer := tabwriter.NewWriter(&aligned, 0, 0, 2, ' ', 0)
	for _, row := range slices.Concat([][]string{header}, rows) {
		var cells []string
		for column, cell := range row {
			if isUsed[column] {
				cells = append(cells, escapeLine(cell))
			}
		}
		_, _ = fmt.Fprintln(writer, strings.Join(cells, "\t"))
	}
	_ = writer.Flush() // A strings.Builder does not fail.
	for line := range strings.Lines(aligned.String()) {
		if line = strings.TrimRight(line, " \n"); line != "" {
			trimmed.WriteString(line + "\n")
		}
	}
	return trimmed.String()
}

// rowsPerTable bounds the memory of a long listing: each group of rows is aligned and printed under its own header.
const rowsPerTable = 1000

// listPrinter prints a list of unbounded length as it is produced. The list is complete after finishList.
type listPrinter struct {
	app       *app
	header    []string
	rows      [][]string
	itemCount int
}

func (p *listPrinter) addItem(item any, row []string) error {
	p.itemCount++
	switch p.app.format {
	case formatJSON:
		separator := ","
		if p.itemCount == 1 {
			separator = "["
		}
		encoded, err := encodeJSON(item, "  ")
		if err == nil {
			_, err = io.WriteString(p.app.stdout, separator+"\n  "+encoded)
		}
		return err
	case formatYAML:
		return p.app.printResult([]any{item}, "")
	}
	if p.rows = append(p.rows, row); len(p.rows) == rowsPerTable {
		return p.finishList()
	}
	return nil
}

func (p *listPrinter) finishList() (err error) {
	switch {
	case p.itemCount == 0 || p.app.format == formatTable:
		err = p.app.printResult([]any{}, formatTableRows(p.header, p.rows))
		p.rows = nil
	case p.app.format == formatJSON:
		_, err = io.WriteString(p.app.stdout, "\n]\n")
	}
	return err
}

// formatNumber leaves a table cell empty for zero.
func formatNumber[T int64 | uint64](number T) string {
	if number == 0 {
		return ""
	}
	return fmt.Sprint(number)
}

// formatBytes leaves a table cell empty for zero.
func formatBytes(byteCount int64) string {
	if byteCount == 0 {
		return ""
	}
	return humanize.IBytes(uint64(byteCount))
}

func formatCount(count int, noun string) string {
	return fmt.Sprint(count, " ", english.PluralWord(count, noun, ""))
}

var shellSafePattern = regexp.MustCompile(`^[\w@%+=:,./-]+$`)

// formatCommand returns a line that a shell parses into arguments.
func formatCommand(arguments []string) string {
	quoted := slices.Clone(arguments)
	for index, argument := range quoted {
		switch {
		case shellSafePattern.MatchString(argument):
		case escapeLine(argument) == argument:
			quoted[index] = "'" + strings.ReplaceAll(argument, "'", `'\''`) + "'"
		default:
			quoted[index] = "$'" + escapeLine(strings.NewReplacer(`\`, `\\`, `'`, `\'`).Replace(argument)) + "'"
		}
	}
	return strings.Join(quoted, " ")
}

// requestConfirmation returns nil with --yes, or if the operator answers yes.
func (a *app) requestConfirmation(ctx context.Context, question string) error {
	if a.isConfirmed {
		return nil
	}
	answer, err := a.readAnswer(ctx, question+" [y/N] ")
	if err != nil {
		return err
	}
	if answer == "" {
		return errors.New("standard input gave no confirmation, so nothing was changed; pass --yes")
	}
	if answer = strings.ToLower(strings.TrimSpace(answer)); answer != "y" && answer != "yes" {
		return errors.New("not confirmed, so nothing was changed")
	}
	a.selectEndpoints(ctx) // A member may have failed during the wait.
	return nil
}

// readAnswer prints prompt, and returns the next line of standard input with its line break, or "" at the end of the input.
func (a *app) readAnswer(ctx context.Context, prompt string) (answer string, err error) {
	_, _ = fmt.Fprint(a.stderr, escapeLines(prompt))
	// The read cannot be canceled, so it must not delay the exit after an interrupt.
	answers := make(chan string, 1)
	go func() {
		answer, _ := bufio.NewReader(a.stdin).ReadString('\n')
		answers <- answer
	}()
	select {
	case <-ctx.Done():
		err = ctx.Err()
	case answer = <-answers:
	}
	if answer == "" {
		a.printNote("")
	}
	return answer, err
}
