package delta

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/go-git/go-git/v5/plumbing/format/packfile"
)

const testSizeLimit = 1 << 20

func applyToBytes(base []byte, deltas ...[]byte) ([]byte, error) {
	result, err := NewRope(base).Apply(testSizeLimit, deltas...)
	return result.Bytes(), err
}

func TestChainMatchesDirectConstruction(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		base := make([]byte, 1+random.IntN(200_000))
		_, _ = rand.NewChaCha8([32]byte{byte(seed)}).Read(base) // It never fails.
		current := base
		var deltas [][]byte
		for range 1 + random.IntN(6) {
			var next, instructions []byte
			// Short copies make the rope switch to one buffer, and long ones keep it in pieces.
			maxLength := []int{8, 70_000}[random.IntN(2)]
			for range 1 + random.IntN(12) {
				offset := random.IntN(len(current))
				length := 1 + random.IntN(min(len(current)-offset, maxLength))
				literal := bytes.Repeat([]byte{byte(offset)}, random.IntN(2)*random.IntN(300))
				next = append(append(next, current[offset:offset+length]...), literal...)
				instructions = AppendInsert(AppendCopy(instructions, offset, length), literal)
			}
			deltas = append(deltas, append(AppendHeader(nil, len(current), len(next)), instructions...))
			current = next
		}
		if result, err := applyToBytes(base, deltas...); err != nil || !bytes.Equal(result, current) {
			t.Fatalf("seed %d: Apply returned %d bytes, error %v; expected %d bytes", seed, len(result), err, len(current))
		}
	}
}

// TestVersionsShareTheirBaseAndNeverChange derives each version from a random earlier one.
func TestVersionsShareTheirBaseAndNeverChange(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	base := make([]byte, 40_000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(base) // It never fails.
	versions, expected := []Rope{NewRope(base)}, [][]byte{base}
	sharingCount := 0
	for range 500 {
		parent := len(versions) - 1 - random.IntN(min(len(versions), 4))
		content := expected[parent]
		var deltas [][]byte
		for range 1 + random.IntN(4) {
			start := random.IntN(len(content) - 40)
			literal := bytes.Repeat([]byte{byte(start)}, random.IntN(40))
			edited := slices.Concat(content[:start], literal, content[start+random.IntN(40):])
			deltas, content = append(deltas, EncodeSplice(content, edited, testSizeLimit)), edited
		}
		version, err := versions[parent].Apply(testSizeLimit, deltas...)
		if err != nil || version.GetPatchSize() > version.Len()/maxPatchShare {
			t.Fatalf("Apply returned a patch of %d bytes, error %v", version.GetPatchSize(), err)
		}
		if version.GetPatchSize() > 0 {
			sharingCount++
		}
		if length := MeasureCommonRun(versions[parent], version, 0, 0); length != measureCommonPrefix(expected[parent], content) {
			t.Fatalf("MeasureCommonRun returned %d; expected %d", length, measureCommonPrefix(expected[parent], content))
		}
		versions, expected = append(versions, version), append(expected, content)
	}
	for index, version := range versions {
		if !bytes.Equal(version.Bytes(), expected[index]) {
			t.Fatalf("version %d has the wrong content", index)
		}
	}
	if sharingCount < 450 {
		t.Errorf("%d of 500 versions share a base; expected at least 450", sharingCount)
	}
}

var malformedDeltas = map[string]string{
	"":                         "header is truncated",
	"\x03\x01\x01x":            "expects a base of 3 bytes",
	"\x04\x80\x80\x80\x80\x04": "the limit is",
	"\x04\x01\x00":             "reserved opcode",
	"\x04\x02\x02x":            "truncated",
	"\x04\x02\x91\x01":         "truncated",
	"\x04\x02\x91\x03\x02":     "copies 2 bytes at offset 3",
	"\x04\x01\x02xy":           "produces more than",
	"\x04\x03\x02xy":           "produces 2 bytes but declares 3",
}

func TestApplyRefusesMalformedDeltas(t *testing.T) {
	for delta, expected := range malformedDeltas {
		if _, err := applyToBytes([]byte("base"), []byte(delta)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Apply(%q) returned %v; expected %q", delta, err, expected)
		}
	}
}

// FuzzApply compares Apply with go-git, which refuses some valid deltas, and checks that EncodeSplice inverts it.
func FuzzApply(f *testing.F) {
	for delta := range malformedDeltas {
		f.Add([]byte("base"), []byte(delta))
	}
	f.Add([]byte("a long base"), EncodeSplice([]byte("a long base"), []byte("a longer base"), testSizeLimit))
	f.Fuzz(func(t *testing.T, base, delta []byte) {
		result, err := applyToBytes(base, delta)
		if err != nil {
			return
		}
		if expected, err := packfile.PatchDelta(base, delta); err == nil && !bytes.Equal(result, expected) {
			t.Fatalf("Apply returned %q; go-git returned %q", result, expected)
		}
		if again, err := applyToBytes(base, EncodeSplice(base, result, 2*testSizeLimit)); err != nil || !bytes.Equal(again, result) {
			t.Fatalf("the splice gives %q, error %v; expected %q", again, err, result)
		}
	})
}
