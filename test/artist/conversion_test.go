package artist_test

import (
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	terrain = "Land/Big Terrain.asset"
	// terrainContent is binary in every encoding, and has something for each of Git's conversions.
	terrainContent = "\x00\x00\x00\x00hills\r\n\x07\n$Id: 7 $\x08"
)

var attributesAdvicePattern = regexp.MustCompile(`(?m)Add this line at the end of (.*):  (.*)$`)

// followAttributesAdvice appends the lines that refusal advises to their attributes files, and runs its command.
func (a artist) followAttributesAdvice(refusal string) {
	a.t.Helper()
	matches := attributesAdvicePattern.FindAllStringSubmatch(refusal, -1)
	require.NotEmpty(a.t, matches, refusal)
	for _, match := range matches {
		a.Run("sh", "-c", `printf '%s\n' "$2" >> "$1"`, "sh", match[1], match[2])
	}
	a.runCure(refusal)
}

func TestSubmitRefusesToConvertABinaryFileAndItsCureKeepsEveryByte(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct{ attribute, step string }{
		"saved":      {"eol=lf", "save"},
		"staged":     {"text", "add"},
		"committed":  {"text eol=crlf", "commit"},
		"ident":      {"ident", "commit"},
		"re-encoded": {"working-tree-encoding=ISO-8859-1", "save"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStudio(t)
			alice := s.joinWithClone("alice", "a")
			alice.CommitFile(".gitattributes", alice.ReadFile(".gitattributes")+"*.asset "+testCase.attribute+"\n")
			alice.runCausal("submit")
			alice.WriteFile(terrain, terrainContent)
			arguments := []string{"submit", "-m", "Add the terrain", terrain}
			if testCase.step != "save" {
				alice.RunGit("add", terrain)
			}
			if testCase.step == "commit" {
				alice.RunGit("commit", "-m", "Add the terrain")
				arguments = []string{"submit"}
			}
			head := alice.GetRevision("HEAD")

			refusal := alice.expectRefusal(exitLocalEdits, arguments...)

			require.Contains(t, refusal, "attribute "+testCase.attribute+".")
			require.Equal(t, head, alice.GetRevision("HEAD"))
			alice.followAttributesAdvice(refusal)
			s.expectPushed("main", terrain, terrainContent)
			alice.expectChanges()
		})
	}
}

func TestSubmitRefusesABinaryFileThatWasConvertedBeforeItsAttributeWasCorrected(t *testing.T) {
	s := newStudio(t)
	alice := s.joinWithClone("alice", "a")
	alice.CommitFile("Land/.gitattributes", "*.asset eol=lf\n")
	alice.WriteFile(terrain, terrainContent)
	alice.Run("touch", "-t", "200001010000", terrain) // Git would read a file again that is as new as the index.
	alice.RunGit("add", terrain)
	alice.RunGit("commit", "-m", "Add the terrain")
	alice.WriteFile("Land/.gitattributes", "*.asset text=auto eol=lf\n")

	alice.runCure(alice.expectRefusal(exitLocalEdits, "submit", "-m", "Correct the attribute"))

	s.expectPushed("main", terrain, terrainContent)
}

func TestRescueSavesEveryByteOfABinaryFileThatGitWouldConvert(t *testing.T) {
	alice := newStudio(t).joinWithClone("alice", "a")
	alice.CommitFile("Land/.gitattributes", "*.asset eol=lf lockable\n")
	alice.runCausal("submit")
	alice.edit(terrain, "\x00flat")
	alice.WriteFile(terrain, terrainContent)

	alice.runCausal("rescue", terrain)

	alice.expectFile(terrain, "\x00flat")
	branch := alice.RunGit("for-each-ref", "--format=%(refname)", "--count=1", "refs/*/rescue/**", "refs/remotes/origin/rescue/**")
	require.Equal(t, terrainContent, alice.RunGit("cat-file", "blob", branch+":"+terrain))
}

func TestSaveThatChangesOnlyConvertedLineEndsIsNoEdit(t *testing.T) {
	const prefab = "Props/Crate.prefab"
	s := newStudio(t)
	alice, bob := s.joinWithClone("alice", "a"), s.joinWithClone("bob", "a")
	alice.CommitFile("Props/.gitattributes", "*.prefab lockable\n")
	alice.runCausal("submit")
	alice.edit(prefab, "a\nb\n")
	bob.RunGit("config", "core.autocrlf", "true")
	bob.RunGit("pull")
	bob.expectFile(prefab, "a\r\nb\r\n")
	bob.WriteFile(prefab, "a\nb\n")
	alice.edit(prefab, "a\nb\nc\n")

	bob.runCausal("lock", "--sync", prefab)

	bob.expectFile(prefab, "a\r\nb\r\nc\r\n")
	// Without the conversion, other line ends are an edit.
	bob.RunGit("config", "core.autocrlf", "false")
	bob.WriteFile(prefab, "a\r\nb\r\nc\n")
	bob.runCausal("submit", "-m", "Change the line ends")
	s.expectPushed("main", prefab, "a\r\nb\r\nc\n")
}
