package history_test

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"causal.example/causal/internal/testing/faults/history"
)

func TestReadReturnsOperationsInTheOrderOfTheirEnds(t *testing.T) {
	path := filepath.Join(t.TempDir(), "history.jsonl")
	recorder, err := history.Create(path, history.Header{InitialContent: "v0"})
	if err != nil {
		t.Fatal(err)
	}
	early := &history.Operation{Interval: history.Interval{Start: 2, End: 3}, Kind: history.KindLock, Files: []history.File{{Path: "a.bin"}}}
	late := &history.Operation{Interval: history.Interval{Start: 1, End: 4}, Kind: history.KindList, IsStale: true}
	recorder.Add(history.Entry{Operation: late})
	recorder.Add(history.Entry{Operation: early})
	if err := recorder.Close(); err != nil {
		t.Fatal(err)
	}
	record, err := history.Read(path)
	if err != nil || record.InitialContent != "v0" || !reflect.DeepEqual(record.Operations, []*history.Operation{early, late}) {
		t.Fatalf("Read returned %+v, %v", record, err)
	}
}

func TestReadRefusesOtherFiles(t *testing.T) {
	for content, expected := range map[string]string{
		`{"probe":{}}`:                              "header",
		`{"header":{"version":1}}`:                  "format version 1",
		`{"header":{"version":2}}` + "\n{\"probe\"": "line 2",
	} {
		path := filepath.Join(t.TempDir(), "history.jsonl")
		if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := history.Read(path); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Read of %q returned %v; expected an error with %q", content, err, expected)
		}
	}
}
