package httpapi

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/network/pki"
)

func buildKey(user, method, target string) usageKey {
	return usageKey{pki.NewOperatorIdentity(user), classifyRequest(httptest.NewRequest(method, target, nil))}
}

// countAccepted makes requests, one at a time, until one is refused.
func (l *userLimiter) countAccepted(key usageKey) (count int) {
	for ; l.beginRequest(key) == nil; count++ {
		l.endRequest(key)
	}
	return count
}

func TestRateIsLimitedForEachUserAndClass(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := &userLimiter{usages: map[usageKey]*usage{}}
		keys := []usageKey{
			buildKey("script", "GET", "/v1/status"), buildKey("script", "GET", "/v1/status?progress=false"),
			buildKey("script", "POST", "/v1/controls"), buildKey("script", "POST", "/v1/plans"), buildKey("other", "GET", "/v1/status"),
		}
		for _, expectedCounts := range [][]int{{2000, 2000, 500, 500, 2000}, {500, 500, 50, 50, 500}} {
			for index, key := range keys {
				if actual := limiter.countAccepted(key); actual != expectedCounts[index] {
					t.Errorf("accepted %d %s of %s, expected %d", actual, key.class.name, key.user.Name, expectedCounts[index])
				}
			}
			time.Sleep(time.Second)
		}
	})
}

func TestOversizedBodyIsRefusedUnread(t *testing.T) {
	body, response := strings.NewReader(strings.Repeat(" ", MaxRequestBytes+1)), httptest.NewRecorder()
	Handler(func(request *http.Request) (any, *client.Error) { return nil, DecodeBody(request, new(any)) }).
		ServeHTTP(response, httptest.NewRequest("POST", "/", body))
	if response.Code != http.StatusRequestEntityTooLarge || !strings.Contains(response.Body.String(), "limit of 65536") || body.Len() <= MaxRequestBytes {
		t.Errorf("response = %d %s with %d bytes unread, expected 413 with the limit, and no read", response.Code, response.Body, body.Len())
	}
}

func TestUnknownRouteGetsAJSONError(t *testing.T) {
	mux := http.NewServeMux()
	mux.HandleFunc("POST /known", func(http.ResponseWriter, *http.Request) {})
	for path, expected := range map[string]int{"/known": http.StatusMethodNotAllowed, "/unknown": http.StatusNotFound} {
		response := httptest.NewRecorder()
		Route(mux).ServeHTTP(response, httptest.NewRequest("GET", path, nil))
		if response.Code != expected || !strings.HasPrefix(response.Body.String(), `{"error"`) {
			t.Errorf("GET %s = %d %s, expected %d with a JSON error", path, response.Code, response.Body, expected)
		}
	}
}
