package transport

import (
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"lumen.example/lumen.git/internal/testsupport"
)

func TestConnectionBeyondLimitIsClosedUntilAnotherEnds(t *testing.T) {
	server := httptest.NewUnstartedServer(http.NotFoundHandler())
	server.Config.ConnState, server.Config.ErrorLog = limitConnections(1), log.New(io.Discard, "", 0)
	server.StartTLS()
	defer server.Close()
	isServed := func() bool {
		response, err := server.Client().Get(server.URL)
		return err == nil && response.Body.Close() == nil
	}
	silent, err := net.Dial("tcp", server.Listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	if isServed() {
		t.Error("a second connection was served, expected a limit of 1")
	}
	silent.Close()
	testsupport.WaitUntil(t, time.Minute, isServed)
}
