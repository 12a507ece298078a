package discovery

import (
	"encoding/json"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/miekg/dns"
	"github.com/valyala/fasthttp"

	"lumen.example/lumen.git/internal/agent/attribution"
	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/ledger/readyset"
	"lumen.example/lumen.git/internal/testsupport"
)

const testTimeout = 30 * time.Second

type testServer struct {
	*Store
	url, dnsAddress string
	client          *http.Client
}

// startServer runs Serve on the default ports of a private loopback address, without a view.
func startServer(t testing.TB) testServer { return startServerWithWatcher(t, nil) }

func startServerWithWatcher(t testing.TB, watcher *attribution.Watcher) testServer {
	block := testsupport.NewLoopbackBlock(t)
	server := testServer{
		Store: NewStore(), client: &http.Client{Transport: &http.Transport{}, Timeout: testTimeout},
		url: "http://" + block.GetEndpoint(1, DefaultHTTPPort).String(), dnsAddress: block.GetEndpoint(1, DefaultDNSPort).String(),
	}
	stopped := make(chan error, 1)
	go func() {
		stopped <- Serve(t.Context(), Config{Store: server.Store, Address: block.GetAddress(1), Watcher: watcher, Logger: slog.New(slog.DiscardHandler)})
	}()
	t.Cleanup(func() {
		if err := <-stopped; err != nil {
			t.Errorf("Serve() = %v", err)
		}
	})
	testsupport.WaitUntil(t, testTimeout, func() bool {
		response, err := server.client.Get(server.url + "/-/healthy")
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	})
	for _, protocol := range []string{"udp", "tcp"} {
		testsupport.WaitUntil(t, testTimeout, func() bool {
			_, _, err := (&dns.Client{Net: protocol}).Exchange(new(dns.Msg).SetQuestion("invalid.", dns.TypeA), server.dnsAddress)
			return err == nil
		})
	}
	return server
}

// attachFreshView attaches a ready view that stays fresh however slowly the test runs.
func attachFreshView(t testing.TB, store *Store, wideCount int) testView {
	view := newReadyView(compileRegion(t, wideCount))
	view.RecordProof(clock.Now().Add(time.Hour))
	store.Attach(view.View)
	return view
}

func (s testServer) expectStatus(t *testing.T, path string, expected int) (body map[string]any) {
	t.Helper()
	response, err := s.client.Get(s.url + path)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if response.Header.Get("Content-Type") == "application/json" {
		if err := json.NewDecoder(response.Body).Decode(&body); err != nil {
			t.Fatal(err)
		}
	}
	if response.StatusCode != expected || (response.Header.Get("Retry-After") != "") != (expected == http.StatusServiceUnavailable) {
		t.Fatalf("GET %s = %d with %v and %v, expected %d", path, response.StatusCode, response.Header, body, expected)
	}
	return body
}

func TestHTTPAnswers(t *testing.T) {
	server := startServer(t)
	view := attachFreshView(t, server.Store, 100)
	expected := map[string]any{
		"service": "db.orders", "ledger_index": 10.0, "age_ms": 0.0, "ready_count": 1.0,
		"instances": []any{map[string]any{"index": 0.0, "machine": "M1", "address": "127.1.0.1", "port": 5433.0}},
	}
	if difference := cmp.Diff(expected, server.expectStatus(t, "/v1/services/DB.Orders", http.StatusOK)); difference != "" {
		t.Error(difference)
	}
	for request, expectedCount := range map[string]int{
		"wide": 32, "wide?limit=0": 100, "wide?limit=5": 5, "wide?limit=1000": 100, "down": 0, "migrate": 0,
		"db?index=10&wait=10ms": 2,
		// The view began at index 10, and "down" may have lost its last record after index 9.
		"down?index=9&wait=10m": 0,
	} {
		if actual := server.expectStatus(t, "/v1/services/"+request, http.StatusOK)["instances"].([]any); len(actual) != expectedCount {
			t.Errorf("GET %s lists %d instances, expected %d", request, len(actual), expectedCount)
		}
	}
	for _, parameter := range []string{"limit=-1", "limit=x", "index=-1", "wait=30", "wait=-1s", "wait=%zz"} {
		server.expectStatus(t, "/v1/services/db?"+parameter, http.StatusBadRequest)
	}
	server.expectStatus(t, "/v1/services/other", http.StatusNotFound)
	server.expectStatus(t, "/-/ready", http.StatusOK)
	server.Update(func() { view.applyEntry(buildSuspension(0, 1)) })
	server.expectStatus(t, "/v1/services/db?wait=10ms", http.StatusServiceUnavailable)
}

// P5: without a plan or a fresh view, an agent gives neither an answer nor a denial.
func TestNoAnswerWithoutFreshView(t *testing.T) {
	testsupport.SkipIfShort(t)
	for _, hasPlan := range []bool{false, true} {
		server := startServer(t)
		if hasPlan {
			view := newReadyView(compileRegion(t, 0))
			view.RecordProof(clock.Now().Add(-readyset.MaxAge))
			server.Attach(view.View)
		}
		for _, path := range []string{"/-/ready", "/v1/services/db?wait=10ms", "/v1/services/other?wait=0s"} {
			server.expectStatus(t, path, http.StatusServiceUnavailable)
		}
		server.expectDNSReplies(t, []dnsCase{
			{"db.service.lumen.", dns.TypeA, dns.RcodeServerFailure, nil},
			{"db.service.lumen.", dns.TypeAAAA, dns.RcodeServerFailure, nil},
			{"other.service.lumen.", dns.TypeA, dns.RcodeServerFailure, nil},
		})
	}
}

// startRequest returns once the request has finished or waits. Code stays 0 while it waits.
func startRequest(handler fasthttp.RequestHandler, path string) *httptest.ResponseRecorder {
	recorder := httptest.NewRecorder()
	recorder.Code = 0
	go func() {
		var exchange fasthttp.RequestCtx
		exchange.Request.SetRequestURI(path)
		handler(&exchange)
		recorder.Code = exchange.Response.StatusCode()
		recorder.Body.Write(exchange.Response.Body())
	}()
	synctest.Wait()
	return recorder
}

func expectRecordedStatus(t *testing.T, recorder *httptest.ResponseRecorder, expected int) {
	t.Helper()
	synctest.Wait()
	if recorder.Code != expected {
		t.Fatalf("status = %d with %s, expected %d", recorder.Code, recorder.Body, expected)
	}
}

func TestLongPollWaitsForChangeOfItsService(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := NewStore()
		view := attachFreshView(t, store, 0)
		poll := startRequest(newHTTPHandler(t.Context(), newResolver(Config{Store: store})), "/v1/services/db?index=10")
		store.Update(func() { view.applyEntry(buildWithdrawal(listInstances(view.Plan(), "dual")...)) })
		expectRecordedStatus(t, poll, 0)
		store.Update(func() { view.applyEntry(buildSuspension(0, 1)) })
		expectRecordedStatus(t, poll, 0)
		store.Update(func() { view.applyEntry(buildWithdrawal(listInstances(view.Plan(), "db")...)) })
		expectRecordedStatus(t, poll, http.StatusOK)
	})
}

// P5: freshness is judged when the answer is given, even if no update has woken the request.
func TestLongPollFailsIfViewExpiresDuringWait(t *testing.T) {
	server := startServer(t)
	view := newReadyView(compileRegion(t, 0))
	view.RecordProof(clock.Now().Add(300*time.Millisecond - readyset.MaxAge))
	server.Attach(view.View)
	server.expectStatus(t, "/v1/services/db?index=10&wait=400ms", http.StatusServiceUnavailable)
}

func TestWaitingLookupsAreLimitedAndCompleteWithView(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := NewStore()
		handler := newHTTPHandler(t.Context(), newResolver(Config{Store: store}))
		unbounded := startRequest(handler, "/v1/services/db?wait=100h")
		time.Sleep(maxWait)
		expectRecordedStatus(t, unbounded, http.StatusServiceUnavailable)

		var waiting []*httptest.ResponseRecorder
		for range maxWaitingLookups {
			waiting = append(waiting, startRequest(handler, "/v1/services/db"))
		}
		expectRecordedStatus(t, startRequest(handler, "/v1/services/db"), http.StatusServiceUnavailable)
		attachFreshView(t, store, 0)
		for _, recorder := range waiting {
			expectRecordedStatus(t, recorder, http.StatusOK)
		}
	})
}
