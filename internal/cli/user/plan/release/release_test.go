package release_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/cli/user/lockset"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/cli/user/plan/release"
	"causal.example/causal/internal/cli/user/sliceutil"
	"causal.example/causal/internal/git/filekey"
)

const (
	harbor = "Maps/Harbor.umap"
	// docks is locked in another working copy.
	docks = "Maps/Docks.umap"
	// tree is locked by a stock client, which names no working copy.
	tree = "Art/Tree.png"
)

// buildInput parses arguments, in which a directory ends with "/".
func buildInput(arguments string) (release.Request, release.Snapshot) {
	var request release.Request
	snapshot := release.Snapshot{Scope: "default", WorkingCopy: api.WorkingCopy{ID: "desktop"}, Held: map[filekey.Key]api.Lock{}}
	for argument := range strings.FieldsSeq(arguments) {
		switch directory, isDirectory := strings.CutSuffix(argument, "/"); {
		case argument == "--force":
			request.IsForced = true
		case argument == "offline":
			snapshot.IsOffline = true
		case isDirectory:
			request.Selectors = append(request.Selectors, pathspec.Selector{Path: directory, Kind: pathspec.KindDirectory})
		default:
			request.Selectors = append(request.Selectors, pathspec.Selector{Path: argument, Kind: pathspec.KindAbsent})
		}
	}
	for path, workingCopy := range map[string]string{harbor: "desktop", docks: "laptop", tree: ""} {
		snapshot.Held[filekey.FromPath(path)] = api.Lock{ID: path, Path: path, WorkingCopy: api.WorkingCopy{ID: workingCopy}}
	}
	matcher := pathspec.NewFilter(request.Selectors)
	snapshot.IsSelected = func(lockPath string) bool { return matcher.Match(lockPath) || matcher.IsNamed(lockPath+".meta") }
	return request, snapshot
}

func TestDecide(t *testing.T) {
	for arguments, expected := range map[string]struct {
		released, kept, unheld []string
		refusal                string
	}{
		harbor:                   {released: []string{harbor}},
		"maps/HARBOR.umap":       {released: []string{harbor}},
		tree + ".meta":           {released: []string{tree}},
		"":                       {released: []string{tree, harbor}, kept: []string{docks}},
		"--force":                {released: []string{tree, harbor}, kept: []string{docks}},
		"Maps/":                  {released: []string{harbor}, kept: []string{docks}},
		"--force Maps/":          {released: []string{docks, harbor}},
		"--force " + docks:       {released: []string{docks}},
		harbor + " " + docks:     {refusal: docks},
		docks + ".meta":          {refusal: docks},
		"Art":                    {released: []string{tree}},
		"Audio/":                 {},
		"Other.umap " + harbor:   {released: []string{harbor}, unheld: []string{"Other.umap"}},
		"offline " + harbor:      {released: []string{harbor}},
		"offline Other.umap Art": {refusal: "knows of no lock of yours on Other.umap"},
	} {
		t.Run(arguments, func(t *testing.T) {
			plan, err := release.Decide(buildInput(arguments))
			if expected.refusal == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, expected.refusal)
			}
			require.ElementsMatch(t, expected.released, sliceutil.MapSlice(plan.Released, lockset.GetLockPath))
			require.ElementsMatch(t, expected.kept, sliceutil.MapSlice(plan.Kept, lockset.GetLockPath))
			require.Equal(t, expected.unheld, plan.UnheldPaths)
			require.Equal(t, len(expected.kept) > 0, plan.DescribeKept() != nil)
		})
	}
}

func TestBuildCancelRequest(t *testing.T) {
	for arguments, expected := range map[string]struct {
		paths    []string
		isNeeded bool
	}{
		harbor:                 {},
		tree + ".meta":         {},
		"":                     {isNeeded: true},
		"Other.umap Maps/":     {isNeeded: true},
		"Other.umap " + harbor: {[]string{"Other.umap"}, true},
		"Rock.png.meta":        {[]string{"Rock.png.meta", "Rock.png"}, true},
	} {
		cancel, isNeeded := release.BuildCancelRequest(buildInput(arguments))
		require.Equal(t, api.CancelRequest{Scope: "default", Paths: expected.paths}, cancel, arguments)
		require.Equal(t, expected.isNeeded, isNeeded, arguments)
	}
}

func TestOnlyForceReleasesAnotherUsersLock(t *testing.T) {
	locks := []api.Lock{{ID: "7", Path: harbor, Owner: api.Owner{Name: "bob"}}}
	_, err := release.DecideUnheld(release.Request{}, harbor, locks)
	require.Equal(t, api.CodeHeld, api.GetCode(err))
	require.ErrorContains(t, err, "locked by bob")
	lockID, err := release.DecideUnheld(release.Request{IsForced: true}, harbor, locks)
	require.NoError(t, err)
	require.Equal(t, "7", lockID)
	lockID, err = release.DecideUnheld(release.Request{IsForced: true}, harbor, nil)
	require.NoError(t, err)
	require.Empty(t, lockID)
}
