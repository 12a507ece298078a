package input_test

import (
	"strings"
	"testing"

	"lumen.example/lumen.git/internal/manifest/input"
	"lumen.example/lumen.git/internal/manifest/input/inputtest"
	"lumen.example/lumen.git/internal/testsupport"
)

func TestNestedValuesCountTowardTheDocumentLimit(t *testing.T) {
	testsupport.SkipIfShort(t)
	for _, item := range []string{"[[[[[[[[]]]]]]]],", "- - - - - - - - x\n"} {
		_, errors := readValue(t, "document.yaml", strings.Repeat(item, input.MaxDocumentValues/8+1))
		inputtest.CheckErrors(t, errors.Err(), "exceeds the limit of 32000000 values")
	}
}

func TestEndlessBinaryFileIsRefusedAtItsBeginning(t *testing.T) {
	var errors input.ErrorList
	input.ReadText("/dev/zero", &errors)
	inputtest.CheckErrors(t, errors.Err(), "file contains NUL bytes")
}

func TestRowLimitAppliesToEachRow(t *testing.T) {
	longRow := "a,1" + strings.Repeat(",", 1<<20-4) + "\n"
	rows, err := readTable(t, "name,idle_watts\n"+longRow+longRow+strings.Repeat(",", 2<<20))
	inputtest.CheckErrors(t, err, ":4: row exceeds the limit of 1 MiB")
	inputtest.CheckEqual(t, 2, len(rows))
}
