package input

import (
	"regexp"
	"strconv"
	"strings"
	"time"
)

var (
	plainScalarPattern = regexp.MustCompile(`^(--)?[A-Za-z/_][A-Za-z0-9/_.-]*$`)
	// YAML 1.1 parsers, which other tools use, read all of these as booleans or null.
	keywordPattern = regexp.MustCompile(`^(?i:null|true|false|yes|no|on|off|y|n)$`)
)

// FormatString returns UTF-8 text as a YAML string on one line, quoted unless it is a plain word.
// Go's escape sequences are a subset of YAML's.
func FormatString(text string) string {
	if plainScalarPattern.MatchString(text) && !keywordPattern.MatchString(text) {
		return text
	}
	return strconv.Quote(text)
}

// FormatDuration returns a Go duration string without trailing zero units: 2m, not 2m0s.
func FormatDuration(duration time.Duration) string {
	text := duration.String()
	if strings.HasSuffix(text, "m0s") {
		text = strings.TrimSuffix(text, "0s")
	}
	if strings.HasSuffix(text, "h0m") {
		text = strings.TrimSuffix(text, "0m")
	}
	return text
}
