package input

import (
	"testing"

	"pgregory.net/rapid"
)

func TestNameTableMatchesMap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		table, expected := newNameTable(), map[string]int{}
		for index, name := range rapid.SliceOfN(rapid.StringOfN(rapid.RuneFrom([]rune("abc")), 0, 4, -1), 200, 400).Draw(t, "names") {
			expectedIndex, isExpected := expected[name]
			if actual, found := table.getIndex(name); actual != expectedIndex || found != isExpected {
				t.Fatalf("getIndex(%q) = %d, %t; expected %d, %t", name, actual, found, expectedIndex, isExpected)
			}
			table.setIndex(name, index)
			expected[name] = index
		}
	})
}
