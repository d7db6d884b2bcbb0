package revctl_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/creack/pty"
	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/voskar-cloud/revstore/internal/kube/kubetest"
	"github.com/voskar-cloud/revstore/internal/localcluster"
)

const ownerUndelete = "undelete cm/owner -n shop --wait 0"

// startWithChangedData deletes the ConfigMap "owner", and then overwrites and deletes its dependent. It returns the
// revisions at which the dependent had its original and its overwritten value.
func startWithChangedData(t *testing.T) (term *terminal, originalRevision, overwrittenRevision int64) {
	term = startTerminal(t, localcluster.Config{})
	term.putNamespace("shop", "shop")
	term.putConfigMap("shop/owner", "", "")
	originalRevision = term.putConfigMap("shop/state", "", "original", configMapOwner)
	term.deletePrefix("/registry/configmaps/shop/owner")
	overwrittenRevision = term.putConfigMap("shop/state", "", "overwritten", configMapOwner)
	term.deletePrefix("/registry/configmaps/shop/state")
	return term, originalRevision, overwrittenRevision
}

// executeOnPseudoTerminal runs command with a standard input at which input has been typed.
func (term *terminal) executeOnPseudoTerminal(input, command string) commandResult {
	controller, device, err := pty.Open()
	require.NoError(term.t, err)
	defer controller.Close()
	defer device.Close()
	_, err = controller.WriteString(input)
	require.NoError(term.t, err)
	return term.executeCommand(device, "%s", command)
}

func TestOpenChoiceIsRefusedWithItsFlags(t *testing.T) {
	term, originalRevision, overwrittenRevision := startWithChangedData(t)
	for _, flags := range []string{"", "--yes", "--dry-run", "--yes --skip-conflicts"} {
		result := term.executeCommand(strings.NewReader("1\ny\n"), "%s %s", ownerUndelete, flags)
		require.Equal(t, 1, result.exitCode)
		require.Contains(t, result.stderr, "the plan has 1 open choice, so nothing was changed")
		require.Contains(t, result.stdout, fmt.Sprint("--include shop/configmap/state@", originalRevision))
		require.Contains(t, result.stdout, fmt.Sprint("--include shop/configmap/state@", overwrittenRevision))
		require.Contains(t, result.stdout, "--exclude shop/configmap/state")
	}
	require.Empty(t, term.listValues("/registry/configmaps/"))
}

func TestEachAnswerInJSONHasItsEffect(t *testing.T) {
	for index, expectedData := range []string{"original", "overwritten", ""} {
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			term, _, _ := startWithChangedData(t)
			var report struct {
				Choices []struct {
					Key, Kind string
					Answers   []struct{ Flags []string }
				}
			}
			result := term.executeCommand(nil, ownerUndelete+" -o json")
			require.Equal(t, 1, result.exitCode)
			require.NoError(t, json.Unmarshal([]byte(result.stdout), &report))
			require.Len(t, report.Choices, 1)
			choice := report.Choices[0]
			require.Equal(t, "changed-data", choice.Kind)

			command := ownerUndelete + " --yes " + strings.Join(choice.Answers[index].Flags, " ")
			term.requireSuccess("%s", command)
			value, exists := term.listValues("/registry/configmaps/")[choice.Key]
			require.Equal(t, expectedData != "", exists)
			require.Contains(t, value, expectedData)
			require.Contains(t, term.requireSuccess("%s", command), "Nothing to undelete")
		})
	}
}

func TestTerminalAsksChoice(t *testing.T) {
	term, _, overwrittenRevision := startWithChangedData(t)
	for _, input := range []string{"\n", "\x04", "1\nn\n"} {
		require.Equal(t, 1, term.executeOnPseudoTerminal(input, ownerUndelete).exitCode)
	}
	require.Equal(t, 1, term.executeOnPseudoTerminal("1\n", ownerUndelete+" --yes").exitCode)
	require.Empty(t, term.listValues("/registry/configmaps/"))

	result := term.executeOnPseudoTerminal("y\n4\n 2) \ny\n", ownerUndelete)
	require.Zero(t, result.exitCode)
	require.Contains(t, result.stderr, `"4" is not the number of an answer`)
	require.Contains(t, result.stderr,
		fmt.Sprint("Continuing with --include shop/configmap/state@", overwrittenRevision))
	require.Contains(t, term.requireSuccess("get cm/state -n shop"), "data: overwritten")
	term.runUndoCommand(result.stdout)
	require.Empty(t, term.listValues("/registry/configmaps/"))
}

func TestIncludeAcceptsEachFormOfName(t *testing.T) {
	term, revision, _ := startWithChangedData(t)
	for _, name := range []string{"cm/state", "SHOP/ConfigMaps/state", "/registry/configmaps/shop/state"} {
		output := term.requireSuccess("%s --dry-run --include %s@%d", ownerUndelete, name, revision)
		require.Contains(t, output, "Plan: 2 create.")
	}
	for flags, expectedError := range map[string]string{
		"cm/state":                      "expected [NAMESPACE/]TYPE/NAME@REVISION",
		"state@4":                       "expected [NAMESPACE/]TYPE/NAME@REVISION",
		"cm/state@yesterday":            "expected a positive revision number",
		"cm/state@2":                    "did not exist at revision 2",
		"cm/state@4,cm/state@6":         "also included at revision 4",
		"cm/state@4 --exclude cm/state": "also excluded",
		"cm/state@4 --keep-outcome --repeat-work": "none of the others can be",
	} {
		term.requireFailure(expectedError, "%s --yes --include %s", ownerUndelete, flags)
	}
}

func TestWorkChoiceIsAnsweredByEitherFlag(t *testing.T) {
	for flag, expectedPhase := range map[string]string{"--repeat-work": "Pending", "--keep-outcome": "Succeeded"} {
		t.Run(flag, func(t *testing.T) {
			term := startTerminal(t, localcluster.Config{})
			const key, command = "/registry/pods/shop/task", "undelete pod/task -n shop --yes --wait 0"
			term.putNamespace("shop", "shop")
			pod := &corev1.Pod{ObjectMeta: kubetest.NewMetadata("task")}
			pod.Spec.RestartPolicy, pod.Status.Phase = corev1.RestartPolicyNever, corev1.PodRunning
			term.putValue(key, kubetest.Encode(pod))
			pod.DeletionTimestamp, pod.Status.Phase = new(metav1.Unix(1, 0)), corev1.PodSucceeded
			term.putValue(key, kubetest.Encode(pod))
			term.deletePrefix(key)

			require.Contains(t, term.executeCommand(nil, command).stdout, flag)
			term.requireSuccess("%s %s", command, flag)
			require.Contains(t, term.requireSuccess("get pod/task -n shop"), "phase: "+expectedPhase)
		})
	}
}
