package consensus

import (
	"context"
	"log/slog"

	"go.etcd.io/raft/v3"
)

// raftLogger sends Raft's own log lines to the debug level. The Node logs the events that matter to an operator.
type raftLogger struct {
	*raft.DefaultLogger
	isEnabled bool
}

func newRaftLogger(logger *slog.Logger) raftLogger {
	return raftLogger{
		DefaultLogger: &raft.DefaultLogger{Logger: slog.NewLogLogger(logger.Handler(), slog.LevelDebug)},
		isEnabled:     logger.Enabled(context.Background(), slog.LevelDebug),
	}
}

// Infof skips the formatting of lines that would be discarded.
func (l raftLogger) Infof(format string, arguments ...any) {
	if l.isEnabled {
		l.DefaultLogger.Infof(format, arguments...)
	}
}
