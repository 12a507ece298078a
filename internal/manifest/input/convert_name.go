package input

import (
	"fmt"
	"hash/crc32"
	"regexp"
	"strings"
)

var invalidPartPattern = regexp.MustCompile(`[^A-Za-z0-9_.-]|^[.-]|\.$|\.\.+`)

// ConvertName returns a valid name unchanged. In any other it replaces invalid characters by "_", and
// shortens it if it must.
func ConvertName(original string) string {
	if IsValidName(original) {
		return original
	}
	name := invalidPartPattern.ReplaceAllString(original, "_")
	if !IsValidName(name) {
		return AddChecksum(name, original)
	}
	return name
}

// AddChecksum makes name distinct for each original. It returns one label of at most 63 characters.
func AddChecksum(name, original string) string {
	return fmt.Sprintf("%.54s_%08x", strings.ReplaceAll(name, ".", "_"), crc32.ChecksumIEEE([]byte(original)))
}
