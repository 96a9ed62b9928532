package gitattr_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/gitattr"
)

// The generated patterns and paths are in lower case, and negated sets exclude
// both cases of a letter, because Lookup ignores case on purpose.
var (
	patternSegments = []string{
		"*", "*", "**", "***", `**\`, "a", "b", "dir", "sub", "*.png", "*.[pP]n[g]", "a*", "*b*", "?", "??*", "a.?ng", "*.tar.gz",
		"[a-b]*", "[!aA]*", "[^0-9]", "[]a]", "[a-]*", "[b-a]", "[[:digit:]]*", "[[:alpha:][:punct:]]", "[[:bogus:]]", "[a",
		"[[:a]", `[\]]`, `\*`, `a\`, "a[/]b", "#x", `\#x`, "!a", `\!a`, "a[[:space:]]b", "*a**", ".*", "",
	}
	stateWords = []string{
		"lockable", "lockable", "-lockable", "!lockable", "lockable=true", "merge=binary", "merge=union", "merge", "-merge", "merge=lfs", "!merge",
		"binary", "-binary", "!binary", "binary=x", "asset", "-asset", "asset=x", "nested", "text", "-merge=x", "bad$name",
	}
	pathComponents = []string{
		"a", "b", "ab", "dir", "sub", "a.png", "b.png", "x.tar.gz", "1", "]", "*", "#x", "!a", "a b", "-x", ".hidden",
	}
)

func joinRandom(random *rand.Rand, words []string, maxCount int, separator string) string {
	chosen := make([]string, 1+random.IntN(maxCount))
	for index := range chosen {
		chosen[index] = words[random.IntN(len(words))]
	}
	return strings.Join(chosen, separator)
}

func generateAttributes(random *rand.Rand) []byte {
	var lines []string
	for range 25 {
		pattern := joinRandom(random, patternSegments, 1+random.IntN(3), "/")
		switch random.IntN(16) {
		case 0:
			pattern = "[attr]" + joinRandom(random, []string{"asset", "nested", "binary", "lockable"}, 1, "")
		case 1:
			pattern = `"` + strings.ReplaceAll(pattern, "a", `\141`) + `"`
		case 2:
			pattern = ` "a b"`
		case 3, 4:
			pattern = "/" + pattern
		}
		lines = append(lines, pattern+"\t"+joinRandom(random, stateWords, 3, " "))
	}
	return []byte(strings.Join(lines, joinRandom(random, []string{"\n", "\r\n"}, 1, "")))
}

func runGit(t *testing.T, directory, input string, arguments ...string) string {
	t.Helper()
	command := exec.CommandContext(t.Context(), "git", arguments...)
	command.Dir, command.Stdin = directory, strings.NewReader(input)
	command.Env = []string{"HOME=" + directory, "GIT_CONFIG_NOSYSTEM=1", "GIT_ATTR_NOSYSTEM=1", "PATH=" + os.Getenv("PATH")}
	output, err := command.Output()
	if err != nil {
		t.Fatalf("git %q (install it with apt-get install git): %v", arguments, err)
	}
	return string(output)
}

func parseGitState(text string) gitattr.State {
	states := map[string]gitattr.State{"set": gitattr.Set, "unset": gitattr.Unset, "unspecified": gitattr.Unspecified}
	if state, isKnown := states[text]; isKnown {
		return state
	}
	return gitattr.State("=" + text)
}

var attributeDirectories = []string{"", "dir/", "dir/sub/"}

// writeRandomAttributes writes an attributes file to each of attributeDirectories, and parses them.
func writeRandomAttributes(t *testing.T, root string, random *rand.Rand) (*gitattr.Matcher, []gitattr.File) {
	require.NoError(t, os.MkdirAll(filepath.Join(root, "dir", "sub"), 0o755))
	var files []gitattr.File
	for _, prefix := range attributeDirectories {
		file := gitattr.File{Path: prefix + gitattr.FileName, Content: generateAttributes(random)}
		require.NoError(t, os.WriteFile(filepath.Join(root, file.Path), file.Content, 0o644))
		files = append(files, file)
	}
	matcher, err := gitattr.NewMatcher(files)
	require.NoError(t, err)
	return matcher, files
}

func TestLookupAgreesWithGitCheckAttr(t *testing.T) {
	directory := t.TempDir()
	runGit(t, directory, "", "init", "--quiet")
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 1))
		matcher, files := writeRandomAttributes(t, directory, random)
		var input strings.Builder
		const pathCount, fieldsPerPath = 200, 6
		for range pathCount {
			input.WriteString(joinRandom(random, attributeDirectories, 1, ""))
			input.WriteString(joinRandom(random, pathComponents, 3, "/") + "\x00")
		}
		output := runGit(t, directory, input.String(), "check-attr", "--stdin", "-z", "lockable", "merge")
		fields := strings.Split(output, "\x00")
		for index := range pathCount {
			row := fields[index*fieldsPerPath:]
			expected := gitattr.Attributes{Lockable: parseGitState(row[2]), Merge: parseGitState(row[5])}
			if actual := matcher.Lookup(filekey.FromPath(row[0])); actual != expected {
				t.Fatalf("seed %d: attributes of %q are %v; Git gives %v\n%s", seed, row[0], actual, expected, files)
			}
		}
	}
}

// commitDivergentEdits creates the branches ours and theirs, which change different lines of each path.
func commitDivergentEdits(t *testing.T, directory string, paths []string) {
	var stream strings.Builder
	for index, branch := range []string{"base", "ours", "theirs"} {
		fmt.Fprintf(&stream, "commit refs/heads/%s\ncommitter A <a@example.com> 1 +0000\ndata 0\n", branch)
		if index > 0 {
			stream.WriteString("from refs/heads/base\n")
		}
		content := []string{"1\n2\n3\n4\n", "ours\n2\n3\n4\n", "1\n2\n3\ntheirs\n"}[index]
		for _, path := range paths {
			fmt.Fprintf(&stream, "M 100644 inline %s\ndata %d\n%s\n", path, len(content), content)
		}
	}
	runGit(t, directory, stream.String(), "fast-import", "--quiet")
}

// git check-attr shows the states, and only a merge shows which of them stop Git from merging.
func TestIsBinaryAgreesWithGitMerge(t *testing.T) {
	directory := t.TempDir()
	runGit(t, directory, "", "init", "--quiet")
	var paths []string
	for _, prefix := range attributeDirectories {
		for _, name := range []string{"a", "b", "ab", "a.png", "x.tar.gz", "1"} {
			paths = append(paths, prefix+name)
		}
	}
	commitDivergentEdits(t, directory, paths)
	// git merge-tree exits with 1 after a conflict, so an alias drops its status.
	const listConflicts = "alias.conflicts=!git merge-tree --write-tree --name-only --no-messages ours theirs; :"
	countByVerdict := map[bool]int{}
	for seed := range uint64(100) {
		matcher, files := writeRandomAttributes(t, directory, rand.New(rand.NewPCG(seed, 2)))
		conflicts := strings.Fields(runGit(t, directory, "", "-c", listConflicts, "conflicts"))
		for _, path := range paths {
			expected := slices.Contains(conflicts, path)
			actual := matcher.Lookup(filekey.FromPath(path)).IsBinary()
			require.Equal(t, expected, actual, "seed %d: whether %q is binary\n%s", seed, path, files)
			countByVerdict[expected]++
		}
	}
	require.Greater(t, min(countByVerdict[true], countByVerdict[false]), 100, "files with the rarer verdict")
}
