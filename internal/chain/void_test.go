package chain_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/chain/scenario"
)

// Each source is absent in both parents, so the merge changes only the destination g.
func TestMergeOfVoidVersionsKeepsEachMovedAsset(t *testing.T) {
	const (
		moveOnA     = "commit A a=v0; commit A a=- g=v0; push alice A;"
		moveOnB     = "commit B b=h0; commit B b=- g=h0; push bob B; retract bob B g;"
		createOnB   = "commit B g=g0; push bob B; retract bob B g;"
		retractMove = "retract alice A a;"
		sharedMove  = moveOnA + "squash B A; push bob B;"
		retractEdit = "retract alice A g;"
	)
	for _, test := range []struct{ name, script, resolution, expectedOutcome string }{
		{"later move to the destination", moveOnA + retractMove + moveOnB, "g=h0", "=> behind"},
		{"earlier move to the destination", moveOnB + moveOnA + retractMove, "g=h0", "=> behind"},
		{"create at the destination", moveOnA + retractMove + createOnB, "g=g0", "=> behind"},
		{"create at an edited destination", moveOnA + "edit alice A g v1;" + retractEdit + retractMove + createOnB,
			"g=g0", "=> behind"},
		{"delete and create after the move", sharedMove + "edit alice B g - g0;" + retractEdit + retractEdit + retractMove,
			"g=g0", "=> behind"},
		{"both moves undone", moveOnA + retractMove + moveOnB, "a=v0 b=h0 g=-", ""},
		{"move kept over a create", moveOnA + retractMove + createOnB, "g=v0", ""},
		{"edit after the move", sharedMove + "edit alice B g v1;" + retractEdit + retractMove, "g=v1", ""},
		{"move without its edit", sharedMove + "edit alice B g v1;" + retractEdit + retractMove, "g=v0", ""},
		{"two creates", "commit A g=g1; push alice A; retract alice A g;" + createOnB, "g=g0", ""},
	} {
		t.Run(test.name, func(t *testing.T) {
			script := fmt.Sprintf("start; fork A B; %s merge B A %s; push bob B %s",
				test.script, test.resolution, test.expectedOutcome)
			runScript(t, strings.ReplaceAll(script, ";", "\n"))
		})
	}
}

// Each file is at a void delete, and its floor is a delete in one move of which the branch has no anchor.
func TestTrailerAnchorsEachFileThatLeavesAVoidLink(t *testing.T) {
	const fileCount, maxReadsPerFile = 100, 40
	for _, test := range []struct {
		name string
		// recreateFormat and removalFormat are the two retracted changes of one file, and undoFormat its part of the carry.
		recreateFormat, removalFormat, undoFormat string
	}{
		{"separate deletes", " old/%[1]d=r%[1]d", " old/%[1]d=-", ""},
		{"deletes of one move", " old/%[1]d=r", " old/%[1]d=- moved/m%[1]d=r", " moved/m%[1]d=-"},
	} {
		t.Run(test.name, func(t *testing.T) {
			formatFiles := func(format string) string {
				var text strings.Builder
				for index := 0; index < fileCount && format != ""; index++ {
					fmt.Fprintf(&text, format, index)
				}
				return text.String()
			}
			driver := runScript(t, strings.Join([]string{
				"start", "fork A B", "commit A" + formatFiles(" old/%d=c"),
				"commit A g=c" + formatFiles(" old/%d=-"), "commit A" + formatFiles(test.recreateFormat),
				"push alice A", "squash B A", "push alice B", formatFiles("lock alice B old/%d\n"),
				"commit B" + formatFiles(test.removalFormat), "push alice --unlock B",
				formatFiles("retract alice B old/%d A\n"),
				"commit B --carry=A~1" + formatFiles(test.undoFormat),
			}, "\n"))
			ledger := &countingLedger{memoryLedger: driver.ledger}
			driver.rules.Ledger = ledger
			scenario.Run(t, driver, "push bob B")
			require.Less(t, ledger.readCount, fileCount*maxReadsPerFile, "record reads of the push")
			scenario.Run(t, driver, formatFiles("lockable B old/%d\n"))
		})
	}
}
