package snapshot_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/testing/gittest"
)

func TestUntrackedFilesEqualThoseOfGit(t *testing.T) {
	t.Parallel()
	repository, random := gittest.Init(t), rand.New(rand.NewPCG(1, 0))
	repository.WriteFile(".gitignore", "Saved/\n*.tmp\n!keep.tmp\n")
	names := []string{"a", "A", "a.b", "Saved", "x.tmp", "keep.tmp", "[a]*"}
	for step := range 60 {
		path := names[random.IntN(len(names))]
		for range random.IntN(3) {
			path += "/" + names[random.IntN(len(names))]
		}
		// Errors are those of a file and a directory with one name, which leave the tree as it was.
		_ = os.RemoveAll(repository.GetPath(path))
		_ = os.MkdirAll(filepath.Dir(repository.GetPath(path)), 0o777)
		switch random.IntN(10) {
		case 0:
			_ = os.Symlink("absent", repository.GetPath(path))
		case 1:
			for index := range 150 {
				_ = os.WriteFile(repository.GetPath(fmt.Sprint(path, index)), nil, 0o666)
			}
		default:
			_ = os.WriteFile(repository.GetPath(path), nil, 0o666)
		}
		if step%6 == 0 {
			repository.Run("add", "--all", "--force")
		}
		if step == 55 {
			repository.Run("init", "nested")
		}
		repo, err := gitrepo.Open(t.Context(), repository.GetPath(""))
		require.NoError(t, err)
		index, err := repo.Index.Read()
		require.NoError(t, err)
		changes, err := snapshot.ListChanges(t.Context(), repo)
		require.NoError(t, err)
		untracked := snapshot.ListChangedPaths(changes, func(change snapshot.Change) bool { return index.Find(change.Path).Mode == 0 })
		require.ElementsMatch(t, gitcli.SplitFields(repository.Run("ls-files", "--others", "--exclude-standard", "-z")), untracked, "step %d", step)
	}
}
