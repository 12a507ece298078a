// Package httpapi holds what the operator endpoints of ledger nodes and agents share: JSON handlers,
// the check of roles, and the monitoring routes.
package httpapi

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/network/pki"
	"lumen.example/lumen.git/internal/network/transport"
)

// MaxRequestBytes is the limit of a Handler's request body.
const MaxRequestBytes = 64 << 10

// Handler returns the body of a JSON response.
type Handler func(*http.Request) (any, *client.Error)

// ServeHTTP implements http.Handler.
func (h Handler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	h.WithBodyLimit(MaxRequestBytes).ServeHTTP(writer, request)
}

// WithBodyLimit returns h with another limit than MaxRequestBytes.
func (h Handler) WithBodyLimit(maxBytes int64) http.Handler {
	return http.MaxBytesHandler(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.ContentLength > maxBytes {
			writeResponse(writer, nil, NewError(http.StatusRequestEntityTooLarge, "the request body has %d bytes, above the limit of %d", request.ContentLength, maxBytes))
			return
		}
		body, failure := h(request)
		writeResponse(writer, body, failure)
	}), maxBytes)
}

func writeResponse(writer http.ResponseWriter, body any, failure *client.Error) {
	writer.Header().Set("Content-Type", "application/json")
	if failure != nil {
		body = failure
		writer.WriteHeader(failure.StatusCode)
	}
	_ = json.NewEncoder(writer).Encode(body) // An error means that the client has gone.
}

// WriteError answers with failure, for a handler whose other responses are not JSON.
func WriteError(writer http.ResponseWriter, failure *client.Error) {
	writeResponse(writer, nil, failure)
}

// Route is mux, except that its own 404 and 405 have the JSON body of every other error.
func Route(mux *http.ServeMux) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if _, pattern := mux.Handler(request); pattern == "" {
			writer = routeErrorWriter{writer, request}
		}
		mux.ServeHTTP(writer, request)
	})
}

// routeErrorWriter keeps the status and the headers of a response, and replaces its body.
type routeErrorWriter struct {
	http.ResponseWriter
	request *http.Request
}

func (w routeErrorWriter) WriteHeader(statusCode int) {
	WriteError(w.ResponseWriter, NewError(statusCode, "there is no route %s %.200q", w.request.Method, w.request.URL.Path))
}

func (w routeErrorWriter) Write(body []byte) (int, error) { return len(body), nil }

// NewError returns the failure of a Handler.
func NewError(statusCode int, format string, arguments ...any) *client.Error {
	return &client.Error{StatusCode: statusCode, Message: fmt.Sprintf(format, arguments...)}
}

// DecodeBody decodes the JSON body of request into body.
func DecodeBody(request *http.Request, body any) *client.Error {
	if err := json.NewDecoder(request.Body).Decode(body); err != nil {
		return NewError(http.StatusBadRequest, "decode the request body: %v", err)
	}
	return nil
}

// Authorize passes a request to next if the caller has one of the roles that listRoles returns for it.
func Authorize(next http.Handler, listRoles func(*http.Request) []pki.Role) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		roles := listRoles(request)
		if caller, err := transport.GetRequestIdentity(request); err != nil || !slices.Contains(roles, caller.Role) {
			writeResponse(writer, nil, NewError(http.StatusForbidden,
				"the certificate of %q has the role %s; this %s needs the role %s", caller.Name, caller.Role, request.Method, roles[0]))
			return
		}
		next.ServeHTTP(writer, request)
	})
}

// RequireRole is Authorize with one role.
func RequireRole(role pki.Role, next http.Handler) http.Handler {
	return Authorize(next, func(*http.Request) []pki.Role { return []pki.Role{role} })
}

func isRead(request *http.Request) bool {
	return request.Method == http.MethodGet || request.Method == http.MethodHead
}

// ListUserRoles returns the roles of users who may make request, the least privileged first.
func ListUserRoles(request *http.Request) []pki.Role {
	if isRead(request) {
		return []pki.Role{pki.RoleReadOnly, pki.RoleOperator}
	}
	return []pki.Role{pki.RoleOperator}
}
