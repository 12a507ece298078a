package report

import (
	"bytes"
	"compress/gzip"
	"embed"
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"lumen.example/lumen.git/internal/base/terminal"
	"lumen.example/lumen.git/internal/server/webpage"
)

//go:embed assets
var assets embed.FS

// FormatHTML returns a page that holds the whole report, compressed, and loads nothing.
func (r *Report) FormatHTML() ([]byte, error) {
	var payload bytes.Buffer
	compressor := gzip.NewWriter(&payload)
	err := errors.Join(json.NewEncoder(compressor).Encode(r), compressor.Close())
	return webpage.Build(assets, payload.Bytes(), false).HTML, err
}

// FormatSummary returns the outcome and the verdict as lines of text.
func (r *Report) FormatSummary() string {
	var text strings.Builder
	for _, sentence := range r.Summary {
		fmt.Fprintln(&text, terminal.EscapeLine(sentence))
	}
	text.WriteString("\n")
	_ = r.getResult().WriteText(&text) // A strings.Builder does not fail.
	fmt.Fprintf(&text, "%-23s %d\n", "ended_stalls", len(r.EndedStalls))
	for _, promise := range r.Verdict.Promises {
		fmt.Fprintf(&text, "%s %-20s %s\n", promise.Promise, strings.ReplaceAll(string(promise.Status), "_", " "), promise.Basis)
	}
	for _, limitation := range r.Verdict.Limitations {
		fmt.Fprintf(&text, "%-23s %s\n", "limitation", limitation)
	}
	return text.String()
}
