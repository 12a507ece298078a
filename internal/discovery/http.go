package discovery

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"sync"
	"time"

	"lumen/internal/region"
)

const (
	// DefaultLimit is the subset size of an HTTP lookup without a limit, and the largest over DNS.
	DefaultLimit = 32
	defaultWait  = 30 * time.Second
	// maxWait replaces any longer wait.
	maxWait = 10 * time.Minute

	staleMessage = "the agent has no fresh view of the ledger"
)

func newHTTPHandler(resolver resolver) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /v1/services/{name}", resolver.serveLookup)
	mux.HandleFunc("GET /-/healthy", func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprintln(writer, "healthy")
	})
	mux.HandleFunc("GET /-/ready", func(writer http.ResponseWriter, _ *http.Request) {
		if !resolver.store.isFresh() {
			writeError(writer, http.StatusServiceUnavailable, staleMessage)
			return
		}
		fmt.Fprintln(writer, "ready")
	})
	return mux
}

func (r resolver) serveLookup(writer http.ResponseWriter, request *http.Request) {
	query, wait, err := parseLookupRequest(request)
	if err != nil {
		writeError(writer, http.StatusBadRequest, err.Error())
		return
	}
	result, overloaded := r.awaitResult(request.Context(), query, wait, func(result lookupResult) bool {
		return !result.outcome.RequiresWait()
	})
	switch {
	case overloaded:
		writeError(writer, http.StatusServiceUnavailable, fmt.Sprintf("%d lookups are already waiting", maxWaitingLookups))
	case result.outcome == Stale || result.outcome == Unfollowed:
		writeError(writer, http.StatusServiceUnavailable, staleMessage)
	case result.outcome == Suspended:
		writeError(writer, http.StatusServiceUnavailable, fmt.Sprintf("every ready record of service %q is suspended", query.Service))
	case result.outcome == Undeclared:
		writeError(writer, http.StatusNotFound, fmt.Sprintf("service %q is not declared", query.Service))
	default:
		writeAnswer(writer, result)
	}
}

func parseLookupRequest(request *http.Request) (query Query, wait time.Duration, err error) {
	query, wait = Query{Service: request.PathValue("name"), Limit: DefaultLimit}, defaultWait
	parameters, err := url.ParseQuery(request.URL.RawQuery)
	if err != nil {
		return query, 0, fmt.Errorf("parse the query string: %w", err)
	}
	if text := parameters.Get("limit"); text != "" {
		if query.Limit, err = strconv.Atoi(text); err != nil || query.Limit < 0 {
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
		if wait, err = time.ParseDuration(text); err != nil || wait < 0 {
			return query, 0, fmt.Errorf("wait %q is not a non-negative duration such as 30s", text)
		}
	}
	return query, min(wait, maxWait), nil
}

// The header values are shared, because Header.Set allocates.
var (
	jsonContentType = []string{"application/json"}
	noStore         = []string{"no-store"}
)

func setJSONHeaders(header http.Header) {
	header["Content-Type"], header["Cache-Control"] = jsonContentType, noStore
}

func writeError(writer http.ResponseWriter, status int, message string) {
	setJSONHeaders(writer.Header())
	if status == http.StatusServiceUnavailable {
		writer.Header().Set("Retry-After", "1")
	}
	writer.WriteHeader(status)
	_ = json.NewEncoder(writer).Encode(map[string]string{"error": message}) // fails only if the client has gone
}

var bodyBuffers = sync.Pool{New: func() any { return new([]byte) }}

func writeAnswer(writer http.ResponseWriter, result lookupResult) {
	body := bodyBuffers.Get().(*[]byte)
	defer bodyBuffers.Put(body)
	*body = appendAnswerJSON((*body)[:0], result)
	setJSONHeaders(writer.Header())
	writer.Header().Set("Content-Length", strconv.Itoa(len(*body)))
	_, _ = writer.Write(*body) // fails only if the client has gone
}

// appendAnswerJSON encodes without reflection or allocation. Nothing needs escaping: the manifest
// admits only DNS names, and addresses without a zone.
func appendAnswerJSON(body []byte, result lookupResult) []byte {
	body = append(append(body, `{"service":"`...), result.plan.Services[result.Service].Name...)
	body = strconv.AppendUint(append(body, `","ledger_index":`...), uint64(result.LedgerIndex), 10)
	body = strconv.AppendInt(append(body, `,"age_ms":`...), result.Age.Milliseconds(), 10)
	body = strconv.AppendInt(append(body, `,"ready_count":`...), int64(result.ReadyCount), 10)
	body = append(body, `,"instances":[`...)
	for i, id := range result.Instances {
		if i > 0 {
			body = append(body, ',')
		}
		instance, machine := &result.plan.Instances[id], getMachine(result.plan, id)
		body = strconv.AppendUint(append(body, `{"index":`...), uint64(instance.Index), 10)
		body = append(append(body, `,"machine":"`...), machine.Name...)
		body = machine.Address.AppendTo(append(body, `","address":"`...))
		body = strconv.AppendUint(append(body, `","port":`...), uint64(instance.Port), 10)
		body = append(body, '}')
	}
	return append(body, "]}\n"...)
}
