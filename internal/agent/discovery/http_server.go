package discovery

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"time"

	"github.com/valyala/fasthttp"
)

const (
	// maxRequestBytes bounds a request's header, and its body, which is ignored.
	maxRequestBytes = 8 << 10
	// The read and write timeouts do not include a lookup's wait.
	httpReadTimeout  = 10 * time.Second
	httpWriteTimeout = time.Minute
	httpIdleTimeout  = 2 * time.Minute
)

// serveHTTP uses fasthttp, because net/http costs several times more than the lookup itself
// (journal/lookup-speed.md).
func serveHTTP(ctx context.Context, listener net.Listener, resolver resolver, logger *slog.Logger) error {
	server := fasthttp.Server{
		Handler:            newHTTPHandler(ctx, resolver),
		ErrorHandler:       writeReadError,
		ReadBufferSize:     maxRequestBytes,
		MaxRequestBodySize: maxRequestBytes,
		ReadTimeout:        httpReadTimeout,
		WriteTimeout:       httpWriteTimeout,
		IdleTimeout:        httpIdleTimeout,
		// Without it, an idle connection keeps its buffers, and a response waits for that of the next pipelined request.
		ReduceMemoryUsage:     true,
		NoDefaultServerHeader: true,
		NoDefaultDate:         true, // Its goroutine would wake every second.
		SecureErrorLogMessage: true,
		Logger:                slog.NewLogLogger(logger.Handler(), slog.LevelDebug),
	}
	// Server.Serve would keep a pool of goroutines, and one more that cleans it periodically.
	for {
		resolver.budget.AwaitTurn()
		connection, err := listener.Accept()
		if err != nil {
			return err
		}
		go func() {
			if err := server.ServeConn(&httpConnection{evictableConnection: connection.(*evictableConnection)}); err != nil {
				logger.Debug("HTTP connection failed", "error", err)
			}
		}()
	}
}

// writeReadError answers a request that could not be read. A timeout is retryable, because a pause
// of the agent causes one too.
func writeReadError(exchange *fasthttp.RequestCtx, err error) {
	switch {
	case errors.Is(err, os.ErrDeadlineExceeded):
		writeError(exchange, http.StatusServiceUnavailable, "the request was not read within "+httpReadTimeout.String())
	case errors.As(err, new(*fasthttp.ErrSmallBuffer)):
		writeError(exchange, http.StatusRequestHeaderFieldsTooLarge, "the request header is too large")
	default:
		writeError(exchange, http.StatusBadRequest, "the request is malformed or too large")
	}
}

// httpConnection detects a client that disconnects during a wait, which fasthttp does not.
// Abandoned long polls would otherwise count toward maxWaitingLookups for up to maxWait.
type httpConnection struct {
	*evictableConnection
	isUsed    bool
	readAhead []byte
}

func (c *httpConnection) limitSendBuffer() {
	_ = c.Conn.(*net.TCPConn).SetWriteBuffer(streamSocketBytes) // fails only on a closed connection
}

// cancelOnDisconnect returns a context that ends when the client closes the connection. The caller
// must call stop before the next Read.
func (c *httpConnection) cancelOnDisconnect(parent context.Context) (ctx context.Context, stop func()) {
	ctx, cancel := context.WithCancel(parent)
	stopped := make(chan struct{})
	// Setting a deadline fails only on a closed connection, whose reads fail too.
	_ = c.SetReadDeadline(time.Time{})
	go func() {
		defer close(stopped)
		var buffer [1]byte
		length, err := c.Conn.Read(buffer[:]) // A lookup that waits is not evicted.
		c.readAhead = append(c.readAhead, buffer[:length]...)
		if err != nil {
			cancel()
		}
	}()
	return ctx, func() {
		cancel()
		_ = c.SetReadDeadline(time.Now())
		<-stopped
		_ = c.SetReadDeadline(time.Time{})
	}
}

func (c *httpConnection) Read(buffer []byte) (int, error) {
	if len(c.readAhead) > 0 {
		length := copy(buffer, c.readAhead)
		c.readAhead = c.readAhead[length:]
		return length, nil
	}
	length, err := c.evictableConnection.Read(buffer)
	if !c.isUsed && errors.Is(err, os.ErrDeadlineExceeded) {
		// A request may have arrived while the agent was paused.
		_ = c.SetReadDeadline(time.Now().Add(time.Second))
		length, err = c.evictableConnection.Read(buffer)
		if err != nil {
			return 0, io.EOF // Any other error would get a response, which the client has not asked for.
		}
	}
	c.isUsed = true
	return length, err
}
