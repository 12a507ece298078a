package casetest

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/rehearsal/drill/drilltest"
)

func TestStalledUploadsOfOneUserLeaveControlsWorking(t *testing.T) {
	t.Parallel()
	cluster := startSingleService(t, "db")
	var uploads []net.Conn
	for _, node := range cluster.GetLayout().Cluster.Nodes {
		// The server sends 100 once the handler reads the body, which never comes.
		for _, expected := range []int{100, 100, 100, 100, http.StatusTooManyRequests} {
			connection, err := tls.Dial("tcp", node.OperatorEndpoint.String(), loadClientConfig(t, cluster.GetLayout().GetOperatorDirectory()))
			requireNoError(t, err)
			defer connection.Close()
			uploads = append(uploads, connection)
			requireNoError(t, connection.SetDeadline(time.Now().Add(drilltest.Timeout)))
			fmt.Fprint(connection, "POST /v1/plans HTTP/1.1\r\nHost: lumen\r\nContent-Length: 1000\r\nExpect: 100-continue\r\n\r\n")
			response, err := http.ReadResponse(bufio.NewReader(connection), nil)
			requireNoError(t, err)
			body, _ := io.ReadAll(response.Body)
			response.Body.Close()
			if response.StatusCode != expected {
				t.Fatalf("response = %s %s, expected %d", response.Status, body, expected)
			} else if expected != http.StatusContinue {
				expectSubstrings(t, fmt.Sprint(response.Header, string(body)), "Retry-After", "has 4 plan and doctor requests in progress")
			}
		}
	}
	runControl(t, cluster, 0, "pause --reason test")
	for _, connection := range uploads {
		connection.Close()
	}
	cluster.WaitUntil(func() bool {
		_, err := cluster.GetOperator().ListPlans(t.Context())
		return err == nil
	})
}
