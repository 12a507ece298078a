package terminal

import "testing"

func TestEscapeLeavesNoControlCharacter(t *testing.T) {
	for text, expected := range map[string]string{
		"plain \"é\" 日本\tx\r\n":  "plain \"é\" 日本\tx\n",
		"\x1b]0;title\a\x1b[2J":  `\x1b]0;title\a\x1b[2J`,
		"a\rb\b\u009b\u202e\x00": `a\rb\b\u009b\u202e\x00`,
		"raw C1 \x9b, DEL \x7f":  "raw C1 \ufffd, DEL \\x7f",
	} {
		if actual := Escape(text); actual != expected {
			t.Errorf("Escape(%q) = %q, expected %q", text, actual, expected)
		}
	}
}
