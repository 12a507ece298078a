// Package shop holds only the tests that take the example shop of README.md through a power cut.
package shop
