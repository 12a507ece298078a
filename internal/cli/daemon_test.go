package cli

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"testing"
	"time"

	"github.com/spf13/cobra"
)

func TestDaemonRunsAndExitsWhileItsLogIsBlocked(t *testing.T) {
	reader, blockedLog := io.Pipe()
	defer reader.Close()
	command := &cobra.Command{}
	command.SetContext(t.Context())
	command.SetErr(blockedLog)
	result := make(chan error, 1)
	go func() {
		result <- runDaemon(command, addLogFlags(command), func(_ context.Context, logger *slog.Logger) error {
			logger.Info("started")
			return errors.New("disk full")
		})
	}()
	select {
	case err := <-result:
		if !errors.Is(err, errLogged) {
			t.Fatalf("runDaemon returned %v, expected errLogged", err)
		}
	case <-time.After(time.Minute):
		t.Fatal("runDaemon is blocked by its log")
	}
}
