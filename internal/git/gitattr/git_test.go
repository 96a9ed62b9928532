package gitattr_test

import (
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/chain/filekey"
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
		"lockable", "lockable", "-lockable", "!lockable", "lockable=true", "merge", "-merge", "merge=lfs", "!merge",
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

func TestLookupAgreesWithGitCheckAttr(t *testing.T) {
	directory := t.TempDir()
	runGit(t, directory, "", "init", "--quiet")
	require.NoError(t, os.MkdirAll(filepath.Join(directory, "dir", "sub"), 0o755))
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 1))
		var files []gitattr.File
		for _, prefix := range []string{"", "dir/", "dir/sub/"} {
			file := gitattr.File{Path: prefix + gitattr.FileName, Content: generateAttributes(random)}
			require.NoError(t, os.WriteFile(filepath.Join(directory, file.Path), file.Content, 0o644))
			files = append(files, file)
		}
		matcher, err := gitattr.NewMatcher(files)
		require.NoError(t, err)
		var input strings.Builder
		const pathCount, fieldsPerPath = 200, 9
		for range pathCount {
			input.WriteString(joinRandom(random, []string{"", "dir/", "dir/sub/"}, 1, "") + joinRandom(random, pathComponents, 3, "/") + "\x00")
		}
		fields := strings.Split(runGit(t, directory, input.String(), "check-attr", "--stdin", "-z", "lockable", "merge", "binary"), "\x00")
		for index := range pathCount {
			row := fields[index*fieldsPerPath:]
			expected := gitattr.Attributes{Lockable: parseGitState(row[2]), Merge: parseGitState(row[5]), Binary: parseGitState(row[8])}
			if actual := matcher.Lookup(filekey.FromPath(row[0])); actual != expected {
				t.Fatalf("seed %d: attributes of %q are %v; Git gives %v\n%s", seed, row[0], actual, expected, files)
			}
		}
	}
}
