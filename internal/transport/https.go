package transport

import (
	"context"
	"log/slog"
	"net/http"
	"time"

	"lumen/internal/pki"
)

const httpIdleTimeout = 2 * time.Minute

// NewHTTPServer returns a server that bounds headers, handshakes and idle connections. It has no
// ReadTimeout or WriteTimeout: only the caller knows its longest request.
func NewHTTPServer(handler http.Handler, logger *slog.Logger) *http.Server {
	return &http.Server{
		Handler:           handler,
		ReadHeaderTimeout: handshakeTimeout,
		IdleTimeout:       httpIdleTimeout,
		MaxHeaderBytes:    maxHeaderBytes,
		ErrorLog:          slog.NewLogLogger(logger.Handler(), slog.LevelWarn),
	}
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
	server.TLSConfig = config.Credentials.NewServerConfig(config.CheckPeer)
	server.TLSConfig.NextProtos = []string{"h2", "http/1.1"} // net/http sets them only on a copy, which GetConfigForClient replaces
	return server
}

// GetRequestIdentity returns the verified identity of the client that sent request.
func GetRequestIdentity(request *http.Request) (pki.Identity, error) {
	client, err := pki.GetPeer(request.TLS)
	return client.Identity, err
}
