// Package column converts between slices of typed values and the packed columns of wire formats.
package column

// Integer is the set of types that a column can hold.
type Integer interface {
	~uint8 | ~uint16 | ~uint32 | ~uint64 | ~int32 | ~int64
}

// Convert returns values with another integer type, or nil if there are none.
func Convert[To, From Integer](values []From) []To {
	return Map(values, func(value From) To { return To(value) })
}

// Map returns the result of convert for each row, or nil if there are none.
func Map[To, From any](rows []From, convert func(From) To) []To {
	if len(rows) == 0 {
		return nil
	}
	result := make([]To, len(rows))
	for i, row := range rows {
		result[i] = convert(row)
	}
	return result
}

// AreBelow reports whether every value is in the range from 0 to limit, exclusive.
func AreBelow[T Integer](values []T, limit int) bool {
	for _, value := range values {
		if uint64(value) >= uint64(limit) {
			return false
		}
	}
	return true
}

// HaveLength reports whether all lengths equal expected.
func HaveLength(expected int, lengths ...int) bool {
	for _, length := range lengths {
		if length != expected {
			return false
		}
	}
	return true
}
