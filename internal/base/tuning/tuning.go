// Package tuning reads the switches of an experiment from the environment.
package tuning

import (
	"os"
	"strconv"
)

// GetValue returns the number in the variable name, or fallback.
func GetValue(name string, fallback float64) float64 {
	value, err := strconv.ParseFloat(os.Getenv(name), 64)
	if err != nil {
		return fallback
	}
	return value
}
