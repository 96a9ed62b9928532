package chain_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/scenario"
	"causal.example/causal/internal/git/oid"
)

func TestSyncCommitNeedsAChoiceForThePushersOwnLink(t *testing.T) {
	const start = "start\nfork A B\nedit alice A f v1 v2\n"
	for _, test := range []struct{ name, before, syncedContent, after string }{
		{"unedited", "", "v2", "commit B code.txt=t1\nbranch main B\npush alice main => unchosen_edit f @A\npush alice --land main"},
		{"accepted before", "", "v2", "push alice B\nmerge main B\npush alice main => unchosen_edit f @A"},
		{"revert", "edit alice A f v0", "v0", "branch main B\npush alice main => unchosen_edit f @A"},
		{"edited", "", "v2", "lock alice A f\ncommit B f=v3\nbranch main B\npush alice main"},
		{"merged with its revision", "", "v2", "merge main B A\npush alice main"},
		{"squashed with a later link", "", "v1", "commit B f=v2\nbranch main B\npush alice main"},
	} {
		t.Run(test.name, func(t *testing.T) {
			driver := runScript(t, start+test.before)
			header := chain.Commit{IsSync: true, CarriedRevisions: []oid.ID{driver.localTips["A"]}}
			driver.addCommit("B", header, []scenario.Change{{Path: "f", Content: test.syncedContent}})
			scenario.Run(t, driver, test.after)
		})
	}
}

func TestLandingCheckOfAMergeReadsNothingPerFile(t *testing.T) {
	countAddedReads := func(fileCount int) int {
		driver := runScript(t, "start\nfork A")
		changes := make([]scenario.Change, fileCount)
		for index := range changes {
			changes[index] = scenario.Change{Path: fmt.Sprint("new", index), Content: fmt.Sprint("content", index)}
		}
		driver.Commit("A", changes, "")
		scenario.Run(t, driver, "push alice A\ncommit main code.txt=t1\nmerge main A")
		push := driver.buildPush("bob", []string{"main"}, nil)
		_, checkedCount, err := driver.evaluateCounting(push, true)
		require.NoError(t, err)
		push.Land = true
		_, uncheckedCount, err := driver.evaluateCounting(push, true)
		require.NoError(t, err)
		return checkedCount - uncheckedCount
	}
	t.Log("added reads:", countAddedReads(10))
	require.Equal(t, countAddedReads(10), countAddedReads(1000))
}
