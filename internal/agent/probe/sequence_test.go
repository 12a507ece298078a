package probe

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/manifest"
)

// podServer answers /started and /ready by its flags, and /to?URL with a redirect.
type podServer struct {
	isStarted, isReady atomic.Bool
}

func (p *podServer) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	switch path := request.URL.Path; {
	case path == "/to":
		http.Redirect(writer, request, request.URL.RawQuery, http.StatusFound)
	case path == "/loop":
		http.Redirect(writer, request, path, http.StatusFound)
	case path == "/truncated":
		writer.Header().Set("Content-Length", "10")
	case path == "/headers" && request.Host == "shop" && request.Header.Get("X-Token") == "secret" && strings.HasPrefix(request.UserAgent(), "kube-probe/"):
	case path == "/started" && p.isStarted.Load(), path == "/ready" && p.isReady.Load():
	default:
		writer.WriteHeader(http.StatusServiceUnavailable)
	}
}

func getServerEndpoint(server *httptest.Server) netip.AddrPort {
	return netip.MustParseAddrPort(server.Listener.Addr().String())
}

func buildHTTPProbe(path string, options manifest.NetworkOptions) *manifest.Probe {
	return &manifest.Probe{Kind: manifest.ProbeHTTP, Target: path, Timeout: time.Minute, FailureThreshold: 2, NetworkOptions: options}
}

func TestRequestFollowsTheRulesOfTheKubelet(t *testing.T) {
	pod := &podServer{}
	pod.isReady.Store(true)
	plain, secured := httptest.NewServer(pod), httptest.NewTLSServer(pod)
	defer plain.Close()
	defer secured.Close()
	likeKubelet := manifest.NetworkOptions{IsLikeKubelet: true}
	for _, test := range []struct {
		path          string
		options       manifest.NetworkOptions
		expectedError string
	}{
		{"/to?/started", manifest.NetworkOptions{}, "<nil>"},
		{"/to?/started", likeKubelet, "status 503"},
		{"/to?/ready", likeKubelet, "<nil>"},
		{"/to?" + secured.URL + "/started", likeKubelet, "status 503"},
		{"/to?http://other.invalid/started", likeKubelet, "<nil>"},
		{"/loop", likeKubelet, "redirected 10 times"},
		{"/truncated", likeKubelet, "read the response body"},
		{"/ready", manifest.NetworkOptions{UsesTLS: true}, "<nil>"},
		{"/started", manifest.NetworkOptions{UsesTLS: true}, "status 503"},
		{"/headers", manifest.NetworkOptions{IsLikeKubelet: true, Headers: map[string]string{"host": "shop", "X-Token": "secret"}}, "<nil>"},
	} {
		server := plain
		if test.options.UsesTLS {
			server = secured
		}
		actual := fmt.Sprint(new(Sequence).Check(t.Context(), getServerEndpoint(server), buildHTTPProbe(test.path, test.options)))
		if !strings.Contains(actual, test.expectedError) || strings.Contains(actual, test.path) {
			t.Errorf("the probe of %s with %+v returned %s, expected %s and no path", test.path, test.options, actual, test.expectedError)
		}
	}
}

func TestStartupProbeMustPassOnceInEachStart(t *testing.T) {
	pod := &podServer{}
	pod.isReady.Store(true)
	server := httptest.NewServer(pod)
	defer server.Close()
	closed, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil || closed.Close() != nil {
		t.Fatal(err)
	}
	settings := buildHTTPProbe("/ready", manifest.NetworkOptions{Also: []manifest.Probe{*buildHTTPProbe("/started", manifest.NetworkOptions{IsOnce: true})}})
	sequence := Sequence{History: IsStarting}
	expectPass := func(step string, endpoint netip.AddrPort, isStarted, expected bool) {
		t.Helper()
		pod.isStarted.Store(isStarted)
		if err := sequence.Check(t.Context(), endpoint, settings); (err == nil) != expected {
			t.Fatalf("%s: Check = %v, expected a pass: %t", step, err, expected)
		}
	}
	expectPass("before the start", getServerEndpoint(server), false, false)
	expectPass("at the start", getServerEndpoint(server), true, true)
	expectPass("after the start", getServerEndpoint(server), false, true)
	expectPass("in a restart", netip.MustParseAddrPort(closed.Addr().String()), false, false)
	expectPass("after the restart", getServerEndpoint(server), false, false)
	sequence = Sequence{History: WasReady}
	expectPass("after an adoption", getServerEndpoint(server), false, true)
}

func TestDelaysApplyUnlessTheInstanceMayHaveRunForLong(t *testing.T) {
	pod := &podServer{}
	server := httptest.NewServer(pod)
	defer server.Close()
	for _, options := range []manifest.NetworkOptions{{InitialDelay: time.Hour}, {SuccessDuration: time.Hour}} {
		for _, test := range []struct {
			history          History
			answers, results string // one character for each round
		}{
			{IsStarting, "++", "--"},
			{MayBeReady, "++-+", "++-+"},
			{MayBeReady, "-+", "--"},
			{WasReady, "-+", "-+"},
		} {
			sequence, actual := Sequence{History: test.history}, ""
			for _, answer := range test.answers {
				pod.isReady.Store(answer == '+')
				actual += map[bool]string{true: "+", false: "-"}[sequence.Check(t.Context(), getServerEndpoint(server), buildHTTPProbe("/ready", options)) == nil]
			}
			if actual != test.results {
				t.Errorf("with %+v and the history %d, the answers %s gave %s, expected %s", options, test.history, test.answers, actual, test.results)
			}
		}
	}
}

func TestDelaysEnd(t *testing.T) {
	const delay = 50 * time.Millisecond
	pod := &podServer{}
	pod.isReady.Store(true)
	server := httptest.NewServer(pod)
	defer server.Close()
	sequence, startTime := Sequence{History: IsStarting}, time.Now()
	for sequence.Check(t.Context(), getServerEndpoint(server), buildHTTPProbe("/ready", manifest.NetworkOptions{InitialDelay: delay, SuccessDuration: delay})) != nil {
		if time.Sleep(time.Millisecond); time.Since(startTime) > time.Minute {
			t.Fatal("the probe has not passed within a minute")
		}
	}
	if elapsed := time.Since(startTime); elapsed < 2*delay {
		t.Errorf("the probe passed after %v, expected at least %v", elapsed, 2*delay)
	}
}

// A recheck cancels the round in progress.
func TestCanceledRoundIsNoFailure(t *testing.T) {
	pod := &podServer{}
	pod.isReady.Store(true)
	server := httptest.NewServer(pod)
	defer server.Close()
	silent := getEndpoint(listenOnLoopback(t))
	canceledCtx, cancel := context.WithCancel(t.Context())
	cancel()
	for history, options := range map[History]manifest.NetworkOptions{MayBeReady: {InitialDelay: time.Hour}, WasReady: {SuccessDuration: time.Hour}} {
		sequence, settings := Sequence{History: history}, buildHTTPProbe("/ready", options)
		for range settings.FailureThreshold {
			expectResult(t, "the canceled round", "context canceled", sequence.Check(canceledCtx, silent, settings))
		}
		expectResult(t, fmt.Sprint("the next round with the history ", history), "<nil>", sequence.Check(t.Context(), getServerEndpoint(server), settings))
	}
}
