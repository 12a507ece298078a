package input

import (
	"fmt"

	"lumen.example/lumen.git/internal/base/region"
)

// ParseWattsArgument reads power from a command-line argument.
func ParseWattsArgument(text string) (region.Milliwatts, error) {
	number, isExact, ok := parseFixedPoint(text, 3)
	if !ok || !isExact || number > int64(MaxWatts) {
		return 0, fmt.Errorf("invalid power %.80q; expected %s", text, expectedWatts)
	}
	return region.Milliwatts(number), nil
}
