package delta

import (
	"bytes"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/go-git/go-git/v5/plumbing/format/packfile"
)

const testSizeLimit = 1 << 20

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
		if result, err := Apply(base, testSizeLimit, deltas...); err != nil || !bytes.Equal(result, current) {
			t.Fatalf("seed %d: Apply returned %d bytes, error %v; expected %d bytes", seed, len(result), err, len(current))
		}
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
		if _, err := Apply([]byte("base"), testSizeLimit, []byte(delta)); err == nil || !strings.Contains(err.Error(), expected) {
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
		result, err := Apply(base, testSizeLimit, delta)
		if err != nil {
			return
		}
		if expected, err := packfile.PatchDelta(base, delta); err == nil && !bytes.Equal(result, expected) {
			t.Fatalf("Apply returned %q; go-git returned %q", result, expected)
		}
		if again, err := Apply(base, testSizeLimit, EncodeSplice(base, result, 2*testSizeLimit)); err != nil || !bytes.Equal(again, result) {
			t.Fatalf("the splice gives %q, error %v; expected %q", again, err, result)
		}
	})
}
