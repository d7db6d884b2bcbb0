package backup_test

import (
	"os"
	"path/filepath"
	"regexp"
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
