package discovery

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/testsupport"
)

func (s testServer) dialHTTP(t *testing.T) net.Conn {
	connection, err := net.Dial("tcp", strings.TrimPrefix(s.url, "http://"))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { connection.Close() })
	if err := connection.SetDeadline(time.Now().Add(testTimeout)); err != nil {
		t.Fatal(err)
	}
	return connection
}

func TestWaitKeepsPipelinedRequestAndEndsOnDisconnect(t *testing.T) {
	connection := startServer(t).dialHTTP(t)
	for _, request := range []string{"GET /v1/services/db?wait=300ms", "GET /-/healthy", "DELETE /-/ready", "GET /other"} {
		fmt.Fprintf(connection, "%s HTTP/1.1\r\nHost: localhost\r\n\r\n", request)
		time.Sleep(50 * time.Millisecond) // The second request arrives during the first one's wait.
	}
	fmt.Fprint(connection, "GET /v1/services/db?wait=10m HTTP/1.0\r\n\r\n")
	if err := connection.(*net.TCPConn).CloseWrite(); err != nil {
		t.Fatal(err)
	}
	reader := bufio.NewReader(connection)
	for i, expected := range []int{
		http.StatusServiceUnavailable, http.StatusOK, http.StatusMethodNotAllowed, http.StatusNotFound, http.StatusServiceUnavailable,
	} {
		response, err := http.ReadResponse(reader, nil)
		if err != nil || response.StatusCode != expected || (response.Proto == "HTTP/1.0") != (i == 4) {
			t.Fatalf("ReadResponse() = %v, %v; expected status %d", response, err, expected)
		}
		response.Body.Close()
	}
}

func TestUnusedConnectionIsClosedWithoutResponse(t *testing.T) {
	testsupport.SkipIfShort(t)
	t.Parallel()
	if actual, err := io.ReadAll(startServer(t).dialHTTP(t)); len(actual) > 0 || err != nil {
		t.Fatalf("ReadAll() = %q, %v; expected nothing", actual, err)
	}
}

// An agent that is paused within a request gets the same timeout.
func TestReadTimeoutIsRetryable(t *testing.T) {
	testsupport.SkipIfShort(t)
	t.Parallel()
	connection := startServer(t).dialHTTP(t)
	fmt.Fprint(connection, "GET /-/healthy HTTP/1.1\r\n")
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	if err != nil || response.StatusCode != http.StatusServiceUnavailable || response.Header.Get("Retry-After") == "" {
		t.Fatalf("ReadResponse() = %v, %v; expected status 503 with Retry-After", response, err)
	}
	response.Body.Close()
}
