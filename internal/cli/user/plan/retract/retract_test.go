package retract

import (
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/cli/user/refusal"
)

func TestSelectPathsRefusesAnUnclearSelection(t *testing.T) {
	file, directory := []pathspec.Selector{{Path: "a", Kind: pathspec.KindFile}}, []pathspec.Selector{{Kind: pathspec.KindDirectory}}
	for name, test := range map[string]struct {
		selectors            []pathspec.Selector
		options              Options
		expectedPaths        []string
		isOneFile, isRefused bool
	}{
		"file":                      {file, Options{}, []string{"a"}, true, false},
		"file at a revision":        {file, Options{Revision: "abcd"}, []string{"a"}, true, false},
		"file of a user":            {file, Options{User: "alice"}, []string{"a"}, false, false},
		"root":                      {directory, Options{}, []string{"."}, false, false},
		"branch":                    {nil, Options{Branch: "props"}, nil, false, false},
		"nothing":                   {isRefused: true},
		"pattern":                   {selectors: []pathspec.Selector{{Path: "*.umap", Kind: pathspec.KindGlob}}, isRefused: true},
		"directory at a revision":   {selectors: directory, options: Options{Revision: "abcd"}, isRefused: true},
		"revision of a user's file": {selectors: file, options: Options{Revision: "abcd", User: "alice"}, isRefused: true},
	} {
		paths, isOneFile, err := SelectPaths(test.selectors, test.options)
		if test.isRefused {
			require.Equal(t, refusal.CodeUsage, api.GetCode(err), name)
			continue
		}
		require.NoError(t, err, name)
		require.Equal(t, test.expectedPaths, paths, name)
		require.Equal(t, test.isOneFile, isOneFile, name)
	}
}

func TestPlanFileVoidsNoFurtherLinkAfterAnUnknownOutcome(t *testing.T) {
	chain := api.Chain{Links: []api.Link{{Revision: "aa1"}, {Revision: "ab2"}, {Revision: "cc3", Void: true}}}
	for name, test := range map[string]struct {
		options                         Options
		attemptedHead, expectedRevision string
		isDone, isRefused               bool
	}{
		"head":                      {},
		"abbreviated revision":      {options: Options{Revision: "AA"}, expectedRevision: "aa1"},
		"ambiguous revision":        {options: Options{Revision: "a"}, expectedRevision: "aa1", isRefused: true},
		"void revision":             {options: Options{Revision: "cc"}, isRefused: true},
		"attempt that failed":       {attemptedHead: "ab2"},
		"attempt that took effect":  {attemptedHead: "cc3", isDone: true},
		"same revision after it":    {options: Options{Revision: "cc"}, attemptedHead: "cc3", isDone: true},
		"earlier revision after it": {options: Options{Revision: "aa"}, attemptedHead: "cc3", expectedRevision: "aa1"},
		"dry run after it":          {options: Options{IsDryRun: true}, attemptedHead: "cc3"},
	} {
		request, isDone, err := PlanFile(chain, "a", test.options, test.attemptedHead)
		require.Equal(t, api.RetractRequest{Path: "a", ExpectedHead: "ab2", Revision: test.expectedRevision, DryRun: test.options.IsDryRun}, request, name)
		require.Equal(t, test.isDone, isDone, name)
		require.Equal(t, test.isRefused, err != nil, name)
	}
}
