package artist_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/testing/testcluster"
)

func TestEverySpellingOfTheRemoteURLWorks(t *testing.T) {
	t.Parallel()
	spellings := []string{"/name", "/name/", "/name.git/", "/NAME.git", "/NAME.GIT", "//name.git//", "/name/.git"}
	for _, spelling := range spellings {
		t.Run(spelling, func(t *testing.T) {
			t.Parallel()
			testcluster.BuildProgram(t, "git-causal")
			cluster := testcluster.GetShared(t)
			repository := cluster.NewRepository()
			repository.Seed(map[string]string{"Harbor.umap": "v0"})
			names := strings.NewReplacer("name", repository.Name, "NAME", strings.ToUpper(repository.Name))
			url := cluster.GetReplica("b").URL + names.Replace(spelling)

			stock := cluster.NewUserShell("alice")
			stock.RunGit("clone", url, ".")
			require.Equal(t, "v0", stock.ReadFile("Harbor.umap"))
			stock.RunGit("lfs", "lock", "Harbor.umap")
			stock.CommitFile("Harbor.umap", "v1")
			stock.RunGit("push")
			stock.RunGit("lfs", "unlock", "Harbor.umap")

			stock.RunGit("causal", "setup")
			configured := cluster.NewUserShell("bob")
			configured.RunGit("causal", "clone", url, "game")
			for index, clone := range []*testcluster.Shell{configured.ChangeDirectory("game"), stock} {
				clone.RunGit("pull")
				require.Equal(t, fmt.Sprint("v", index+1), clone.ReadFile("Harbor.umap"))
				clone.RunGit("lfs", "lock", "Harbor.umap")
				clone.RunGit("causal", "lock", "Harbor.umap")
				clone.WriteFile("Harbor.umap", fmt.Sprint("v", index+2))
				clone.RunGit("causal", "submit", "-m", "Edit the harbor")
			}
		})
	}
}
