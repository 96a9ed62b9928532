package catchup

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/cli/user/carry"
	"causal.example/causal/internal/cli/user/changeset"
	"causal.example/causal/internal/cli/user/commandline"
	"causal.example/causal/internal/cli/user/localcarry"
	"causal.example/causal/internal/git/filekey"
)

const harbor, docks, revision = "harbor.umap", "docks.umap", "3f9c2e17a0b84d5c6e7f8091a2b3c4d5e6f70812"

func newEdit(path string) api.Link {
	return api.Link{Index: 1, Path: path, Revision: revision, Content: revision, Author: "alice", Branch: "props"}
}

func listBehind(heads ...api.Link) (behind []*api.Refusal) {
	for _, head := range heads {
		behind = append(behind, &api.Refusal{Code: api.CodeBehind, Path: head.Path, MissingLink: &head})
	}
	return behind
}

func newPlan(files ...api.CarriedFile) Plan { return Plan{CarryReply: api.CarryReply{Files: files}} }

func TestConfirm(t *testing.T) {
	edit, deletion, move := newEdit(harbor), newEdit(harbor), newEdit(harbor)
	deletion.Content, move.Content, move.MovedTo, move.MovedToCount = "", "", []string{docks}, 1
	requested := func(link api.Link) api.CarriedFile { return api.CarriedFile{Link: link, Reason: api.CarryRequested} }
	replacing, abandoned := requested(edit), requested(edit)
	replacing.ReplacesUnknown, abandoned.IsBranchDeleted = true, true
	replacingWithoutBranch := replacing
	replacing.HasBranch = true
	duplicating, undecided, large := newPlan(requested(edit)), newPlan(requested(edit)), newPlan()
	duplicating.Conflicts, undecided.UndecidedFiles = [][]string{{harbor, docks}}, []RelatedFile{{docks, requested(edit)}}
	for number := range localcarry.MaxUnconfirmedFiles + 2 {
		large.Files = append(large.Files, requested(newEdit(fmt.Sprint(number, harbor))))
	}
	take := commandline.LockOptions{Take: true}
	for name, test := range map[string]struct {
		plan                      Plan
		head                      api.Link
		options                   commandline.LockOptions
		facts                     LinkFacts
		isCarried, namesDirectory bool
		// expected is a part of the refusal, or "" if there is none.
		expected string
	}{
		"pull of an edit":                   {head: edit},
		"carry of an edit":                  {plan: newPlan(requested(edit)), head: edit},
		"carry of a delete":                 {plan: newPlan(requested(deletion)), head: deletion, expected: "lock --take"},
		"confirmed delete":                  {plan: newPlan(requested(deletion)), head: deletion, options: take},
		"delete that is already carried":    {plan: newPlan(requested(deletion)), head: deletion, isCarried: true},
		"delete under a restore":            {plan: newPlan(requested(deletion)), head: deletion, options: commandline.LockOptions{IsForRestore: true}},
		"pull of a named file's move":       {head: move, expected: docks},
		"pull of a move in a directory":     {head: move, namesDirectory: true},
		"pull of a delete that HEAD has":    {head: deletion, facts: LinkFacts{IsInHead: true, HeadHasLinkContent: true}},
		"retracted edit on top of a delete": {head: deletion, facts: LinkFacts{IsInHead: true}, expected: "lock --take"},
		"deleted branch":                    {plan: newPlan(abandoned), head: edit, expected: "its branch props is gone"},
		"many files":                        {plan: large, head: edit, expected: "would change"},
		"edit from before locks":            {plan: newPlan(replacing), head: edit, expected: "git causal merge props"},
		"the same on a deleted branch":      {plan: newPlan(replacingWithoutBranch), head: edit, expected: "git causal merge " + edit.Revision},
		"that edit, after a pushed merge":   {plan: newPlan(replacing), head: edit, facts: LinkFacts{IsInParent: true, IsInHead: true}, expected: "git causal restore"},
		"unpushed merge has replaced it":    {plan: newPlan(replacing), head: edit, facts: LinkFacts{IsInHead: true}},
		"unpushed merge has kept it":        {plan: newPlan(replacing), head: edit, facts: LinkFacts{IsInHead: true, HeadHasParentContent: true}, expected: "git causal restore"},
		"discarded edit from before locks":  {plan: newPlan(replacing), head: edit, options: take},
		"duplicate, which --take leaves":    {plan: duplicating, head: edit, options: take, expected: "--keep-both"},
		"confirmed duplicate":               {plan: duplicating, head: edit, options: commandline.LockOptions{Take: true, KeepBoth: true}},
		"related file, which --take leaves": {plan: undecided, head: edit, options: take, expected: "cannot tell which files"},
	} {
		t.Run(name, func(t *testing.T) {
			request := Request{Options: test.options, HasOnlyFiles: !test.namesDirectory, Behind: listBehind(test.head)}
			facts, carried := Facts{IsParentInHead: true, Links: map[Version]LinkFacts{}}, map[filekey.Key]carry.File{}
			for _, version := range test.plan.ListQuestionedVersions(request) {
				facts.Links[version] = test.facts
			}
			if test.isCarried {
				carried[harbor] = carry.File{Revision: revision}
			}
			if refusal := test.plan.Confirm(request, carried, facts); test.expected == "" {
				require.Nil(t, refusal)
			} else {
				require.ErrorContains(t, refusal, test.expected)
			}
		})
	}
}

func TestFollowHeads(t *testing.T) {
	move := api.Link{Index: 1, Path: harbor, MovedTo: []string{docks}, MovedToCount: 1}
	split := api.Link{Index: 1, Path: harbor, MovedTo: []string{docks, "other.umap"}, MovedToCount: 2}
	for name, test := range map[string]struct {
		head            api.Link
		isNamed         bool
		paths, expected []string
	}{
		"edit":                           {newEdit(harbor), false, []string{harbor}, []string{harbor}},
		"move":                           {move, true, []string{harbor}, []string{harbor, docks}},
		"move to a requested path":       {move, true, []string{harbor, "Docks.umap"}, []string{harbor, "Docks.umap"}},
		"move to two paths":              {split, true, []string{harbor}, []string{harbor}},
		"removed without a chain":        {api.Link{Path: harbor}, false, []string{harbor, docks}, []string{docks}},
		"named, removed without a chain": {api.Link{Path: harbor}, true, []string{harbor}, []string{harbor}},
	} {
		require.Equal(t, test.expected, FollowHeads(test.paths, listBehind(test.head), func(string) bool { return test.isNamed }), name)
	}
}

func TestCanReplacePull(t *testing.T) {
	empty, carrying := newPlan(), newPlan(api.CarriedFile{Link: newEdit(harbor)})
	for name, test := range map[string]struct {
		partial, onTip Plan
		changedOnTip   []string
		expected       bool
	}{
		"the carry takes the tip's edit":     {carrying, empty, []string{harbor}, true},
		"the tip changes an unplanned file":  {carrying, empty, []string{harbor, docks}, false},
		"only the working copy has the head": {empty, carrying, nil, false},
		"nothing to take":                    {empty, empty, nil, true},
	} {
		test.partial.TipPlan = &test.onTip
		isChanged := func(path string) bool { return slices.Contains(test.changedOnTip, path) }
		require.Equal(t, test.expected, test.partial.CanReplacePull(listBehind(newEdit(harbor), newEdit(docks)), isChanged), name)
	}
}

func TestListEditedPathsIncludesSidecarsAndOmitsUneditedCarries(t *testing.T) {
	local := localcarry.LocalCarries{History: &carry.History{Files: map[filekey.Key]carry.File{docks: {}}}, Changes: changeset.LocalFiles{}}
	for path, change := range map[string]changeset.Change{
		"Harbor.umap.meta": changeset.ChangeUncommitted, docks: changeset.ChangeUnpushed, "other.umap": changeset.ChangeUncommitted,
	} {
		local.Changes[filekey.FromPath(path)] = changeset.LocalFile{Path: path, Change: change}
	}
	require.Equal(t, []string{"Harbor.umap.meta"}, ListEditedPaths(local, listBehind(newEdit(harbor), newEdit(docks))))
}
