package input

import "testing"

func TestKeysWithoutValuesCountTowardTheMemory(t *testing.T) {
	for text, expected := range map[string]int{"[a, b, c]": 0, `{"a": [1, 2], "b": {"c": 1}, "d": 1}`: 4, "{a, b, c, d: 1}": 4, "? a\n? b\n": 2} {
		if actual := countKeys([]byte(text)); actual != expected {
			t.Errorf("countKeys(%q) = %d, expected %d", text, actual, expected)
		}
	}
}
