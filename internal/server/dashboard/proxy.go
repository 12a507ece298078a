package dashboard

import (
	"crypto/rand"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"strings"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/network/transport"
)

// forwardedRoutes are all that the page reads. The proxy lends the operator's certificate to no other request.
var forwardedRoutes = []string{"status", "timeline", "explain", "search", "critical-path", "cycles", "events", "instances/{service}/{index}"}

// Proxy serves the dashboard of one cluster on the loopback address.
type Proxy struct {
	// URL holds a secret token. A cookie would also be sent to other users' servers on the same host.
	URL    string
	server *http.Server
}

// StartProxy serves until Close. With port 0 it takes a free one.
func StartProxy(cluster Cluster, port uint16) (*Proxy, error) {
	listener, err := net.Listen("tcp", fmt.Sprintf("127.0.0.1:%d", port))
	if err != nil {
		return nil, err
	}
	mux, source, token := http.NewServeMux(), &upstream{cluster: cluster}, rand.Text()
	mux.HandleFunc("GET /{$}", ServePage)
	for _, route := range forwardedRoutes {
		mux.HandleFunc("GET /v1/"+route, func(writer http.ResponseWriter, request *http.Request) {
			body, err := source.read(request.URL.RequestURI())
			writeAnswer(writer, body, err)
		})
	}
	proxy := &Proxy{
		URL:    fmt.Sprintf("http://%s/%s/", listener.Addr(), token),
		server: transport.NewHTTPServer(requireToken(token, mux), slog.New(slog.DiscardHandler)),
	}
	go func() { _ = proxy.server.Serve(listener) }() // It retries temporary errors, so only Close ends it.
	return proxy, nil
}

// Close stops the proxy.
func (p *Proxy) Close() { p.server.Close() }

// requireToken passes the requests whose path begins with token to next, without that prefix.
func requireToken(token string, next http.Handler) http.Handler {
	next = http.StripPrefix("/"+token, next)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		refuse := func(message string) {
			writeAnswer(writer, nil, &client.Error{StatusCode: http.StatusForbidden, Message: message})
		}
		presented, _, hasSlash := strings.Cut(strings.TrimPrefix(request.URL.Path, "/"), "/")
		switch origin := request.Header.Get("Origin"); {
		case !isLoopbackHost(request.Host):
			refuse("the Host header must name a loopback address or localhost")
		case origin != "" && origin != "http://"+request.Host:
			refuse("requests from other sites are refused")
		case subtle.ConstantTimeCompare([]byte(presented), []byte(token)) == 0:
			refuse("the token is missing or from an earlier run; open the whole address that lumen printed")
		case !hasSlash:
			http.Redirect(writer, request, "/"+token+"/", http.StatusFound)
		default:
			next.ServeHTTP(writer, request)
		}
	})
}

// isLoopbackHost refuses the names that DNS rebinding needs. It accepts any port, which an SSH tunnel may change.
func isLoopbackHost(host string) bool {
	name := (&url.URL{Host: host}).Hostname()
	address, err := netip.ParseAddr(name)
	return name == "localhost" || err == nil && address.IsLoopback()
}

func writeAnswer(writer http.ResponseWriter, body []byte, err error) {
	setHeaders(writer, "application/json", "default-src 'none'")
	if err != nil {
		failure, isResponse := errors.AsType[*client.Error](err)
		if !isResponse {
			failure = &client.Error{StatusCode: http.StatusBadGateway, Message: err.Error()}
		}
		body, _ = json.Marshal(failure) // a string always has an encoding
		writer.WriteHeader(failure.StatusCode)
	}
	_, _ = writer.Write(body) // An error means that the client has gone.
}
