package model_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRestoreDestinationPermitsOnlyANewDuplicateAtItsPath(t *testing.T) {
	for options, expectedDuplicates := range map[string][]string{
		"--to f --overwrite": nil, "--to g": {"f", "g"}, "--overwrite": {"f", "g"},
	} {
		files, checker := parseSnapshot("f=0,1 g=0"), newOracle(&world{steps: []step{{id: 1}}})
		checker.recordChosenDestination(transition{
			actor:    &workingCopy{state: localState{files: files}},
			oldState: localState{files: parseSnapshot("g=0")},
			advice:   advice{command: "git causal restore main g " + options},
		})
		require.Equal(t, expectedDuplicates, checker.copies.findDuplicates(files, "a.bin"), options)
	}
}
