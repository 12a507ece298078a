package transport

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"lumen.example/lumen.git/internal/network/pki"
)

const (
	httpIdleTimeout = 2 * time.Minute
	// httpsReadTimeout lets the largest plan pass a link of 4 Mbit/s.
	httpsReadTimeout = 5 * time.Minute
	// maxHTTPSConnections keeps callers, who need no certificate to connect, from taking all descriptors.
	maxHTTPSConnections = 2048
)

// NewHTTPServer returns a server that bounds headers, handshakes and idle connections. It has no
// ReadTimeout or WriteTimeout: only the caller knows its longest request.
func NewHTTPServer(handler http.Handler, logger *slog.Logger) *http.Server {
	return &http.Server{
		Handler:           handler,
		ReadHeaderTimeout: peerTimeout,
		IdleTimeout:       httpIdleTimeout,
		MaxHeaderBytes:    maxHeaderBytes,
		ErrorLog:          slog.NewLogLogger(&sampledHandler{logger.Handler(), rate.Sometimes{First: 10, Interval: time.Second}}, slog.LevelWarn),
	}
}

// sampledHandler keeps callers without a certificate from filling the log with failed handshakes.
type sampledHandler struct {
	slog.Handler
	sample rate.Sometimes
}

func (h *sampledHandler) Handle(ctx context.Context, record slog.Record) (err error) {
	h.sample.Do(func() { err = h.Handler.Handle(ctx, record) })
	return err
}

// NewHTTPSServer is NewHTTPServer with mutual TLS; start it with ServeTLS(listener, "", ""). The
// revocation of a client cancels its running requests, and its next one closes its connection.
func NewHTTPSServer(config Config, handler http.Handler, logger *slog.Logger) *http.Server {
	server := NewHTTPServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		client, err := pki.GetPeer(request.TLS)
		if err != nil || config.Credentials.CheckRevocation(client) != nil {
			writer.Header().Set("Connection", "close")
			http.Error(writer, "the client certificate is missing or revoked", http.StatusForbidden)
			return
		}
		ctx, cancel := context.WithCancel(request.Context())
		defer cancel()
		defer config.Credentials.AfterRevocation(client, cancel)()
		handler.ServeHTTP(writer, request.WithContext(ctx))
	}), logger)
	server.ReadTimeout, server.ConnState = httpsReadTimeout, limitConnections(maxHTTPSConnections)
	server.TLSConfig = config.Credentials.NewServerConfig(config.CheckPeer)
	server.TLSConfig.NextProtos = []string{"h2", "http/1.1"} // net/http sets them only on a copy, which GetConfigForClient replaces
	return server
}

// limitConnections returns an http.Server.ConnState that closes each connection beyond maxCount.
func limitConnections(maxCount int32) func(net.Conn, http.ConnState) {
	var count atomic.Int32
	return func(connection net.Conn, state http.ConnState) {
		if state == http.StateNew && count.Add(1) > maxCount {
			connection.Close()
		} else if state == http.StateClosed {
			count.Add(-1)
		}
	}
}

// GetRequestIdentity returns the verified identity of the client that sent request.
func GetRequestIdentity(request *http.Request) (pki.Identity, error) {
	client, err := pki.GetPeer(request.TLS)
	return client.Identity, err
}
