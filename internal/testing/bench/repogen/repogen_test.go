package repogen

import (
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// testSize has two batches of ordinary branches.
var testSize = Size{
	FileCount: 3_000, BranchCount: branchesPerBatch + 20, CommitCount: 800, WideDirectoryCount: 2, DirectoryWidth: 300,
	EditableFileCount: 20, SharedObjectCount: 10, WorkingBranchCount: 20,
}

func generateRepository(t *testing.T, seed uint64) *Repository {
	t.Helper()
	repository, err := Generate(testSize, seed)
	require.NoError(t, err)
	return repository
}

func TestSeedDeterminesTheRepository(t *testing.T) {
	first, same, other := generateRepository(t, 1), generateRepository(t, 1), generateRepository(t, 2)
	for index, branch := range first.Branches {
		if branch.Tip != same.Branches[index].Tip || branch.Tip == other.Branches[index].Tip {
			t.Fatalf("branch %s has the tips %s, %s and %s for the seeds 1, 1 and 2",
				branch.Name, branch.Tip, same.Branches[index].Tip, other.Branches[index].Tip)
		}
	}
}

func TestGitAgreesWithTheModel(t *testing.T) {
	repository := generateRepository(t, 3)
	gitDirectory := filepath.Join(t.TempDir(), "small.git")
	require.NoError(t, repository.WriteBare(t.Context(), gitDirectory))
	readGitLines := func(arguments ...string) []string {
		output, err := exec.Command("git", append([]string{"--git-dir=" + gitDirectory}, arguments...)...).CombinedOutput()
		if err != nil {
			t.Fatalf("git %v: %v\n%s", arguments, err, output)
		}
		return strings.Fields(string(output))
	}
	readGitLines("fsck", "--strict", "--no-dangling")
	for name, counts := range map[string][2]int{
		"commits":  {len(readGitLines("rev-list", "--all")), testSize.CommitCount},
		"branches": {len(readGitLines("for-each-ref", "--format=%(refname)")), testSize.BranchCount},
		"files":    {len(readGitLines("ls-tree", "-r", "--name-only", "main")), testSize.FileCount + 2},
	} {
		if counts[0] != counts[1] {
			t.Errorf("the repository has %d %s; expected %d", counts[0], name, counts[1])
		}
	}
	for _, filter := range []string{"--merges", "--grep=^Squash"} {
		if count, _ := strconv.Atoi(readGitLines("rev-list", "--count", filter, "main")[0]); count == 0 {
			t.Errorf("main has no commit that matches %s", filter)
		}
	}

	staleCount := 0
	for _, branch := range repository.Branches[1:20] {
		isDifferent := map[int]bool{}
		for _, path := range readGitLines("diff-tree", "-r", "--name-only", branch.Name, "main") {
			if file, isKnown := repository.ParsePath(path); isKnown && file < repository.AssetCount {
				isDifferent[file] = true
				staleCount++
			}
		}
		for asset := range repository.AssetCount {
			if repository.HasTrunkContent(branch, asset) == isDifferent[asset] {
				t.Fatalf("HasTrunkContent(%s, %s) disagrees with git diff-tree", branch.Name, repository.GetPath(asset))
			}
		}
		path := repository.GetPath(repository.PickAsset(rand.New(rand.NewPCG(1, uint64(staleCount)))))
		if actual, expected := branch.Tree.FindBlob(path).String(), readGitLines("rev-parse", branch.Name+":"+path)[0]; actual != expected {
			t.Errorf("FindBlob(%s) on %s is %s; expected %s", path, branch.Name, actual, expected)
		}
	}
	if staleCount == 0 {
		t.Error("no branch is behind main on any asset")
	}
}

func TestContradictoryDimensionsAreRefused(t *testing.T) {
	size := testSize
	size.DirectoryWidth = size.FileCount
	if _, err := Generate(size, 1); err == nil || !strings.Contains(err.Error(), "wide directories") {
		t.Errorf("Generate with a directory as large as the repository returned %v", err)
	}
}
