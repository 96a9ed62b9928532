package model_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRestoredVersionOfACopyForksOnlyAtANewPath(t *testing.T) {
	revision := strings.Repeat("c", 40)
	for oldFiles, expectedDuplicates := range map[string][]string{"f=0,1 g=0": nil, "g=0": {"f", "g"}} {
		source, files := parseSnapshot("g=0"), parseSnapshot("f=0 g=0")
		checker := newOracle(&world{observer: &observer{commits: map[string]*commit{revision: {files: source}}}})
		checker.copies.addCopy(source, "g", 1)
		checker.recordRestoredCopies(transition{
			actor:    &workingCopy{state: localState{files: files}},
			oldState: localState{files: parseSnapshot(oldFiles)},
			result:   result{output: "Restored f from g of revision " + revision},
		})
		require.Equal(t, expectedDuplicates, checker.copies.findDuplicates(files, "a.bin"), oldFiles)
	}
}
