package chain_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/chain"
)

func TestRefusedLockOfAMovedFileReadsTheMoveOnce(t *testing.T) {
	const fileCount = 300
	var oldFiles, move, locks strings.Builder
	for index := range fileCount {
		fmt.Fprintf(&oldFiles, " old/%[1]d=c%[1]d", index)
		fmt.Fprintf(&move, " old/%[1]d=- new/n%[1]d=c%[1]d", index)
		fmt.Fprintf(&locks, "lock alice A old/%d\n", index)
	}
	driver := runScript(t, fmt.Sprintf("start%s\nfork A\n%scommit A%s\npush alice --unlock A", &oldFiles, &locks, &move))
	history := &changeCounter{History: driver.history}
	driver.rules.History, driver.rules.Revisions = history, chain.NewRevisionCache()
	for index := range 3 {
		history.readCount = 0
		outcome := driver.Lock("bob", "main", fmt.Sprint("old/", index), "")
		require.Contains(t, outcome.Message, fmt.Sprint("was moved to new/n", index))
		require.Equal(t, index == 0, history.readCount > fileCount, "lock %d made %d reads", index, history.readCount)
	}
}
