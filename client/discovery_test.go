package client_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"lumen.example/lumen.git/client"
)

// The tests against the agent's own server are in internal/agent/discovery.

func TestLookUpHonorsRetryAfterAndRetriesTruncatedBody(t *testing.T) {
	var requestCount atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		switch requestCount.Add(1) {
		case 1:
			writer.Header().Set("Retry-After", "1")
			writer.WriteHeader(http.StatusServiceUnavailable)
		case 2:
			fmt.Fprint(writer, `{"ready_count":`)
		default:
			fmt.Fprint(writer, `{"ready_count":7}`)
		}
	}))
	defer server.Close()
	t.Setenv("LUMEN_DISCOVERY_URL", server.URL)
	discovery, err := client.NewDiscovery("")
	if err != nil {
		t.Fatal(err)
	}
	defer discovery.Close()
	start := time.Now()
	answer, err := discovery.LookUp(t.Context(), "db", 1)
	if elapsed := time.Since(start); err != nil || answer.ReadyCount != 7 || elapsed < time.Second {
		t.Errorf("LookUp() = %+v, %v after %v; expected 7 ready instances after at least 1s", answer, err, elapsed)
	}
}

func TestNewDiscoveryRejectsInvalidURL(t *testing.T) {
	for _, baseURL := range []string{"127.0.0.1:7480", "http://", "https://127.0.0.1"} {
		if _, err := client.NewDiscovery(baseURL); err == nil {
			t.Errorf("NewDiscovery(%q) succeeded", baseURL)
		}
	}
}
