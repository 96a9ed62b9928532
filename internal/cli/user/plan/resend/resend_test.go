package resend_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/cli/user/localstate"
	"causal.example/causal/internal/cli/user/plan/resend"
	"causal.example/causal/internal/git/oid"
)

const branchRef, tagRef = "refs/heads/team", "refs/tags/v1"

var root, first, second, third, sibling, unfetched, none = oid.ID{1}, oid.ID{2}, oid.ID{3}, oid.ID{4}, oid.ID{5}, oid.ID{6}, oid.Zero

// parentMap is a history without merges.
type parentMap map[oid.ID]oid.ID

var history = parentMap{root: none, first: root, second: first, third: second, sibling: first}

func (p parentMap) listAncestors(commit oid.ID) (ancestors []oid.ID) {
	for _, exists := p[commit]; exists; _, exists = p[commit] {
		ancestors, commit = append(ancestors, commit), p[commit]
	}
	return ancestors
}

func (p parentMap) FindMergeBase(left, right oid.ID) oid.ID {
	for _, ancestor := range p.listAncestors(left) {
		if slices.Contains(p.listAncestors(right), ancestor) {
			return ancestor
		}
	}
	return none
}

func buildFastForward(oldTip, newTip oid.ID) localstate.RefUpdate {
	return localstate.RefUpdate{Ref: branchRef, OldTip: oldTip, HasOldTip: true, NewTip: newTip}
}

func buildReplacement(ref string, oldTip, newTip oid.ID) localstate.RefUpdate {
	return localstate.RefUpdate{Ref: ref, OldTip: oldTip, HasOldTip: true, NewTip: newTip, RemovedTip: oldTip}
}

func TestPushIsUndoneIfItFollowsTheLastKeptWriteOrItsRefWasRewound(t *testing.T) {
	epochs := api.EpochList{Current: 40, Ended: []api.EndedEpoch{
		{Epoch: 1, LastSequence: 100}, {Epoch: 20, LastSequence: 150, RewoundRefs: []string{tagRef}}, {Epoch: 30, LastSequence: 170},
	}}
	for name, test := range map[string]struct {
		ref             string
		epoch, sequence uint64
		expected        resend.Comparison
	}{
		"last kept write":              {branchRef, 1, 100, resend.Comparison{AfterSequence: 100}},
		"first lost write":             {branchRef, 1, 101, resend.Comparison{IsUndone: true, AfterSequence: 100}},
		"kept write of a later epoch":  {branchRef, 20, 120, resend.Comparison{AfterSequence: 120}},
		"epoch of an abandoned state":  {branchRef, 10, 101, resend.Comparison{IsUndone: true, AfterSequence: 100}},
		"current epoch":                {tagRef, 40, 500, resend.Comparison{AfterSequence: 500}},
		"rewound by a later recovery":  {tagRef, 1, 50, resend.Comparison{IsUndone: true, AfterSequence: 50}},
		"rewound at its epoch's end":   {tagRef, 20, 120, resend.Comparison{IsUndone: true, AfterSequence: 120}},
		"written after the rewind":     {tagRef, 30, 160, resend.Comparison{AfterSequence: 160}},
		"no number":                    {branchRef, 0, 0, resend.Comparison{}},
		"no number, and a rewound ref": {tagRef, 0, 0, resend.Comparison{IsUndone: true}},
	} {
		update := localstate.RefUpdate{Ref: test.ref, Acknowledgement: api.Acknowledgement{Epoch: test.epoch, Sequence: test.sequence}}
		require.Equal(t, test.expected, resend.Compare(epochs, update), name)
	}
}

func TestFastForwardIsRepeatedOnlyOnItsOldTip(t *testing.T) {
	withoutOldTip := localstate.RefUpdate{Ref: branchRef, NewTip: second}
	for name, test := range map[string]struct {
		update            localstate.RefUpdate
		serverTip         oid.ID
		hasOnlyOwnCommits bool
		expected          resend.Action
	}{
		"old tip":                         {buildFastForward(first, second), first, false, resend.ActionRepeat},
		"creation":                        {buildFastForward(none, second), none, false, resend.ActionRepeat},
		"same tip":                        {buildFastForward(first, second), second, true, resend.ActionNone},
		"later tip":                       {buildFastForward(first, second), third, true, resend.ActionNone},
		"earlier push is lost too":        {buildFastForward(first, second), root, true, resend.ActionKeepLocal},
		"branch has moved":                {buildFastForward(first, second), sibling, true, resend.ActionKeepLocal},
		"branch is absent":                {buildFastForward(first, second), none, true, resend.ActionKeepLocal},
		"name exists again":               {buildFastForward(none, second), root, true, resend.ActionKeepLocal},
		"server's merge was not fetched":  {buildFastForward(first, unfetched), first, true, resend.ActionKeepLocal},
		"no old tip, own commits":         {withoutOldTip, root, true, resend.ActionRepeat},
		"no old tip, absent branch":       {withoutOldTip, none, true, resend.ActionRepeat},
		"no old tip, other users' commit": {withoutOldTip, root, false, resend.ActionKeepLocal},
		"no old tip, amend has landed":    {withoutOldTip, sibling, true, resend.ActionKeepLocal},
	} {
		require.Equal(t, test.expected, resend.Decide(test.update, test.serverTip, test.hasOnlyOwnCommits, history), name)
	}
}

func TestUpdateIsSupersededByALaterOneThatUndoesIt(t *testing.T) {
	push, removal := buildFastForward(first, second), buildReplacement(branchRef, second, first)
	for name, test := range map[string]struct {
		update, later localstate.RefUpdate
		expected      bool
	}{
		"push, then a push":                   {push, buildFastForward(second, third), false},
		"push, then its removal":              {push, removal, true},
		"push, then a later push's removal":   {push, buildReplacement(branchRef, third, second), false},
		"push, then another commit's removal": {push, buildReplacement(branchRef, sibling, first), false},
		"push, then an unknown tip's removal": {push, buildReplacement(branchRef, unfetched, none), true},
		"push, then a deletion":               {push, buildReplacement(branchRef, second, none), true},
		"push, then another ref's deletion":   {push, buildReplacement(tagRef, second, none), false},
		"removal, then the commit again":      {removal, buildFastForward(first, third), true},
		"removal, then another commit":        {removal, buildFastForward(first, sibling), false},
		"new tag, then its deletion":          {buildReplacement(tagRef, none, first), buildReplacement(tagRef, first, none), true},
		"moved tag, then a move back":         {buildReplacement(tagRef, first, second), buildReplacement(tagRef, second, first), true},
		"moved tag, then a move to its child": {buildReplacement(tagRef, first, second), buildReplacement(tagRef, second, third), false},
	} {
		require.Equal(t, test.expected, resend.IsSuperseded(test.update, []localstate.RefUpdate{test.later}, history), name)
	}
}

func TestManualStepRemovesOnlyWhatTheLostUpdatesHadRemoved(t *testing.T) {
	amend, deletion := buildReplacement(branchRef, second, sibling), buildReplacement(branchRef, second, none)
	newTag, movedTag := buildReplacement(tagRef, none, second), buildReplacement(tagRef, first, second)
	for name, test := range map[string]struct {
		updates   []localstate.RefUpdate
		serverTip oid.ID
		expected  resend.ManualStep
	}{
		"forced push is in effect":         {[]localstate.RefUpdate{amend}, sibling, resend.StepNone},
		"rewind has later commits":         {[]localstate.RefUpdate{buildReplacement(branchRef, second, first)}, sibling, resend.StepNone},
		"removed commit is back":           {[]localstate.RefUpdate{amend}, second, resend.StepReplace},
		"removed commit is lost too":       {[]localstate.RefUpdate{amend}, root, resend.StepPush},
		"removed commit has a child":       {[]localstate.RefUpdate{amend}, third, resend.StepReview},
		"part of the removed ones is back": {[]localstate.RefUpdate{buildReplacement(branchRef, third, first)}, second, resend.StepReplace},
		"two forced pushes":                {[]localstate.RefUpdate{amend, buildReplacement(branchRef, sibling, root)}, second, resend.StepReplace},
		"deleted branch is absent":         {[]localstate.RefUpdate{deletion}, none, resend.StepNone},
		"deleted branch is back":           {[]localstate.RefUpdate{deletion}, first, resend.StepReplace},
		"deleted branch has newer work":    {[]localstate.RefUpdate{deletion}, third, resend.StepReview},
		"tag is absent":                    {[]localstate.RefUpdate{newTag}, none, resend.StepPush},
		"tag has another value":            {[]localstate.RefUpdate{newTag}, first, resend.StepReview},
		"tag has its old value":            {[]localstate.RefUpdate{movedTag}, first, resend.StepReplace},
	} {
		require.Equal(t, test.expected, resend.FindManualStep(test.updates, test.serverTip, history), name)
	}
}
