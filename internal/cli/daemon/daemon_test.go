package daemon

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"lumen.example/lumen.git/internal/cli/cmdline"
	"lumen.example/lumen.git/internal/testsupport"
)

func TestDaemonRunsAndExitsWhileItsLogIsBlocked(t *testing.T) {
	testsupport.SkipIfShort(t)
	reader, blockedLog := io.Pipe()
	defer reader.Close()
	command := &cobra.Command{}
	command.SetContext(t.Context())
	command.SetErr(blockedLog)
	result := make(chan error, 1)
	go func() {
		result <- RunDaemon(command, AddLogFlags(command), func(_ context.Context, logger *slog.Logger) error {
			logger.Info("started")
			return errors.New("disk full")
		})
	}()
	select {
	case err := <-result:
		if !errors.Is(err, cmdline.ErrLogged) {
			t.Fatalf("RunDaemon returned %v, expected cmdline.ErrLogged", err)
		}
	case <-time.After(time.Minute):
		t.Fatal("RunDaemon is blocked by its log")
	}
}
