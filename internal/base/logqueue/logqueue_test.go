package logqueue

import (
	"fmt"
	"io"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestBlockedOutputDropsAndCountsOnlyTheOverflow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, output := io.Pipe()
		writer := NewWriter(output, slog.New(slog.NewTextHandler(output, nil)))
		fmt.Fprintln(writer, "first")
		synctest.Wait()
		var expected strings.Builder
		for index := range maxQueuedRecords {
			fmt.Fprintln(io.MultiWriter(writer, &expected), index)
		}
		for range 7 {
			fmt.Fprintln(writer, "overflow")
		}
		go func() {
			writer.Stop(time.Minute)
			_ = output.Close()
		}()
		written, err := io.ReadAll(reader)
		if text := string(written); err != nil || !strings.HasPrefix(text, "first\n") || !strings.HasSuffix(text, "record_count=7\n"+expected.String()) {
			t.Fatalf("output begins with %.200q, error %v; expected the first record, record_count=7 and every queued record", text, err)
		}
	})
}
