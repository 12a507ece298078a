package probe

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"strconv"
	"time"

	"lumen.example/lumen.git/internal/manifest"
)

// These are the kubelet's limits.
const maxRequestCount, maxBodyBytes = 10, 10 << 10

// CheckRequest is CheckHTTP for a probe with tls, headers or like_kubelet. Its timeout covers all redirects.
// Errors omit the path and the headers, which may contain a secret.
func CheckRequest(ctx context.Context, endpoint netip.AddrPort, settings *manifest.Probe) error {
	scheme := "http://"
	if settings.UsesTLS {
		scheme = "https://"
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, scheme+endpoint.String()+settings.Target, nil)
	if err != nil {
		return errors.New("the http probe's path is not valid in a URL")
	}
	if settings.IsLikeKubelet {
		request.Header = http.Header{"User-Agent": {"kube-probe/1.0"}, "Accept": {"*/*"}}
	}
	for name, value := range settings.Headers {
		request.Header.Set(name, value)
	}
	if request.Header.Get("Accept") == "" {
		request.Header.Del("Accept")
	}
	request.Host = request.Header.Get("Host")
	client := http.Client{
		Transport: &roundTripper{endpoint.Addr(), settings.Timeout, settings.IsLikeKubelet},
		CheckRedirect: func(next *http.Request, earlier []*http.Request) error {
			if !settings.IsLikeKubelet || next.URL.Hostname() != request.URL.Hostname() {
				return http.ErrUseLastResponse
			} else if len(earlier) >= maxRequestCount {
				return fmt.Errorf("%s redirected %d times", endpoint, len(earlier))
			}
			return nil
		},
	}
	response, err := client.Do(request)
	if urlError, hasURL := errors.AsType[*url.Error](err); hasURL {
		return urlError.Err
	}
	defer response.Body.Close()
	return checkStatus(endpoint, response)
}

// roundTripper sends each request through exchange, and so from a permitted port that it leaves in no TIME_WAIT.
type roundTripper struct {
	address          netip.Addr
	remainingTimeout time.Duration
	needsBody        bool
}

func (r *roundTripper) RoundTrip(request *http.Request) (response *http.Response, err error) {
	port, err := strconv.ParseUint(cmp.Or(request.URL.Port(), map[string]string{"http": "80", "https": "443"}[request.URL.Scheme]), 10, 16)
	if err != nil {
		return nil, errors.New("a redirect has an invalid scheme or port")
	}
	var encoded bytes.Buffer
	request = request.Clone(request.Context())
	request.Close = true
	if err := request.Write(&encoded); err != nil {
		return nil, errors.New("the http probe's request is not valid")
	}
	receive := func(reader *bufio.Reader, c *connection) error {
		response, err = r.readResponse(reader) //nolint:bodyclose // its body is in memory
		r.remainingTimeout = c.computeRemainingTimeout()
		return err
	}
	endpoint := netip.AddrPortFrom(r.address, uint16(port))
	if request.URL.Scheme != "https" {
		err = exchange(request.Context(), endpoint, r.remainingTimeout, encoded.Bytes(), receive)
		return response, err
	}
	err = exchange(request.Context(), endpoint, r.remainingTimeout, nil, func(reader *bufio.Reader, c *connection) error {
		// As for the kubelet, no certificate could name the address of a pod.
		secured := tls.Client(stream{reader: reader, writer: c}, &tls.Config{InsecureSkipVerify: true})
		if _, err := secured.Write(encoded.Bytes()); err != nil {
			return err
		}
		return receive(bufio.NewReader(secured), c)
	})
	return response, err
}

func (r *roundTripper) readResponse(reader *bufio.Reader) (*http.Response, error) {
	response, err := readFinalResponse(reader)
	if err != nil {
		return nil, err
	}
	var body []byte
	if r.needsBody || response.StatusCode >= http.StatusInternalServerError {
		body, err = io.ReadAll(io.LimitReader(response.Body, maxBodyBytes))
	}
	if err != nil && response.StatusCode/100 == 2 {
		return nil, fmt.Errorf("read the response body: %w", err)
	}
	response.Body = io.NopCloser(bytes.NewReader(body))
	return response, nil
}

// stream is the part of a net.Conn that a TLS client needs until it is closed.
type stream struct {
	net.Conn
	reader io.Reader
	writer io.Writer
}

func (s stream) Read(buffer []byte) (int, error) { return s.reader.Read(buffer) }

func (s stream) Write(data []byte) (int, error) { return s.writer.Write(data) }
