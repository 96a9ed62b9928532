package conversion

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func runGit(t *testing.T, directory string, arguments ...string) string {
	t.Helper()
	command := exec.CommandContext(t.Context(), "git", arguments...)
	command.Dir, command.Env = directory, append(os.Environ(), "GIT_CONFIG_GLOBAL="+os.DevNull, "GIT_CONFIG_NOSYSTEM=1")
	output, err := command.Output()
	require.NoError(t, err, arguments)
	return string(output)
}

// A corruption is expected exactly if staging, or a checkout with the default of Windows, changes the bytes.
func TestFindCorruptionAgreesWithGit(t *testing.T) {
	t.Parallel()
	contents := map[string]string{"plain": "\x00a\xe9", "lf": "\x00a\nb\xe9", "crlf": "\x00a\r\nb\xe9", "id": "\x00$Id$\xe9"}
	for _, line := range []string{
		"", "text", "-text", "text=auto", "text=input", "binary", "eol=lf", "eol=crlf", "text eol=lf", "-text eol=lf", "text=auto eol=crlf",
		"crlf", "-crlf eol=lf", "crlf=input", "text -crlf", "text=auto crlf", "text=other eol=lf", "ident", "working-tree-encoding=UTF-8", "working-tree-encoding=ISO-8859-1",
	} {
		t.Run(line, func(t *testing.T) {
			t.Parallel()
			directory := t.TempDir()
			runGit(t, directory, "init")
			writeFile := func(name, content string) {
				require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
			}
			isChanged := func(name string) bool {
				blob := strings.TrimSpace(runGit(t, directory, "hash-object", "-w", name))
				return runGit(t, directory, "cat-file", "blob", blob) != contents[name] ||
					runGit(t, directory, "-c", "core.eol=crlf", "cat-file", "--filters", "--path="+name, blob) != contents[name]
			}
			for name, content := range contents {
				writeFile(".gitattributes", "* "+line+"\n")
				writeFile(name, content)
				attributes := Attributes{}
				for record := range strings.Lines(runGit(t, directory, append(append([]string{"check-attr"}, AttributeNames...), "--", name)...)) {
					fields := strings.Split(strings.TrimSpace(record), ": ")
					attributes[fields[1]] = fields[2]
				}

				corruption, err := FindCorruption(attributes, strings.NewReader(content))

				require.NoError(t, err)
				require.Equal(t, isChanged(name), corruption.Attributes != "", name)
				if corruption.Attributes != "" {
					writeFile(".gitattributes", "* "+line+"\n* "+corruption.Override+"\n")
					require.False(t, isChanged(name), "%s with %s", name, corruption.Override)
				}
			}
		})
	}
}

func TestFindCorruptionAcceptsTextAndReadsAcrossChunks(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		attributes        Attributes
		content, expected string
	}{
		"text":               {Attributes{"text": "set", "ident": "set"}, "a\r\n$Id$", ""},
		"UTF-16 text":        {Attributes{"text": "set", "working-tree-encoding": "UTF-16LE"}, "a\x00\x00\x01\n\x00", ""},
		"UTF-32 text":        {Attributes{"working-tree-encoding": "utf-32le"}, "a\x00\x00\x00", ""},
		"binary as UTF-16":   {Attributes{"working-tree-encoding": "UTF-16LE"}, "a\x00\x00\x00", "working-tree-encoding=UTF-16LE"},
		"CRLF across chunks": {Attributes{"eol": "lf"}, strings.Repeat("\x00", chunkSize-1) + "\r\n", "eol=lf"},
	} {
		corruption, err := FindCorruption(testCase.attributes, strings.NewReader(testCase.content))
		require.NoError(t, err)
		require.Equal(t, testCase.expected, corruption.Attributes, name)
	}
}

func TestCompareTellsCarriageReturnsFromOtherDifferences(t *testing.T) {
	t.Parallel()
	for contents, expected := range map[[2]string]Similarity{
		{"", ""}: Equal, {"a\r\n", "a\r\n"}: Equal, {"a\r\nb", "a\nb"}: EqualWithoutCR, {"a", "a\r"}: EqualWithoutCR,
		{"a\r\n", "a\nb"}: Different, {"a", "a\x00"}: Different, {"ab", "ac"}: Different,
	} {
		actual, err := Compare(strings.NewReader(contents[0]), strings.NewReader(contents[1]))
		require.NoError(t, err)
		require.Equal(t, expected, actual, "%q", contents)
	}
}
