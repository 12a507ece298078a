package formattest

import (
	"fmt"
	"math"
	"reflect"
	"regexp"
	"testing"

	"google.golang.org/protobuf/proto"
)

// Byte mutations rarely give a valid structure with one bad number, so these seeds try each number in turn.
var boundaryNumbers = []int64{0, 2, 100, math.MaxInt32, math.MaxInt64, -1}

// listTextVariants returns text, and a copy for each of its numbers and each boundary.
func listTextVariants(text string) []string {
	variants := []string{text}
	for _, match := range regexp.MustCompile(`\d+`).FindAllStringIndex(text, -1) {
		for _, number := range boundaryNumbers {
			variants = append(variants, fmt.Sprint(text[:match[0]], number, text[match[1]:]))
		}
	}
	return variants
}

// visitVariants calls visit for each change of one exported field below value, and then undoes the change.
func visitVariants(value reflect.Value, visit func()) {
	tryValue := func(changed reflect.Value) {
		original := reflect.ValueOf(value.Interface())
		value.Set(changed)
		visit()
		value.Set(original)
	}
	switch kind := value.Kind(); {
	case !value.CanSet():
	case value.CanInt() || value.CanUint() || value.CanFloat():
		for _, number := range boundaryNumbers {
			tryValue(reflect.ValueOf(number).Convert(value.Type()))
		}
	case kind == reflect.Bool:
		tryValue(reflect.ValueOf(!value.Bool()))
	case kind == reflect.Struct:
		for index := range value.NumField() {
			visitVariants(value.Field(index), visit)
		}
	case kind == reflect.Pointer && value.IsNil():
		tryValue(reflect.New(value.Type().Elem()))
	case kind == reflect.Pointer:
		tryValue(reflect.Zero(value.Type()))
		visitVariants(value.Elem(), visit)
	case kind == reflect.Slice && value.Len() > 0:
		tryValue(value.Slice(1, value.Len()))
		tryValue(reflect.AppendSlice(value.Slice3(0, value.Len(), value.Len()), value))
		visitVariants(value.Index(0), visit)
		if value.Len() > 1 {
			visitVariants(value.Index(value.Len()-1), visit)
		}
	}
}

// addVariants calls addSeed with *seed as it is, and with each of its variants.
func addVariants(seed any, addSeed func()) {
	addSeed()
	visitVariants(reflect.ValueOf(seed).Elem(), addSeed)
}

func addMessageVariants(f *testing.F, message proto.Message, encoded []byte) {
	requireNoError(f, proto.Unmarshal(encoded, message))
	addVariants(message, func() { f.Add(marshalMessage(f, message)) })
}
