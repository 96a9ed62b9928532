package model_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// parseSnapshot reads files of the form "PATH=EDIT,EDIT", which all belong to the asset a.bin.
func parseSnapshot(text string) snapshot {
	files := snapshot{}
	for field := range strings.FieldsSeq(text) {
		path, edits, _ := strings.Cut(field, "=")
		files[path] = version{asset: "a.bin", edits: set{}}
		for edit := range strings.SplitSeq(edits, ",") {
			files[path].edits[edit] = true
		}
	}
	return files
}

// findBrokenRule returns the rule that a branch breaks by moving through tips, or "".
func findBrokenRule(recordChoice func(*oracle), tips ...string) (rule string) {
	w := &world{
		steps: []step{{}}, transcript: []transcriptEntry{{}}, observer: &observer{commits: map[string]*commit{}},
	}
	defer func() {
		if recover() != nil {
			rule = w.violations[0].rule
		}
	}()
	checker := newOracle(w)
	recordChoice(checker)
	previous := ""
	for index, tip := range tips {
		id := strings.Repeat("c", index+1)
		w.observer.commits[id] = &commit{id: id, parents: strings.Fields(previous), files: parseSnapshot(tip)}
		checker.checkTip(trunkBranch, previous, id)
		previous = id
	}
	return ""
}

func TestOracleExcusesOnlyWhatAUserChose(t *testing.T) {
	chooseNothing := func(*oracle) {}
	deleteV1 := func(o *oracle) { o.recordDeletion(parseSnapshot("f=0,1")["f"]) }
	revertV1 := func(o *oracle) { o.recordChange(parseSnapshot("f=0,1"), parseSnapshot("f=0"), nil) }
	for _, test := range []struct {
		name         string
		recordChoice func(*oracle)
		tips         []string
		expectedRule string
	}{
		{"edits and a move", chooseNothing, []string{"f=0", "f=0,1", "g=0,1,2"}, ""},
		{"a stale edit", chooseNothing, []string{"f=0,1", "f=0,2"}, ruleEditLost},
		{"half of a move", chooseNothing, []string{"f=0", ""}, ruleVanished},
		{"two moves", chooseNothing, []string{"f=0", "g=0", "g=0 h=0"}, ruleForked},
		{"a delete", deleteV1, []string{"f=0,1", ""}, ""},
		{"a delete of an older version", deleteV1, []string{"f=0,1,2", ""}, ruleVanished},
		{"a stale move beside a delete", deleteV1, []string{"f=0,1", "g=0,2"}, ruleEditLost},
		{"a stale move after a delete", deleteV1, []string{"f=0,1", "", "g=0,2"}, ruleUndoLost},
		{"a revert", revertV1, []string{"f=0,1", "f=0"}, ""},
		{"a revert that drops a later edit", revertV1, []string{"f=0,1,2", "f=0"}, ruleEditLost},
		{"a merge that drops a revert", revertV1, []string{"f=0,1", "f=0", "f=0,1"}, ruleUndoLost},
	} {
		require.Equal(t, test.expectedRule, findBrokenRule(test.recordChoice, test.tips...), test.name)
	}
}
