// Package dashboard is the web page that every ledger node serves, and the loopback proxy through which a
// browser without a client certificate opens it.
package dashboard

import (
	"embed"
	"net/http"
	"sync"

	"lumen.example/lumen.git/internal/server/webpage"
)

//go:embed assets
var assets embed.FS

var getPage = sync.OnceValue(func() webpage.Page { return webpage.Build(assets, nil, true) })

// ServePage serves the dashboard, which reads the operator API at paths relative to its own.
func ServePage(writer http.ResponseWriter, _ *http.Request) {
	setHeaders(writer, "text/html; charset=utf-8", getPage().ContentSecurityPolicy)
	_, _ = writer.Write(getPage().HTML) // An error means that the client has gone.
}

// setHeaders keeps a response, and its address, from caches and from other sites.
func setHeaders(writer http.ResponseWriter, contentType, policy string) {
	for name, value := range map[string]string{
		"Content-Type":                 contentType,
		"Content-Security-Policy":      policy + "; frame-ancestors 'none'",
		"Cache-Control":                "no-store",
		"Cross-Origin-Opener-Policy":   "same-origin",
		"Cross-Origin-Resource-Policy": "same-origin",
		"Referrer-Policy":              "no-referrer",
		"X-Content-Type-Options":       "nosniff",
	} {
		writer.Header().Set(name, value)
	}
}
