// Package scripttest runs the scripted tests of the consensus packages. A script is a file in testdata/scripts, in the
// format of github.com/cockroachdb/datadriven. "go test -rewrite" replaces its expected outputs with the actual ones.
package scripttest

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"
)

// Command is one step of a script.
type Command struct {
	*datadriven.TestData
	T *testing.T
	// Now is the value of the last "at" argument in the script so far.
	Now time.Duration
}

// RunScripts calls newHandler for each script, and the result for each command. A nil output is printed as "ok".
func RunScripts(t *testing.T, newHandler func() func(Command) any) {
	datadriven.Walk(t, "testdata/scripts", func(t *testing.T, path string) {
		handleCommand := newHandler()
		var command Command
		datadriven.RunTest(t, path, func(t *testing.T, data *datadriven.TestData) string {
			command.TestData, command.T = data, t
			if data.HasArg("at") {
				var text string
				data.ScanArgs(t, "at", &text)
				now, err := time.ParseDuration(text)
				require.NoError(t, err)
				command.Now = now
			}
			output := handleCommand(command)
			if output == nil {
				return "ok"
			}
			return fmt.Sprintf("%+v", output)
		})
	})
}

// GetNumbers returns the values of the argument name=(1,2), or nil if it is absent.
func (c Command) GetNumbers(name string) (numbers []uint64) {
	for _, argument := range c.CmdArgs {
		if argument.Key == name {
			numbers = make([]uint64, len(argument.Vals))
			for index := range numbers {
				argument.Scan(c.T, index, &numbers[index])
			}
		}
	}
	return numbers
}

// GetNumber returns the value of the argument name=1, or zero if it is absent.
func (c Command) GetNumber(name string) uint64 { return append(c.GetNumbers(name), 0)[0] }

// RejectCommand fails the test because the handler does not know the command.
func (c Command) RejectCommand() { c.Fatalf(c.T, "unknown command %q", c.Cmd) }
