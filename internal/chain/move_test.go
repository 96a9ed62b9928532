package chain_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/plans"
	"causal.example/causal/internal/chain/scenario"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
)

func TestPlannedCarryHasWhatTheFileNeedsAndNoMore(t *testing.T) {
	const move = "lock alice A f; commit A f=- g=v0; push alice --unlock A;"
	const deleteBetweenHeads = move + "lock alice A f; lock alice A g; lock alice A h; commit A f=v2; commit A f=- h=v2;" +
		"commit A g=-; commit A h=v3; push alice A"
	for _, test := range []struct{ name, script, paths, expected string }{
		{"current file", "", "f", ""},
		{"edit without its commit's other edits", "lock alice A f; lock alice A e; commit A f=v1 e=e1; push alice A",
			"f", "f=v1 requested"},
		{"destination of a delete", move, "f", "f= requested, g=v0 destination"},
		{"source of a destination", move, "g", "g=v0 requested, f= source"},
		{"source across two moves", move + "lock alice A g; commit A g=- h=v0; push alice A",
			"h", "h=v0 requested, f= source"},
		{"destination without its later edits", move + "edit alice A g v1", "f", "f= requested, g=v0 destination"},
		{"recreated source without its deleted destination", move + "lock alice A f; lock alice A g; commit A g=-; commit A f=v2;" +
			"push alice A", "f", "f=v2 requested"},
		{"recreated source with the last of two destinations", move + "lock alice A f; lock alice A g; commit A g=- h=v0;" +
			"commit A f=v2; push alice A", "f", "f=v2 requested, h=v0 destination"},
		{"destination that only the first file's revision deletes", deleteBetweenHeads, "h f", "h=v3 requested, f= requested"},
		{"destination that only the second file's revision deletes", deleteBetweenHeads, "f h", "f= requested, h=v3 requested"},
		{"file of a recreated sidecar", "commit A t.png=t0 t.png.meta=m0; commit A t.png=- t.png.meta=-;" +
			"commit A t.png=t1 t.png.meta=m0; push alice A", "t.png.meta", "t.png.meta=m0 requested, t.png=t1 sidecar"},
	} {
		t.Run(test.name, func(t *testing.T) {
			driver := runScript(t, strings.ReplaceAll("start e=e0; fork A;"+test.script, ";", "\n"))
			var keys []filekey.Key
			for path := range strings.FieldsSeq(test.paths) {
				keys = append(keys, filekey.FromPath(path))
			}
			plan, err := plans.PlanCarry(driver.rules, chain.DefaultScope, driver.resolve("main"), keys)
			require.NoError(t, err)
			var actual []string
			for _, file := range plan.Files {
				content := strings.Trim(driver.history.blobs[file.Link.Content].Content, scenario.Absent)
				actual = append(actual, fmt.Sprintf("%s=%s %s", file.Path, content, file.Reason))
			}
			require.Equal(t, test.expected, strings.Join(actual, ", "))
		})
	}
}

// downgradeLinks removes the fields that state format 1 lacks.
func (l *memoryLedger) downgradeLinks() {
	for file, links := range l.links {
		for index := range links {
			links[index].IsSymlink, links[index].OldTip = false, oid.Zero
		}
		record := l.records[file]
		record.Head = links[record.Head.Index]
		l.records[file] = record
	}
}

func TestMoveThatAFastForwardStoredInFormat1IsProtected(t *testing.T) {
	driver := runScript(t, `
		start
		fork B
		release R
		lock alice R f
		commit R f=- g=v0
		commit R notes.txt=t0
		push alice R
		lock bob main f
		lock bob main g
		branch main R
		push bob --unlock main`)
	driver.ledger.downgradeLinks()
	scenario.Run(t, driver, `
		commit B f=-
		push carol B => behind "moved to g"`)
}

func TestSymbolicLinkStoredInFormat1KeepsItsKind(t *testing.T) {
	driver := runScript(t, `
		start s.txt=t0 .gitattributes="s.txt lockable"
		lock alice main s.txt
		commit main s.txt@=target
		push alice --unlock main`)
	driver.ledger.downgradeLinks()
	scenario.Run(t, driver, `
		lockable main s.txt
		commit main s.txt=target
		push bob main => no_lock`)
}

// countingLedger counts the reads of records.
type countingLedger struct {
	*memoryLedger
	readCount int
}

func (l *countingLedger) GetRecord(file chain.FileID) (chain.Record, bool, error) {
	l.readCount++
	return l.memoryLedger.GetRecord(file)
}

// With equal contents every delete has every new file as a destination, so a check per delete would be quadratic.
func TestCostOfAMoveIsLinearInItsSize(t *testing.T) {
	const fileCount, maxReadsPerFile = 400, 40
	for _, test := range []struct {
		name, oldFormat, newFormat string
		// sourceCount is the number of sources in one move.
		sourceCount int
	}{
		{"distinct contents", " old/%[1]d=c%[1]d", " new/n%[1]d=c%[1]d", 1},
		{"equal contents", " old/%d=c", " new/n%d=c", fileCount},
		{"equal contents and the same names", " old/n%d=c", " new/n%d=c", 1},
	} {
		t.Run(test.name, func(t *testing.T) {
			var oldFiles, move, locks strings.Builder
			var oldPath string
			for index := range fileCount {
				oldFile := fmt.Sprintf(test.oldFormat, index)
				oldPath, _, _ = strings.Cut(oldFile, "=")
				oldFiles.WriteString(oldFile)
				fmt.Fprintf(&move, "%s=-%s", oldPath, fmt.Sprintf(test.newFormat, index))
				fmt.Fprintf(&locks, "lock alice A%s\n", oldPath)
			}
			const script = "start%s\nfork A B\n%scommit A%s\npush alice --unlock A"
			driver := runScript(t, fmt.Sprintf(script, &oldFiles, &locks, &move))
			ledger := &countingLedger{memoryLedger: driver.ledger}
			driver.rules.Ledger = ledger
			requireLinear := func(operation string) {
				require.Less(t, ledger.readCount, fileCount*maxReadsPerFile, "record reads of the %s", operation)
				ledger.readCount = 0
			}
			scenario.Run(t, driver, "squash B A\npush bob B")
			requireLinear("squash")
			plan, err := plans.PlanCarry(driver.rules, chain.DefaultScope, driver.resolve("main"), []filekey.Key{"new/n0"})
			require.NoError(t, err)
			require.Len(t, plan.Files, 2*test.sourceCount)
			requireLinear("plan")
			scenario.Run(t, driver, "retract alice A"+oldPath)
			requireLinear("retract")
		})
	}
}
