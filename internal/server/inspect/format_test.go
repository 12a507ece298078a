package inspect

import "testing"

func TestLargeNumbersHaveNoExponent(t *testing.T) {
	const expected = "11,932,103.029 of 12,000,000 W, 0.001 W, 2.5 times, 1,200 machines"
	if actual := formatText("%v of %v W, %v W, %.1f times, %d machines", 11932103.029, 12e6, 0.001, 2.52, 1200); actual != expected {
		t.Errorf("formatText = %q, expected %q", actual, expected)
	}
}
