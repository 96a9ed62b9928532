package lockrequest_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/cli/user/plan/lockrequest"
)

// parseArguments resolves texts, in which a directory ends with "/", against a base revision with pushedPaths.
func parseArguments(texts string, pushedPaths []string) (arguments []lockrequest.Argument) {
	for text := range strings.FieldsSeq(texts) {
		argument := lockrequest.Argument{Text: text, VisitPushedFiles: func(visit func(string) error) (err error) {
			for _, filePath := range pushedPaths {
				if err == nil && strings.HasPrefix(filePath, text) {
					err = visit(filePath)
				}
			}
			return err
		}}
		if !strings.HasSuffix(text, "/") {
			argument.FilePath, argument.IsPushed = text, slices.Contains(pushedPaths, text)
		}
		arguments = append(arguments, argument)
	}
	return arguments
}

func TestRequestOfArguments(t *testing.T) {
	pushedPaths := []string{"Maps/a.umap", "Maps/b.txt"}
	// The result is the paths, the reserved ones, and whether the server skips mergeable files.
	for texts, expected := range map[string]string{
		"Maps/a.umap":               "[Maps/a.umap] [] false",
		"Maps/b.txt":                "[Maps/b.txt] [] false",
		"new.umap":                  "[new.umap] [new.umap] false",
		"Maps/":                     "[Maps/a.umap Maps/b.txt] [] true",
		"Maps/b.txt Maps/":          "[Maps/b.txt Maps/a.umap] [] true",
		"Maps/ new.umap":            "[Maps/a.umap Maps/b.txt new.umap] [new.umap] true",
		"new.umap NEW.umap":         "[new.umap] [new.umap NEW.umap] false",
		"Maps/a.umap new.txt a.png": "[Maps/a.umap new.txt a.png] [a.png] true",
	} {
		request, err := lockrequest.AddArguments(api.LockRequest{}, parseArguments(texts, pushedPaths))
		require.NoError(t, err)
		request = lockrequest.SkipNewTextFiles(request, func(filePath string) bool { return strings.HasSuffix(filePath, ".txt") })
		require.Equal(t, expected, fmt.Sprint(request.Paths, request.ReservedPaths, request.SkipMergeable), texts)
	}
}

func TestOnlyTheFirstExpansionNeedsAMatch(t *testing.T) {
	_, err := lockrequest.AddArguments(api.LockRequest{}, parseArguments("a.umap Audio/", nil))
	require.ErrorContains(t, err, "Audio/ matches no pushed file")
	request, err := lockrequest.AddArguments(api.LockRequest{Paths: []string{"Audio/a.wav"}}, parseArguments("Audio/", nil))
	require.NoError(t, err)
	require.Equal(t, []string{"Audio/a.wav"}, request.Paths)
}

func TestTooManyFilesAreRefused(t *testing.T) {
	pushedPaths := make([]string, api.MaxBatchSize+1)
	for index := range pushedPaths {
		pushedPaths[index] = fmt.Sprint("Art/", index)
	}
	_, err := lockrequest.AddArguments(api.LockRequest{}, parseArguments("Art/", pushedPaths[1:]))
	require.NoError(t, err)
	_, err = lockrequest.AddArguments(api.LockRequest{}, parseArguments("Art/", pushedPaths))
	require.Equal(t, api.CodeTooLarge, api.GetCode(err))
}
