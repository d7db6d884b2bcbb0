package backup_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
	"github.com/voskar-cloud/revstore/internal/mvcc"
)

func TestWindowsOfTimerOverlapAfterOneFailedBackup(t *testing.T) {
	const systemdAccuracy = time.Minute
	unit, err := os.ReadFile(filepath.Join(clustertest.GetRepositoryRoot(), "deploy", "revstore-backup.timer"))
	require.NoError(t, err)
	match := regexp.MustCompile(`(?m)^OnCalendar=\*:00/(\d+)$`).FindSubmatch(unit)
	require.NotNil(t, match)
	period, err := time.ParseDuration(string(match[1]) + "m")
	require.NoError(t, err)
	require.Less(t, 2*period+systemdAccuracy, mvcc.DefaultRetention)
}

// runBackupService runs the commands of the unit as Type=oneshot does, with the shell script revctlScript as revctl.
func runBackupService(t *testing.T, stateDirectory, revctlScript string) error {
	unit, err := os.ReadFile(filepath.Join(clustertest.GetRepositoryRoot(), "deploy", "revstore-backup.service"))
	require.NoError(t, err)
	scriptPath := filepath.Join(t.TempDir(), "revctl")
	require.NoError(t, os.WriteFile(scriptPath, []byte(revctlScript), 0o600))
	expanded := strings.NewReplacer("$$", "$", "%%", "%", "/usr/local/bin/revctl", "/bin/sh "+scriptPath).Replace(string(unit))
	for _, match := range regexp.MustCompile(`(?m)^ExecStart(?:Pre)?=(-?)(.*)$`).FindAllStringSubmatch(expanded, -1) {
		command := exec.CommandContext(t.Context(), "/bin/sh", "-c", match[2])
		command.Env = append(os.Environ(), "STATE_DIRECTORY="+stateDirectory, "RETENTION_MINUTES=360")
		if err := command.Run(); err != nil && match[1] == "" {
			return err
		}
	}
	return nil
}

func TestTimerFreesFullDiskAndKeepsNewestBackups(t *testing.T) {
	const fullDiskScript = `echo "write $3.1.part: no space left on device" >&2; exit 1`
	for name, test := range map[string]struct {
		revctlScript                  string
		newestAgeHours, expectedCount int
	}{
		"full disk":           {fullDiskScript, 1, 3},
		"full and expired":    {fullDiskScript, 7, 2},
		"full disk of member": {`echo "write /data/file: no space left on device" >&2; exit 1`, 7, 5},
		"unavailable cluster": {"exit 1", 7, 5},
		"success":             {"", 1, 3},
	} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			var paths []string
			for index, name := range []string{"a.backup", "b.backup", "c.backup", "d.backup", "e.backup", "f.backup.1.part"} {
				path, modificationTime := filepath.Join(directory, name), time.Now().Add(-time.Duration(test.newestAgeHours+2*index)*time.Hour)
				require.NoError(t, os.WriteFile(path, nil, 0o600))
				require.NoError(t, os.Chtimes(path, modificationTime, modificationTime))
				paths = append(paths, path)
			}
			err := runBackupService(t, directory, test.revctlScript)
			require.Equal(t, test.revctlScript == "", err == nil, err)
			remainingPaths, err := filepath.Glob(filepath.Join(directory, "*"))
			require.NoError(t, err)
			require.Equal(t, paths[:test.expectedCount], remainingPaths)
		})
	}
}
