package dashboard_test

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"testing"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/server/dashboard"
)

// mockCluster answers only through its leader, with that node's name and the path.
type mockCluster struct {
	mutex     sync.Mutex
	leader    string
	readCount int
}

func (c *mockCluster) GetStatus(context.Context) (*client.Status, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return &client.Status{Leader: c.leader}, nil
}

func (c *mockCluster) ReadFromNewestNode(_ context.Context, status *client.Status, path string) ([]byte, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.readCount++
	if status.Leader != c.leader {
		return nil, errors.New("connection refused")
	}
	return []byte(c.leader + " " + path), nil
}

func startProxy(t testing.TB, cluster dashboard.Cluster) string {
	proxy, err := dashboard.StartProxy(cluster, 0)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(proxy.Close)
	return proxy.URL
}

type proxyRequest struct{ method, address, host, origin string }

func (r proxyRequest) send(t *testing.T) (statusCode int, header http.Header, body string) {
	request, err := http.NewRequestWithContext(t.Context(), cmp.Or(r.method, http.MethodGet), r.address, nil)
	if err != nil {
		t.Fatal(err)
	}
	request.Host = r.host
	if r.origin != "" {
		request.Header.Set("Origin", r.origin)
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	content, _ := io.ReadAll(response.Body)
	return response.StatusCode, response.Header, string(content)
}

func TestProxyLendsTheCertificateOnlyToThePagesReads(t *testing.T) {
	cluster := &mockCluster{leader: "n1"}
	address := startProxy(t, cluster)
	parsed, _ := url.Parse(address)
	root, token := "http://"+parsed.Host+"/", strings.Trim(parsed.Path, "/")
	for request, expected := range map[proxyRequest]int{
		{address: root}:                                                                   http.StatusForbidden,
		{address: root + "v1/events"}:                                                     http.StatusForbidden,
		{address: root + token[1:] + "/v1/events"}:                                        http.StatusForbidden,
		{address: root + token + "A/v1/events"}:                                           http.StatusForbidden,
		{address: address + "v1/events", host: "example.test"}:                            http.StatusForbidden,
		{address: address + "v1/events", host: "127.0.0.1.example.test:" + parsed.Port()}: http.StatusForbidden,
		{address: address + "v1/events", origin: "http://127.0.0.1:1"}:                    http.StatusForbidden,
		{address: address + "v1/events", origin: "null"}:                                  http.StatusForbidden,
		{address: address + "v1/events", method: http.MethodPost}:                         http.StatusMethodNotAllowed,
		{address: address + "v1/controls", method: http.MethodPost}:                       http.StatusNotFound,
		{address: address + "v1/plans"}:                                                   http.StatusNotFound,
		{address: address + "v1/instances/../plans"}:                                      http.StatusForbidden,
		{address: address + "v1/instances/db/0/logs"}:                                     http.StatusNotFound,
	} {
		if actual, _, body := request.send(t); actual != expected || strings.Contains(body, token) {
			t.Errorf("%+v got status %d and %q, expected %d and no token", request, actual, body, expected)
		}
	}
	if cluster.readCount != 0 {
		t.Errorf("%d refused requests reached the cluster", cluster.readCount)
	}

	_, header, body := proxyRequest{address: strings.TrimSuffix(address, "/"), host: "localhost:7480"}.send(t)
	policy := header.Get("Content-Security-Policy")
	if !strings.Contains(body, "<main>") || !strings.HasPrefix(policy, "default-src 'none'") || !strings.Contains(policy, "frame-ancestors 'none'") ||
		strings.Contains(policy, "unsafe") || header.Get("Referrer-Policy") != "no-referrer" {
		t.Errorf("through a tunnel, the page has %d bytes and the headers %v", len(body), header)
	}
}

func TestProxyRepeatsAReadOnTheNextLeader(t *testing.T) {
	cluster := &mockCluster{}
	request := proxyRequest{address: startProxy(t, cluster) + "v1/explain?target=db%2F0"}
	for _, leader := range []string{"n1", "n2"} {
		cluster.mutex.Lock()
		cluster.leader = leader
		cluster.mutex.Unlock()
		if _, _, actual := request.send(t); actual != leader+" /v1/explain?target=db%2F0" {
			t.Errorf("the answer is %q, expected that of %s", actual, leader)
		}
	}
}
