// Package probe implements readiness checks. Each one that uses the network opens one connection to an IP address from
// a port that no instance declares, and uses neither DNS nor a proxy. It ends with its context, or once the instance
// has had its timeout to answer.
package probe

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"net/url"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const maxResponseBytes = 64 << 10

// gracefulCloses admits the tcp probes that end without a reset, which would fail the first write of a server that
// greets its clients late. They hold at most 2,200 source ports in TIME_WAIT, and suffice for 100 instances at the default interval.
var gracefulCloses = rate.NewLimiter(20, 1000)

var responseReaders = sync.Pool{New: func() any { return bufio.NewReader(nil) }}

// CheckTCP succeeds if endpoint accepts a connection.
func CheckTCP(ctx context.Context, endpoint netip.AddrPort, timeout time.Duration) error {
	c, err := dial(ctx, endpoint, timeout)
	if err != nil {
		return err
	}
	if gracefulCloses.Allow() {
		c.close()
	} else {
		c.abort()
	}
	return nil
}

// exchange sends request on a new connection, and passes the first maxResponseBytes of the response to check.
func exchange(ctx context.Context, endpoint netip.AddrPort, timeout time.Duration, request []byte, check func(*bufio.Reader, *connection) error) error {
	c, err := dial(ctx, endpoint, timeout)
	if err != nil {
		return err
	}
	defer c.abort()
	if _, err := c.Write(request); err != nil {
		return err
	}
	limited, reader := &io.LimitedReader{R: c, N: maxResponseBytes}, responseReaders.Get().(*bufio.Reader)
	defer responseReaders.Put(reader)
	reader.Reset(limited)
	if err = check(reader, c); err != nil && limited.N == 0 {
		return fmt.Errorf("the response headers exceeded %d bytes", maxResponseBytes)
	}
	return err
}

// CheckHTTP succeeds if a GET of path returns a status from 200 to 399. It follows no redirect.
// Errors omit path, which may contain a secret.
func CheckHTTP(ctx context.Context, endpoint netip.AddrPort, timeout time.Duration, path string) error {
	target, err := url.Parse("http://" + endpoint.String() + "/" + strings.TrimPrefix(path, "/"))
	if err != nil {
		return errors.New("the http probe's path is not valid in a URL")
	}
	request := fmt.Appendf(nil, "GET %s HTTP/1.1\r\nHost: %s\r\nUser-Agent: Go-http-client/1.1\r\nConnection: close\r\n\r\n", target.RequestURI(), target.Host)
	return exchange(ctx, endpoint, timeout, request, func(reader *bufio.Reader, _ *connection) error {
		response, err := readFinalResponse(reader) //nolint:bodyclose // that would read the whole body
		if err != nil {
			return err
		}
		return checkStatus(endpoint, response)
	})
}

// readFinalResponse skips the informational ones.
func readFinalResponse(reader *bufio.Reader) (*http.Response, error) {
	for {
		response, err := http.ReadResponse(reader, nil)
		if err != nil || response.StatusCode/100 != 1 || response.StatusCode == http.StatusSwitchingProtocols {
			return response, err
		}
	}
}

func checkStatus(endpoint netip.AddrPort, response *http.Response) (err error) {
	if response.StatusCode < http.StatusOK || response.StatusCode >= http.StatusBadRequest {
		err = fmt.Errorf("%s returned HTTP status %d", endpoint, response.StatusCode)
	}
	if response.StatusCode >= http.StatusInternalServerError { // the body of a client error often repeats path
		return &OutputError{err, ReadOutput(response.Body)}
	}
	return err
}
