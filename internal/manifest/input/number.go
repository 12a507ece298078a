package input

import (
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"

	"lumen.example/lumen.git/internal/base/region"
)

const (
	// MaxCount limits integer fields, so that each fits in an int32.
	MaxCount = math.MaxInt32
	// MaxWatts limits one power value. Up to it, a float64 holds every milliwatt exactly.
	MaxWatts = 1_000_000_000_000 * region.Watt
	// MaxDuration limits one duration, so that a deadline that adds several cannot overflow.
	MaxDuration = 87_600 * time.Hour
)

// The texts are built once because a table can have millions of invalid cells.
var (
	expectedWatts    = fmt.Sprintf("watts from 0 to %s with at most three decimals, without a unit or thousands separators", MaxWatts)
	expectedDuration = fmt.Sprintf("a duration with a unit, such as 90s or 2m30s, from 0s to %s", FormatDuration(MaxDuration))
	expectedSeconds  = fmt.Sprintf(`seconds from 0 to %d without a unit or thousands separators, or "never"`, MaxDuration/time.Second)
)

// ParseInteger returns an integer in [minimum, maximum]. It accepts 8.0, which data frame libraries
// write in a column with empty cells.
func (v Value) ParseInteger(minimum, maximum, fallback int) int {
	if v.ParseText() == "" {
		return fallback
	}
	number, isExact, ok := v.parseNumber(0)
	// In a spreadsheet's integer column, 8.000 and 8,000 probably mean 8000.
	isGrouped := v.source.delimiter != 0 && hasThousandsSeparator(v.text)
	if !ok || !isExact || isGrouped || number < int64(minimum) || number > int64(maximum) {
		v.Reportf("invalid %s %.80q; expected an integer from %d to %d, in digits only", v.field, v.text, minimum, maximum)
		return fallback
	}
	return int(number)
}

// ParseWatts reads power from the token text, so 1.005 is exactly 1,005 milliwatts.
func (v Value) ParseWatts(fallback region.Milliwatts) region.Milliwatts {
	if v.ParseText() == "" || v.reportAmbiguous() {
		return fallback
	}
	number, isExact, ok := v.parseNumber(3)
	if !ok || !isExact || number > int64(MaxWatts) {
		v.ReportInvalid(expectedWatts)
		return fallback
	}
	return region.Milliwatts(number)
}

// ParseSeconds reads a decimal number of seconds, truncated to nanoseconds. The caller handles the
// keyword "never" first.
func (v Value) ParseSeconds(fallback time.Duration) time.Duration {
	if v.ParseText() == "" || v.reportAmbiguous() {
		return fallback
	}
	number, _, ok := v.parseNumber(9)
	if !ok || number > int64(MaxDuration) {
		v.ReportInvalid(expectedSeconds)
		return fallback
	}
	return time.Duration(number)
}

// ParseDecimal returns a number in [minimum, maximum], truncated to six decimals.
func (v Value) ParseDecimal(minimum, maximum, fallback float64) float64 {
	const decimalCount, scale = 6, 1e6
	if v.ParseText() == "" || v.reportAmbiguous() {
		return fallback
	}
	magnitude := v
	magnitude.text = strings.TrimPrefix(v.text, "-")
	number, _, ok := magnitude.parseNumber(decimalCount)
	if magnitude.text != v.text {
		number = -number
	}
	if value := float64(number) / scale; ok && value >= minimum && value <= maximum {
		return value
	}
	v.ReportInvalid(fmt.Sprintf("a number from %g to %.0f, without a unit or thousands separators", minimum, maximum))
	return fallback
}

// ParseDuration reads a non-negative Go duration string.
func (v Value) ParseDuration(fallback time.Duration) time.Duration {
	if v.ParseText() == "" {
		return fallback
	}
	duration, err := time.ParseDuration(v.text)
	if err != nil || duration < 0 || duration > MaxDuration {
		v.ReportInvalid(expectedDuration)
		return fallback
	}
	return duration
}

// IsPercentage reports whether the value ends in a percent sign.
func (v Value) IsPercentage() bool { return strings.HasSuffix(v.text, "%") }

// ParsePercentageOf returns the value's percentage of total, rounded up. It uses integers: in
// floating point, 7% of 100 rounds up to 8.
func (v Value) ParsePercentageOf(total int) int {
	const decimalCount, hundredPercent = 9, 100_000_000_000
	share, _, ok := parseFixedPoint(strings.TrimSpace(strings.TrimSuffix(v.text, "%")), decimalCount)
	if !ok || share > hundredPercent {
		v.ReportInvalid("a percentage from 0% to 100%")
		return 0
	}
	return int((share*int64(total) + hundredPercent - 1) / hundredPercent)
}

// hasThousandsSeparator reports whether text has the form 1,234 or 1.234.
func hasThousandsSeparator(text string) bool {
	index := len(text) - 4
	return index >= 1 && index <= 3 && text[0] != '0' && (text[index] == ',' || text[index] == '.') &&
		len(strings.TrimRight(text, "0123456789")) == index+1
}

// reportAmbiguous rejects a number such as 1,234 if its separator is not
// the decimal mark that the file implies. Spreadsheets delimit with semicolons where that is a comma.
func (v Value) reportAmbiguous() bool {
	decimalMark, groupMark := ".", ","
	if v.source.delimiter == ';' {
		decimalMark, groupMark = ",", "."
	}
	if !hasThousandsSeparator(v.text) || !strings.Contains(v.text, groupMark) {
		v.checkMixedDecimalMarks(decimalMark, groupMark)
		return false
	}
	v.Reportf("ambiguous %s %q; write %q or %q",
		v.field, v.text, strings.Replace(v.text, groupMark, "", 1), strings.Replace(v.text, groupMark, decimalMark, 1))
	return true
}

// checkMixedDecimalMarks rejects each cell such as 1.234 of a table in which another, such as 950,5, has otherMark as its decimal mark.
func (v Value) checkMixedDecimalMarks(impliedMark, otherMark string) {
	file := v.source
	switch {
	case file.delimiter == 0:
	case hasThousandsSeparator(v.text) && len(file.groupedCandidates) < MaxErrorsPerFile:
		file.groupedCandidates = append(file.groupedCandidates, v)
	case file.otherMarkLine == 0 && strings.Contains(v.text, otherMark):
		if _, _, isNumber := v.parseNumber(0); isNumber {
			file.otherMarkLine = v.line
		}
	}
	if file.otherMarkLine == 0 {
		return
	}
	for _, cell := range file.groupedCandidates {
		cell.Reportf("ambiguous %s %q, since line %d has the decimal mark %q; write %q or %q",
			cell.field, cell.text, file.otherMarkLine, otherMark, strings.Replace(cell.text, impliedMark, "", 1), cell.text+"0")
	}
	file.groupedCandidates = nil
}

var floatPattern = regexp.MustCompile(`^[-+]?[0-9_.]+([eE][-+]?[0-9]{1,2})?$`)

// parseNumber extends parseFixedPoint to a cell's decimal comma, and to the signs, underscores and
// exponents that serializers write (1.2e+07).
func (v Value) parseNumber(decimalCount int) (number int64, isExact, ok bool) {
	text := v.text
	if v.source.delimiter != 0 {
		text = strings.Replace(text, ",", ".", 1)
	}
	number, isExact, ok = parseFixedPoint(text, decimalCount)
	if ok && isExact {
		return number, true, true
	}
	if !floatPattern.MatchString(text) {
		return number, false, ok
	}
	float, err := strconv.ParseFloat(text, 64)
	if err != nil || float < 0 {
		return 0, false, false
	}
	// Arithmetic in floating point leaves an error in the last digits, as in 110.10000000000001.
	const maxRelativeError, maxAbsoluteError = 1e-13, 1e-4
	scaled := float * math.Pow10(decimalCount)
	if rounded := math.Round(scaled); scaled != rounded && math.Abs(scaled-rounded) < min(scaled*maxRelativeError, maxAbsoluteError) {
		return int64(rounded), true, true
	}
	// The shortest representation restores up to 15 significant digits exactly.
	return parseFixedPoint(strconv.FormatFloat(math.Abs(float), 'f', -1, 64), decimalCount)
}

// parseFixedPoint returns DIGITS[.DIGITS] times 10^decimalCount. isExact is false if that drops a
// nonzero digit, and ok is false for any other syntax and on overflow.
func parseFixedPoint(text string, decimalCount int) (number int64, isExact, ok bool) {
	const overflowThreshold = math.MaxInt64 / 10
	isExact, inFraction := true, false
	for _, character := range []byte(text) {
		switch {
		case character == '.' && !inFraction:
			inFraction = true
		case character < '0' || character > '9' || number >= overflowThreshold:
			return 0, false, false
		case inFraction && decimalCount == 0:
			isExact = isExact && character == '0'
		default:
			number = number*10 + int64(character-'0')
			if inFraction {
				decimalCount--
			}
		}
	}
	for range decimalCount {
		if number >= overflowThreshold {
			return 0, false, false
		}
		number *= 10
	}
	return number, isExact, text != "" && text != "."
}
