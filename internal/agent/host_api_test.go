package agent

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"lumen.example/lumen.git/internal/agent/supervisor"
)

// directoryRunner has data in each of its directories but db-7-0.
type directoryRunner struct{ supervisor.Runner }

func (directoryRunner) IsDirectoryUsed(name string) bool { return name != "db-7-0" }

func (directoryRunner) ListDirectoryNames() ([]string, error) {
	return []string{"db-1-5-0", "db-5-0", "db-6-1", "db-7-0", "db-r0", "web-5-0", "web-6-0"}, nil
}

func TestUsedDirectoriesMatchAWildcard(t *testing.T) {
	p := &process{inspections: make(chan inspection, 1)}
	go func() { (<-p.inspections)(nil, directoryRunner{}) }()
	names, failure := p.handleListUsedDirectories(httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", strings.NewReader(`["db-*", "web-5-0"]`)))
	if actual, expected := fmt.Sprint(names), "[db-5-0 db-6-1 web-5-0]"; actual != expected || failure != nil {
		t.Errorf("handleListUsedDirectories() = %s, %v; expected %s", actual, failure, expected)
	}
}
