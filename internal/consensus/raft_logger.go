package consensus

import (
	"log/slog"

	"go.etcd.io/raft/v3"
)

// raftLogger drops the library's account of each vote, and logs the rest at the debug level. The
// node logs its own transitions, and a panic carries its own message.
type raftLogger struct{ *raft.DefaultLogger }

func newRaftLogger(logger *slog.Logger) raftLogger {
	return raftLogger{&raft.DefaultLogger{Logger: slog.NewLogLogger(logger.Handler(), slog.LevelDebug)}}
}

func (raftLogger) Infof(string, ...any) {}
