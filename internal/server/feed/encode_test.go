package feed

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/storage/state"
)

// The record is filled by reflection, so that a new field fails the test until appendRecord has it.
func TestRecordsAreEncodedAsByTheStandardLibrary(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	texts := []string{"Maps/Harbor.umap", `"a\b"`, "<é&>", "line\nbreak\u2028", "\xff\x7f", "地図"}
	for range 500 {
		var record api.Record
		for _, field := range reflect.ValueOf(&record).Elem().Fields() {
			switch {
			case random.IntN(3) == 0:
			case field.Kind() == reflect.String:
				field.SetString(texts[random.IntN(len(texts))])
			case field.Kind() == reflect.Uint64:
				field.SetUint(random.Uint64())
			default:
				field.Set(reflect.ValueOf(time.Unix(random.Int64N(1<<32), random.Int64N(3)*1500).UTC()))
			}
		}
		expected, err := api.MarshalJSON(record)
		require.NoError(t, err)
		require.Equal(t, string(expected), string(appendRecord(nil, record)))
	}
}

// BenchmarkEncodeEvent encodes a tenth of a second of a studio's changes, half of them grants.
func BenchmarkEncodeEvent(b *testing.B) {
	event := &page{}
	for index, path := range makePaths("Content/Area001/Set02/Group03/SM_Prop_000", 2000) {
		file := &state.VersionedFile{FileID: state.FileID{Scope: api.DefaultScope}, Version: 1e6}
		file.Path, file.ReleasedLockID = path, fmt.Sprintf("1-%016x", rand.Uint64())
		if index%2 == 0 {
			file.Lock = &state.Lock{ID: file.ReleasedLockID, Holder: "user1234", Branch: "main", Time: time.Now()}
		}
		event.files = append(event.files, file)
	}
	b.ReportAllocs()
	for b.Loop() {
		_, _ = event.encodeEvent()
	}
}
