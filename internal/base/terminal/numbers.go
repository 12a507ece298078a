package terminal

import (
	"golang.org/x/text/language"
	"golang.org/x/text/message"
)

// FormatQuantity returns count, with thousands separators, and a regular noun in the matching number.
func FormatQuantity(count int, noun string) string {
	if count != 1 {
		noun += "s"
	}
	return message.NewPrinter(language.English).Sprintf("%d %s", count, noun)
}
