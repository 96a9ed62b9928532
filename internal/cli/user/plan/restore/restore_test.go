package restore

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/cli/user/gitrepo/trees"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
)

// newFile returns an absent file for content 0.
func newFile(path string, content byte) trees.File {
	if content == 0 {
		return trees.File{Path: path}
	}
	return trees.File{Path: path, Mode: object.ModeFile, ID: oid.ID{content}}
}

// newLink returns a delete for content 0. Links with the same revision number are of one commit.
func newLink(revision int, content byte, move *api.Move) api.Link {
	link := api.Link{Revision: fmt.Sprint("r", revision), Author: "alice", Move: move}
	if content != 0 {
		link.Content = oid.ID{content}.String()
	}
	return link
}

func TestFollowMovesFollowsOnlyALiveMoveWithOneDestination(t *testing.T) {
	const first, second, third = "a.umap", "b.umap", "c.umap"
	moveTo := func(paths ...string) *api.Move { return &api.Move{To: paths} }
	arrival := &api.Move{From: []string{first}}
	type chains map[string][]api.Link
	for name, test := range map[string]struct {
		origin            Origin
		chains            chains
		expectedPaths     []string
		isIntact          bool
		expectedEditCount int
	}{
		"no later link": {Origin{File: newFile(first, 1)}, nil, []string{first}, true, 0},
		"two edits":     {Origin{File: newFile(first, 1)}, chains{first: {newLink(1, 2, nil), newLink(2, 3, nil)}}, []string{first}, true, 2},
		"edit before the origin": {
			Origin{File: newFile(first, 2), Index: 1}, chains{first: {newLink(1, 2, nil), newLink(2, 3, nil)}}, []string{first}, true, 1,
		},
		"move": {
			Origin{File: newFile(first, 1)}, chains{first: {newLink(1, 0, moveTo(second))}, second: {newLink(1, 1, arrival)}}, []string{first, second}, true, 0,
		},
		"move that leaves a redirector, then an edit": {
			Origin{File: newFile(first, 1)}, chains{first: {newLink(1, 9, moveTo(second))}, second: {newLink(1, 1, arrival), newLink(2, 2, nil)}},
			[]string{first, second}, true, 1,
		},
		"two moves": {
			Origin{File: newFile(first, 1)},
			chains{first: {newLink(1, 0, moveTo(second))}, second: {newLink(1, 1, arrival), newLink(2, 0, moveTo(third))}, third: {newLink(2, 1, arrival)}},
			[]string{first, second, third}, true, 0,
		},
		"move with two destinations": {Origin{File: newFile(first, 1)}, chains{first: {newLink(1, 0, moveTo(second, third))}}, []string{first}, false, 1},
		"move of the same content after a delete": {
			Origin{File: newFile(first, 1)}, chains{first: {newLink(1, 0, nil), newLink(2, 1, nil), newLink(3, 0, moveTo(second))}}, []string{first}, false, 3,
		},
		"move of other content after a delete": {
			Origin{File: newFile(first, 1)}, chains{first: {newLink(1, 0, nil), newLink(2, 2, nil), newLink(3, 0, moveTo(second))}}, []string{first}, false, 3,
		},
		"new asset at the source of an earlier move": {
			Origin{File: newFile(first, 0), Index: 1}, chains{first: {newLink(1, 0, moveTo(second))}}, []string{first}, false, 0,
		},
		"unknown base": {Origin{File: newFile(first, 1), IsBaseUnknown: true}, chains{first: {newLink(1, 0, moveTo(second))}}, []string{first}, false, 1},
		"edit beside a backup copy": {
			Origin{File: newFile("a.psd", 1)}, chains{"a.psd": {newLink(1, 2, moveTo("a.old.psd"))}}, []string{"a.psd"}, true, 1,
		},
	} {
		route, err := FollowMoves(test.origin, func(path string) ([]api.Link, error) {
			links := append([]api.Link{{IsBase: true}}, test.chains[path]...)
			for index := range links {
				links[index].Index, links[index].Path = index, path
			}
			return links, nil
		})
		require.NoError(t, err, name)
		require.Equal(t, test.expectedPaths, route.Paths, name)
		require.Equal(t, test.isIntact, route.IsIntact, name)
		require.Len(t, route.Edits, test.expectedEditCount, name)
	}
}

func TestChooseDestinationKeepsAnUnrecordedMove(t *testing.T) {
	asset := Asset{Write: Write{Version: newFile("own", 1)}, Route: Route{Paths: []string{"old", "current"}}}
	require.Equal(t, "current", asset.ChooseDestination("", false))
	require.Equal(t, "own", asset.ChooseDestination("", true))
	require.Equal(t, "given", asset.ChooseDestination("given", false))
	asset.Origin.Sources = []string{"old"}
	require.Equal(t, "own", asset.ChooseDestination("", false))
	require.Equal(t, "given", asset.ChooseDestination("given", false))
}

func TestHeadIsReplacedUnlessTheVersionDescendsFromIt(t *testing.T) {
	origin, later := Origin{IsAncestor: map[oid.ID]bool{{1}: true, {2}: true}}, []api.Link{newLink(1, 3, nil), newLink(2, 4, nil)}
	for name, test := range map[string]struct {
		head            api.Link
		later, expected []api.Link
	}{
		"same content":            {newLink(3, 1, nil), later, nil},
		"ancestor of the version": {newLink(3, 2, nil), nil, nil},
		"delete":                  {newLink(3, 0, nil), nil, nil},
		"unrelated content":       {later[1], nil, later[1:]},
		"later edits":             {later[1], later, later},
	} {
		require.Equal(t, test.expected, Write{Version: newFile("a", 1), Replaced: test.later}.ListReplacedLinks(test.head, origin), name)
	}
}

func TestLosesLocalChangeProtectsTheIndexAndTheDisk(t *testing.T) {
	const committed, restored, edited = 1, 2, 3
	for name, test := range map[string]struct {
		staged, working     byte
		isChanged, expected bool
	}{
		"unchanged":           {committed, committed, false, false},
		"already restored":    {committed, restored, true, false},
		"edit on disk":        {committed, edited, true, true},
		"edit only in index":  {edited, committed, true, true},
		"uncommitted delete":  {committed, 0, true, true},
		"outside of the cone": {committed, 0, false, false},
	} {
		local := snapshot.LocalVersions{Committed: newFile("a", committed), Staged: newFile("a", test.staged), Working: newFile("a", test.working)}
		require.Equal(t, test.expected, LosesLocalChange(local, oid.ID{restored}, test.isChanged), name)
	}
}

func TestRefusalsOfferEachChoiceAsARemedy(t *testing.T) {
	options, edit := Options{Revision: "r0", Paths: []string{"b"}}, newLink(1, 0, nil)
	plain := Asset{Write: Write{Version: newFile("b", 1), Path: "b"}}
	replacing, orphan := plain, plain
	replacing.Replaced = []api.Link{edit}
	orphan.Origin, orphan.Route = Origin{File: newFile("a", 1), Sources: []string{"a"}}, Route{Edits: []api.Link{edit}}
	require.True(t, orphan.IsMovedFromDeletedAsset())
	require.False(t, plain.IsMovedFromDeletedAsset())
	require.NoError(t, RefuseReplacedVersions(Plan{plain}, options))
	refuseCopy := func(asset Asset, moveSource string, otherPaths ...string) error {
		return RefuseSecondCopy(Plan{asset}, asset, otherPaths, moveSource, options, func(path string) string { return path })
	}
	for _, test := range []struct {
		err               error
		expectedFact      string
		expectedArguments []string
	}{
		{RefuseReplacedVersions(Plan{replacing}, options), "lacks 1 later edit by alice", []string{"b --overwrite"}},
		{refuseCopy(plain, "", "c", "d"), "the same asset as c and d", []string{"b --to c", "b --to d", "b --to b --keep-both"}},
		{refuseCopy(replacing, "a", "a"), "the same asset as a", []string{"b --to a", "b --to b --keep-both --overwrite", "a b"}},
		{refuseCopy(orphan, ""), "moved from a, which has been deleted", []string{"b --to b --keep-both"}},
	} {
		refusal := advice.ToRefusal(test.err)
		require.Contains(t, refusal.Message, test.expectedFact)
		require.Len(t, refusal.Remedies, len(test.expectedArguments), refusal.Message)
		for index, remedy := range refusal.Remedies {
			require.Equal(t, "git causal restore r0 "+test.expectedArguments[index], advice.Script(remedy.Commands).String())
		}
	}
}
