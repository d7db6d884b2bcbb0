package backup_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/backup"
)

func TestAmongEqualLogsHighestPublishedRevisionIsMostRecent(t *testing.T) {
	index, err := backup.FindMostRecent([]backup.Manifest{
		{LastTerm: 2, LastIndex: 11, LogEntryCount: 3, PublishedRevision: 7},
		{LastTerm: 2, LastIndex: 11, LogEntryCount: 3, PublishedRevision: 8},
		{LastTerm: 2, LastIndex: 10, LogEntryCount: 2, PublishedRevision: 9},
	})
	require.NoError(t, err)
	require.Equal(t, 1, index)
}
