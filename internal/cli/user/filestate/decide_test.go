package filestate

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/cli/user/changeset"
	"causal.example/causal/internal/cli/user/localstate"
	"causal.example/causal/internal/cli/user/lockset"
	"causal.example/causal/internal/git/filekey"
)

// buildFile parses facts, which are the words of a row of TestDecideReport.
func buildFile(t *testing.T, facts string) (file CheckedFile, holder lockset.Holder) {
	file.LocalFile = changeset.LocalFile{Path: "a.umap", Change: changeset.ChangeNone}
	file.status.Head = &api.Link{Revision: "head"}
	setters := map[string]func(){
		"mergeable":     func() { file.status.IsMergeable = true },
		"uncommitted":   func() { file.Change = changeset.ChangeUncommitted },
		"unpushed":      func() { file.Change = changeset.ChangeUnpushed },
		"edited":        func() { file.isEdited = true },
		"new":           func() { file.isNew = true },
		"lacks-head":    func() { file.lacksHead, file.status.IsBaseBehind = true, true },
		"base-behind":   func() { file.status.IsBaseBehind = true },
		"branch-behind": func() { file.status.IsBranchBehind = true },
		"group-behind":  func() { file.status.IsGroupBehind = true },
		"discards":      func() { file.refusal = &api.Refusal{Code: api.CodeDiscardsEdit, MissingLink: file.status.Head} },
		"held-here":     func() { holder = lockset.HolderThisWorkingCopy },
		"held-there":    func() { holder = lockset.HolderOtherWorkingCopy },
		"held-by-bob":   func() { holder = lockset.HolderOtherUser },
	}
	for fact := range strings.FieldsSeq(facts) {
		require.Contains(t, setters, fact)
		setters[fact]()
	}
	return file, holder
}

func TestDecideReport(t *testing.T) {
	// The result is the state, whether the file is safe to edit and to push, and the next command.
	for facts, expected := range map[string]string{
		"":                                        "unlocked false true: git causal lock a.umap",
		"uncommitted edited":                      "unlocked false false: git causal lock a.umap",
		"branch-behind":                           "unlocked false true: git causal lock --sync a.umap",
		"group-behind":                            "unlocked false true: git causal lock --sync a.umap",
		"mergeable uncommitted edited":            "mergeable true true: ",
		"uncommitted edited new":                  "new true true: ",
		"uncommitted edited new held-by-bob":      "held false false: git causal lock --wait a.umap",
		"held-here":                               "locked true true: ",
		"held-here unpushed edited":               "locked true true: ",
		"held-here lacks-head":                    "behind false true: git causal lock --sync a.umap",
		"held-there":                              "elsewhere false true: git causal lock --move a.umap",
		"held-there lacks-head":                   "elsewhere false true: git causal lock --move --sync a.umap",
		"held-by-bob lacks-head":                  "held false true: git causal lock --wait a.umap",
		"lacks-head":                              "behind false true: git causal lock --sync a.umap",
		"lacks-head uncommitted":                  "behind false false: git causal lock --sync a.umap",
		"lacks-head uncommitted edited":           "conflict false false: git causal rescue a.umap",
		"lacks-head unpushed edited held-here":    "conflict false false: git causal rescue a.umap",
		"base-behind unpushed":                    "carried false true: git causal lock --sync a.umap",
		"base-behind unpushed edited held-here":   "locked true true: ",
		"unpushed edited discards held-here":      "conflict false false: git causal merge",
		"base-behind unpushed edited held-by-bob": "held false false: git causal lock --wait a.umap",
	} {
		file, holder := buildFile(t, facts)
		report := decideReport(file, holder)
		require.Equal(t, expected, fmt.Sprintf("%s %t %t: %s", report.State, report.IsSafeToEdit, report.IsSafeToPush, report.NextCommand), facts)
		require.Equal(t, file.lacksHead && file.isEdited, report.NeedsRescue, facts)
		require.Equal(t, file.lacksHead || file.refusal != nil, report.MissingLink != nil, facts)
	}
}

func TestMergeLocksPrefersTheNewerOfLedgerAndView(t *testing.T) {
	grantedAt := time.Date(2026, 1, 1, 12, 0, 0, 0, time.UTC)
	before, after := grantedAt.Add(-time.Minute), grantedAt.Add(time.Minute)
	for name, row := range map[string]struct {
		record         api.Record
		viewUpdatedAt  time.Time
		expectedLockID string
	}{
		"no record":                       {api.Record{}, after, "own"},
		"its own grant":                   {api.Record{LockID: "own", Owner: "alice", State: api.StateHeld}, after, "own"},
		"its own release":                 {api.Record{LockID: "own", Owner: "alice", State: api.StateReleased}, before, ""},
		"an older lock":                   {api.Record{LockID: "other", Owner: "bob", State: api.StateHeld, LockedAt: before}, before, "own"},
		"an older release":                {api.Record{LockID: "other", Owner: "bob", State: api.StateReleased, LockedAt: before}, before, "own"},
		"a later lock":                    {api.Record{LockID: "other", Owner: "bob", State: api.StateHeld, LockedAt: after}, before, "other"},
		"a later release":                 {api.Record{LockID: "other", Owner: "bob", State: api.StateReleased, LockedAt: after}, before, ""},
		"a newer view with an older time": {api.Record{LockID: "other", Owner: "bob", State: api.StateHeld, LockedAt: before}, after, "other"},
		"the user's other working copy":   {api.Record{LockID: "other", Owner: "alice", State: api.StateHeld, LockedAt: after}, after, ""},
	} {
		ledger := localstate.Ledger{LastGrantAt: grantedAt, Held: map[string]api.Lock{
			"own":     {ID: "own", Path: "A.umap", Scope: "default", LockedAt: grantedAt},
			"release": {ID: "release", Path: "B.umap", Scope: "release"},
		}}
		view := localstate.View{Checkpoint: localstate.Checkpoint{UpdatedAt: row.viewUpdatedAt}, Records: map[filekey.Key]api.Record{"a.umap": row.record}}
		locks := mergeLocks("default", "alice", ledger, view)
		require.Equal(t, row.expectedLockID, locks["a.umap"].ID, name)
		require.NotContains(t, locks, filekey.Key("b.umap"), name)
	}
}
