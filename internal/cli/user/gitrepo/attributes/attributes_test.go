package attributes_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/cli/user/gitrepo/attributes"
	"causal.example/causal/internal/cli/user/gitrepo/objectdb"
	"causal.example/causal/internal/cli/user/gitrepo/trees"
	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/testing/gittest"
)

func TestRandomAttributesEqualThoseOfGit(t *testing.T) {
	t.Parallel()
	names := []string{"filter", "text", "eol", "diff", "lockable"}
	patterns := []string{"*", "*.png", "*.PNG", "/x.png", "art/*", "Art/**", "**/maps/*.txt", "[x-z].*", "[!x].png", "maps/", `"y.txt"`, "[attr]asset", "[attr]binary"}
	states := []string{"filter=lfs", "-filter", "!filter", "text", "text=auto", "eol=crlf", "binary", "-binary", "asset", "lockable", "Lockable", "\x00 text"}
	paths := []string{"x.png", "Y.PNG", "y.txt", "art/x.png", "Art/z.png", "art/maps/y.txt", "art/maps/X.Png", "other/maps/y.txt"}
	repository, random := gittest.Init(t), rand.New(rand.NewPCG(1, 0))
	db := objectdb.Open(repository.GetPath(".git/objects"), nil)
	repository.Run("config", "core.attributesFile", ".git/user-attributes")
	for range 40 {
		repository.Run("config", "core.ignoreCase", "false")
		for _, path := range []string{".gitattributes", "art/.gitattributes", "art/maps/.gitattributes", ".git/info/attributes", ".git/user-attributes"} {
			var content strings.Builder
			for range random.IntN(5) {
				fmt.Fprintf(&content, "%s %s %s\r\n", patterns[random.IntN(len(patterns))], states[random.IntN(len(states)-1)], states[random.IntN(len(states)-1)])
			}
			repository.WriteFile(path, content.String())
		}
		repository.Run("-c", "core.safecrlf=false", "add", "--all")
		root := repository.ReadID("write-tree")
		require.NoError(t, os.Remove(repository.GetPath("art/.gitattributes")))
		repository.WriteFile("art/maps/.gitattributes", "*.txt eol=lf "+states[random.IntN(len(states))]+"\n")
		repository.Run("config", "core.ignoreCase", fmt.Sprint(random.IntN(2)))
		config, err := repository.Git.ReadConfig(t.Context())
		require.NoError(t, err)
		readFile := attributes.ReadFromDisk(repository.GetPath(""), readFromTree(db, trees.New(db), root))
		resolver, err := attributes.NewResolver(config, repository.GetPath(""), repository.GetPath(".git"), readFile, names...)
		require.NoError(t, err)
		for _, path := range paths {
			// With core.ignoreCase, Git takes the attributes of "art" for those of "Art" only where the file system does.
			if path == "Art/z.png" && config.IsTrue("core.ignorecase") {
				continue
			}
			states, err := resolver.Lookup(path)
			require.NoError(t, err)
			var actual []string
			for index, state := range states {
				actual = append(actual, path, names[index], state.Format())
			}
			require.Equal(t, gitcli.SplitFields(repository.Run(append(append([]string{"check-attr", "-z"}, names...), "--", path)...)), actual)
		}
	}
}

// readFromTree returns the attributes files of the tree root.
func readFromTree(objects *objectdb.DB, store *trees.Store, root oid.ID) attributes.ReadFunc {
	return func(filePath string) ([]byte, error) {
		file, err := store.LookUpExact(root, filePath)
		if err != nil || !file.Mode.IsRegular() {
			return nil, err
		}
		return objects.ReadBlob(file.ID)
	}
}
