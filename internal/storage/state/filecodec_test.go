package state

import (
	"encoding/hex"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/git/oid"
)

var sampleFile = File{
	Path: "Caf\xe9", LinkCount: 3, ReleasedLockID: "r",
	Lock: &Lock{ID: "i", Holder: "h", Branch: "b", Time: time.Unix(1_800_000_000, 0).UTC()},
	Head: Link{Path: "p", Link: chain.Link{
		Index: 2, Revision: oid.ID{1}, Content: oid.ID{2}, Author: "a", Branch: "c",
		Time: time.Unix(7, 0).UTC(), IsRepeated: true, IsVoid: true,
	}},
}

func TestFileEncodingIsStableAndComplete(t *testing.T) {
	const expected = "584b08436166e9060272020269026802620280c8ceb40d0428010000000000000000000000000000000000000028020000000000000000000000000000000000000002610263020e0202020270"
	encoded, err := recordEncoder.Marshal(sampleFile)
	if actual := hex.EncodeToString(encoded); err != nil || actual != expected {
		t.Fatalf("encoding = %s, %v; expected %s", actual, err, expected)
	}
	bound := File{Lock: &Lock{ID: "i", Holder: "h", WorkingCopy: api.WorkingCopy{ID: "w", Description: "host:/d"}}}
	restarted := File{Head: Link{Link: chain.Link{Index: 4, BaseIndex: 3, IsSymlink: true, OldTip: oid.ID{5}}}}
	for _, file := range []File{sampleFile, bound, restarted, {Path: "same", Head: Link{Path: "same"}}, {}} {
		var decoded File
		encoded, _ := file.MarshalBinary()
		if err := decoded.UnmarshalBinary(encoded); err != nil || !reflect.DeepEqual(decoded, file) {
			t.Errorf("decoded %+v, %v; expected %+v", decoded, err, file)
		}
		for length := range encoded {
			if decoded.UnmarshalBinary(encoded[:length]) == nil {
				t.Errorf("%d of %d bytes were decoded", length, len(encoded))
			}
		}
	}
}

func TestFileEncodingKeepsAMove(t *testing.T) {
	file := sampleFile
	file.HasMoves = true
	file.Head.Move = chain.MoveMembership{
		Next: chain.LinkID{Key: "g", Index: 7}, MoveRole: chain.MoveRole{OldAsset: 1, NewAsset: 2, IsRedirector: true},
	}
	var decoded File
	encoded, _ := file.MarshalBinary()
	if err := decoded.UnmarshalBinary(encoded); err != nil || !reflect.DeepEqual(decoded, file) {
		t.Errorf("decoded %+v, %v; expected %+v", decoded, err, file)
	}
}

func BenchmarkDecodeFile(b *testing.B) {
	encoded, _ := recordEncoder.Marshal(sampleFile)
	key := getTestFile("f").Record().raw
	b.ReportAllocs()
	for b.Loop() {
		if _, err := decodeIndexed(key, item{encoded: encoded}); err != nil {
			b.Fatal(err)
		}
	}
}

func TestFileEncodingWithoutReflectionEqualsCBOR(t *testing.T) {
	for _, pathLength := range slices.Concat(listIntegers(0, 300), listIntegers(65_500, 65_540)) {
		file, decoded := File{Path: strings.Repeat("p", pathLength)}, File{}
		encoded := file.appendEncoded(nil)
		require.Equal(t, must(recordEncoder.Marshal(file)), encoded)
		require.NoError(t, decoded.decode(encoded))
		require.Equal(t, file, decoded)
	}
}

func listIntegers(start, end int) (integers []int) {
	for integer := start; integer < end; integer++ {
		integers = append(integers, integer)
	}
	return integers
}
