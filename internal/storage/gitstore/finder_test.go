package gitstore

import (
	"path"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
)

func TestReusedFinderMatchesGit(t *testing.T) {
	runWithHistories(t, func(t *testing.T, f *fixture) {
		var finder Finder
		commits, listings := f.commits[len(f.commits)-finderCommitCount-1:], map[oid.ID][]File{}
		for _, commit := range commits {
			listings[commit] = f.listFilesWithGit(t, commit)
		}
		filePath := ""
		for range 4000 {
			commit := commits[f.random.IntN(len(commits))]
			switch all := listings[commit]; f.random.IntN(4) {
			case 0:
				filePath = all[f.random.IntN(len(all))].Path
			case 1:
				filePath = generatePath(f.random)
			case 2:
				filePath = path.Join(path.Dir(filePath), randomNames[f.random.IntN(len(randomNames))])
			}
			key := filekey.FromPath(filePath)
			entries := must(finder.AppendEntries(nil, f.repository.Reader, commit, key))
			expectEqual(t, filePath, filterFiles(entries, func(file File) bool { return file.Mode != object.ModeTree }),
				filterFiles(listings[commit], func(file File) bool { return filekey.FromPath(file.Path) == key }))
		}
	})
}

func TestFinderSeesOtherSpellingsOfItsDirectory(t *testing.T) {
	t.Parallel()
	for _, otherPath := range []string{"maps/b", `Maps\b`} {
		repository := newTestRepository(t)
		commit := commitFiles(repository, oid.Zero, "Maps/a", "1", otherPath, "2")
		var finder Finder
		require.Len(t, must(finder.AppendEntries(nil, repository.Reader, commit, "maps/a")), 1)
		require.Len(t, must(finder.AppendEntries(nil, repository.Reader, commit, "maps/b")), 1, otherPath)
	}
}

func TestLookupAllocatesOnlyThePath(t *testing.T) {
	repository := newTestRepository(t)
	commit := commitFiles(repository, oid.Zero, "Content/Maps/Harbor.umap", "1")
	allocationCount := testing.AllocsPerRun(100, func() {
		var finder Finder
		var buffer [1]File
		must(finder.AppendEntries(buffer[:0], repository.Reader, commit, "content/maps/harbor.umap"))
	})
	require.LessOrEqual(t, allocationCount, 1.0)
}
