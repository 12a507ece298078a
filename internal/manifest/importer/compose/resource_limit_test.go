package compose

import (
	"runtime"
	"strings"
	"testing"
	"time"
)

func TestLoadThatExceedsEitherLimitIsAbandoned(t *testing.T) {
	for name, limit := range map[string]resourceUsage{"memory": {1 << 20, time.Hour}, "CPU": {1 << 40, time.Millisecond}} {
		t.Run(name, func(t *testing.T) {
			ctx := t.Context()
			err := runWithinLimit(limit, "compose.yaml", func() error {
				defer runtime.KeepAlive(strings.Repeat("x", 32<<20))
				for ctx.Err() == nil {
					runtime.Gosched()
				}
				return nil
			})
			if err == nil || !strings.Contains(err.Error(), "compose.yaml: reading the project exceeds the limit") {
				t.Errorf("runWithinLimit(%+v) = %v, expected the limit", limit, err)
			}
		})
	}
}
