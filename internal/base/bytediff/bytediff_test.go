package bytediff

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestApplyReversesCompute(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		parts := rapid.SliceOfN(rapid.SliceOfN(rapid.Byte(), 3, 100), 1, 8).Draw(t, "parts")
		joins := rapid.Map(rapid.SliceOfN(rapid.SampledFrom(parts), 0, 60), func(drawn [][]byte) []byte { return bytes.Join(drawn, nil) })
		base, expected := joins.Draw(t, "base"), joins.Draw(t, "result")
		actual, err := Apply(base, Compute(base, expected), len(expected))
		if err != nil || !bytes.Equal(actual, expected) {
			t.Fatalf("Apply() = %x, %v; expected %x", actual, err, expected)
		}
	})
}

// buildSample replaces, inserts and deletes bytes.
func buildSample() (base, result []byte) {
	base = make([]byte, 10_000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(base)
	return base, slices.Concat(base[:1000], []byte("x"), base[1001:3000], []byte("inserted"), base[3000:5000], base[6000:])
}

func TestSmallEditsGiveASmallDifference(t *testing.T) {
	if actual := len(Compute(buildSample())); actual > 3*indexStride {
		t.Errorf("three edits take %d bytes, expected at most %d", actual, 3*indexStride)
	}
}

func TestApplyRefusesDamageAnotherBaseAndALargeResult(t *testing.T) {
	base, expected := buildSample()
	difference := Compute(base, expected)
	checkRefusal := func(name string, base, difference []byte, maxBytes int) {
		actual, err := Apply(base, difference, maxBytes)
		if err == nil && (!bytes.Equal(actual, expected) || len(actual) > maxBytes) {
			t.Errorf("%s: Apply() returned %d bytes, expected an error", name, len(actual))
		}
	}
	checkRefusal("another base", slices.Concat([]byte{^base[0]}, base[1:]), difference, len(base))
	checkRefusal("shorter base", base[:100], difference, len(base))
	checkRefusal("limit", base, difference, len(expected)-1)
	for bit := range 8 * len(difference) {
		damaged := bytes.Clone(difference)
		damaged[bit/8] ^= 1 << (bit % 8)
		checkRefusal(fmt.Sprint("flipped bit ", bit), base, damaged, len(base))
		checkRefusal(fmt.Sprint("length ", bit/8), base, difference[:bit/8], len(base))
	}
}

func FuzzApply(f *testing.F) {
	base, result := buildSample()
	f.Add(Compute(base, result))
	f.Fuzz(func(t *testing.T, difference []byte) {
		if actual, _ := Apply(base, difference, len(base)); len(actual) > len(base) {
			t.Errorf("Apply() returned %d bytes, expected at most %d", len(actual), len(base))
		}
	})
}
