package chain_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/chain/scenario"
)

func TestSecondMergeOfARetractedFixIsAcceptedAfterALongHistory(t *testing.T) {
	t.Parallel()
	pushSecondMerge := func(commitCount int) scenario.Outcome {
		driver := runScript(t, "commit main f=v0")
		for index := range commitCount {
			driver.Commit("main", []scenario.Change{{Path: "code.txt", Content: fmt.Sprint(index)}}, "")
		}
		scenario.Run(t, driver, `
			push admin main
			fork A
			release R
			branch H R
			push bob --scope=R H
			edit bob H f r1
			retract bob H f
			commit A a.txt=t
			commit main b.txt=t
			lock alice A f
			merge A H
			push alice A
			unlock alice A f
			merge main H`)
		return driver.Push("bob", []string{"main"}, []string{"land"})
	}
	require.Zero(t, pushSecondMerge(10))
	require.Zero(t, pushSecondMerge(2_100))
}
