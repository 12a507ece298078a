// Package terminal formats text for the operator's terminal, which text from other programs and people must not control.
package terminal

import (
	"strconv"
	"strings"
)

// Escape replaces each character that is not graphic, except newlines and tabs, by its Go escape
// sequence, and each invalid byte by U+FFFD.
func Escape(text string) string {
	var escaped strings.Builder
	for _, character := range strings.ReplaceAll(text, "\r\n", "\n") {
		if strconv.IsGraphic(character) || character == '\n' || character == '\t' {
			escaped.WriteRune(character)
		} else {
			escaped.WriteString(strings.Trim(strconv.QuoteRune(character), "'"))
		}
	}
	return escaped.String()
}

// EscapeLine is Escape for text within one line or column. It escapes newlines and tabs too.
func EscapeLine(text string) string {
	return strings.NewReplacer("\n", `\n`, "\t", `\t`).Replace(Escape(text))
}
