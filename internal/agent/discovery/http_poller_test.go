package discovery

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
)

type responseSummary struct {
	Status, InstanceCount int
	Header                http.Header
}

// exchangeRequests writes the parts separately, and reads a response to each request in them.
func exchangeRequests(t *testing.T, connection net.Conn, parts ...string) (summaries []responseSummary) {
	t.Helper()
	for i, part := range parts {
		time.Sleep(time.Duration(i) * 20 * time.Millisecond)
		fmt.Fprint(connection, part)
	}
	reader := bufio.NewReader(connection)
	for range strings.Count(strings.Join(parts, ""), " HTTP/1.") {
		response, err := http.ReadResponse(reader, &http.Request{Method: strings.Fields(parts[0])[0]})
		if err != nil {
			t.Fatalf("read the response to %q: %v", parts, err)
		}
		var answer struct{ Instances []any }
		if body, err := io.ReadAll(response.Body); err != nil || len(body) > 0 && json.Unmarshal(body, &answer) != nil {
			t.Fatalf("the response to %q has the body %q and error %v", parts, body, err)
		}
		response.Body.Close()
		summaries = append(summaries, responseSummary{response.StatusCode, len(answer.Instances), response.Header})
	}
	return summaries
}

func TestBusyConnectionGetsTheResponsesOfANewOne(t *testing.T) {
	t.Parallel()
	const (
		ending = " HTTP/1.1\r\nHost: localhost\r\n"
		lookup = "GET /v1/services/db" + ending + "\r\n"
	)
	server := startServer(t)
	attachFreshView(t, server.Store, 100_000)
	dialBusy := func() net.Conn {
		connection := server.dialHTTP(t)
		for range busyRequestCount + 1 {
			exchangeRequests(t, connection, lookup)
		}
		return connection
	}
	for _, parts := range [][]string{
		{lookup}, {lookup + lookup}, {lookup[:20], lookup[20:]}, {lookup + lookup[:20], lookup[20:]},
		{"HEAD" + lookup[3:]}, {"POST" + lookup[3:]},
		{"GET /v1/services/%64b" + ending + "\r\n"},
		{"GET /v1/services/other" + ending + "\r\n"},
		{"GET /v1/services/db?limit=1" + ending + "\r\n"},
		{"GET /v1/services/db?limit=x" + ending + "\r\n"},
		{"GET /v1/services/db?index=10&wait=10ms" + ending + "\r\n"},
		{"GET /v1/services/wide?limit=0" + ending + "\r\n", lookup}, // exceeds the socket's buffer
		{"GET /v1/services/db" + ending + "Content-Length: 2\r\n\r\n", "{}" + lookup},
		{"GET /v1/services/db" + ending + "Transfer-Encoding: chunked\r\n\r\n", "0\r\n\r\n" + lookup},
		{"GET /v1/services/db" + ending + "Cookie: " + strings.Repeat("x", maxPolledRequestBytes) + "\r\n\r\n"},
		{"GET /v1/services/db HTTP/1.0\r\n\r\n"},
	} {
		expected, actual := exchangeRequests(t, server.dialHTTP(t), parts...), exchangeRequests(t, dialBusy(), parts...)
		if difference := cmp.Diff(expected, actual); difference != "" {
			t.Errorf("responses to %q:\n%s", parts, difference)
		}
	}

	connection := dialBusy()
	time.Sleep(3 * pollerIdleInterval)
	exchangeRequests(t, connection, lookup)

	// P5: a poller gives no answer from a stale view.
	connection = dialBusy()
	server.Attach(newReadyView(compileRegion(t, 0)).View)
	if actual := exchangeRequests(t, connection, "GET /v1/services/db?wait=0s"+ending+"\r\n")[0]; actual.Status != http.StatusServiceUnavailable {
		t.Errorf("without a fresh view the response is %+v, expected status 503", actual)
	}
}
