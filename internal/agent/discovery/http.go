package discovery

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/valyala/fasthttp"

	"lumen.example/lumen.git/internal/base/region"
)

const (
	// DefaultLimit is the subset size of an HTTP lookup without a limit, and the largest over DNS.
	DefaultLimit = 32
	defaultWait  = 30 * time.Second
	// maxWait replaces any longer wait.
	maxWait = 10 * time.Minute

	lookupPath     = "/v1/services/"
	prometheusPath = "/v1/prometheus/"
	staleMessage   = "the agent has no fresh view of the ledger"
)

// newHTTPHandler returns a handler whose waits end with ctx.
func newHTTPHandler(ctx context.Context, resolver resolver) fasthttp.RequestHandler {
	return func(exchange *fasthttp.RequestCtx) {
		resolver.budget.AwaitTurn()
		exchange.Response.Header.SetProtocol(exchange.Request.Header.Protocol()) // Minimal clients compare the whole status line.
		path := string(exchange.Path())
		service, isLookup := strings.CutPrefix(path, lookupPath)
		scraped, isForPrometheus := strings.CutPrefix(path, prometheusPath)
		switch {
		case !exchange.IsGet() && !exchange.IsHead():
			exchange.Response.Header.Set("Allow", "GET, HEAD")
			writeError(exchange, http.StatusMethodNotAllowed, "the method must be GET or HEAD")
		case isLookup && service != "":
			resolver.serveLookup(ctx, exchange, Query{Service: service, Limit: DefaultLimit}, lookupFormat)
		case isForPrometheus && scraped != "":
			resolver.serveLookup(ctx, exchange, Query{Service: scraped, isStable: true}, prometheusFormat)
		case path == "/-/healthy":
			exchange.SetBodyString("healthy\n")
		case path != "/-/ready":
			writeError(exchange, http.StatusNotFound, fmt.Sprintf("path %q does not exist", path))
		case resolver.store.isFresh():
			exchange.SetBodyString("ready\n")
		default:
			writeError(exchange, http.StatusServiceUnavailable, staleMessage)
		}
	}
}

func hasHTTPAnswer(result lookupResult) bool { return !result.outcome.RequiresWait() }

func (r resolver) serveLookup(ctx context.Context, exchange *fasthttp.RequestCtx, defaults Query, format answerFormat) {
	query, wait, err := parseLookupRequest(defaults, string(exchange.URI().QueryString()))
	if err != nil {
		writeError(exchange, http.StatusBadRequest, err.Error())
		return
	}
	query.canStream = true
	result, overloaded := r.lookUpNow(query), false
	connection, hasConnection := exchange.Conn().(*httpConnection)
	if !hasHTTPAnswer(result) || result.streamed != nil || r.isWatched(&result) {
		if hasConnection {
			r.request = &watchedRequest{client: connection.getClient(false), isRepeatable: true}
			var stop func()
			ctx, stop = connection.cancelOnDisconnect(ctx)
			defer stop()
		}
		result, overloaded = r.awaitHTTPResult(ctx, query, wait)
	}
	switch {
	case overloaded:
		writeError(exchange, http.StatusServiceUnavailable, "too many lookups are waiting")
	case result.outcome == Stale || result.outcome == Unfollowed:
		writeError(exchange, http.StatusServiceUnavailable, staleMessage)
	case result.outcome == Suspended:
		writeError(exchange, http.StatusServiceUnavailable, fmt.Sprintf("every ready record of service %q is suspended", query.Service))
	case result.outcome == Undeclared:
		writeError(exchange, http.StatusNotFound, fmt.Sprintf("service %q is not declared", query.Service))
	case result.streamed != nil:
		if hasConnection {
			connection.limitSendBuffer()
		}
		setJSONHeaders(exchange)
		exchange.SetBodyStream(newAnswerStream(result, format, func() { r.streaming.Release(1) }))
	default:
		setJSONHeaders(exchange)
		exchange.Response.SwapBody(appendAnswerJSON(exchange.Response.SwapBody(nil), &result, format))
	}
}

// awaitHTTPResult is awaitResult, and then waits for a turn if the answer must be streamed. Unless it is
// overloaded, such a result holds one unit of r.streaming.
func (r resolver) awaitHTTPResult(ctx context.Context, query Query, wait time.Duration) (result lookupResult, overloaded bool) {
	for deadline := time.Now().Add(wait); ; {
		result, overloaded = r.awaitResult(ctx, query, time.Until(deadline), hasHTTPAnswer)
		if overloaded || result.streamed == nil {
			return result, overloaded
		}
		hasTurn := r.awaitStreamTurn(ctx)
		if !hasTurn {
			return result, true
		}
		result = r.lookUpNow(query)
		if result.streamed != nil {
			return result, false
		}
		r.streaming.Release(1)
	}
}

// awaitStreamTurn ends neither with the wait parameter nor when a client closes its sending side: the
// queue is part of making the answer.
func (r resolver) awaitStreamTurn(ctx context.Context) bool {
	if !r.queued.TryAcquire(1) {
		return false
	}
	defer r.queued.Release(1)
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), defaultWait)
	defer cancel()
	return r.streaming.Acquire(ctx, 1) == nil
}

func parseLookupRequest(defaults Query, queryString string) (query Query, wait time.Duration, err error) {
	query, wait = defaults, defaultWait
	if queryString == "" {
		return query, wait, nil
	}
	parameters, err := url.ParseQuery(queryString)
	if err != nil {
		return query, 0, fmt.Errorf("parse the query string: %w", err)
	}
	if text := parameters.Get("limit"); text != "" {
		query.Limit, err = strconv.Atoi(text)
		if err != nil || query.Limit < 0 {
			return query, 0, fmt.Errorf("limit %q is not a non-negative integer", text)
		}
	}
	if text := parameters.Get("index"); text != "" {
		index, err := strconv.ParseUint(text, 10, 64)
		if err != nil {
			return query, 0, fmt.Errorf("index %q is not a non-negative integer", text)
		}
		query.AfterIndex = region.LedgerIndex(index)
	}
	if text := parameters.Get("wait"); text != "" {
		wait, err = time.ParseDuration(text)
		if err != nil || wait < 0 {
			return query, 0, fmt.Errorf("wait %q is not a non-negative duration such as 30s", text)
		}
	}
	return query, min(wait, maxWait), nil
}

func setJSONHeaders(exchange *fasthttp.RequestCtx) {
	exchange.SetContentType("application/json")
	exchange.Response.Header.Set("Cache-Control", "no-store")
}

func writeError(exchange *fasthttp.RequestCtx, status int, message string) {
	setJSONHeaders(exchange)
	if status == http.StatusServiceUnavailable {
		exchange.Response.Header.Set("Retry-After", "1")
	}
	exchange.SetStatusCode(status)
	_ = json.NewEncoder(exchange).Encode(map[string]string{"error": message}) // writes to memory
}
