package object

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"causal.example/causal/internal/git/delta"
	"causal.example/causal/internal/git/oid"
)

const (
	validSignature = "Ada <ada@example.com> 1000000000 -0130"
	emptyTreeLine  = "tree 4b825dc642cb6eb9a060e54bf8d69288fbee4904\n"
)

var emptyBlobID, _ = ComputeID(TypeBlob, nil)

// encodeEntries builds a tree from "mode name" strings. Files have blob as their content.
func encodeEntries(blob oid.ID, entries ...string) string {
	var content strings.Builder
	for _, entry := range entries {
		id := blob
		if strings.Contains(entry, "40000 ") {
			id = EmptyTreeID
		}
		content.WriteString(entry + "\x00" + string(id[:]))
	}
	return content.String()
}

type sample struct {
	objectType Type
	content    string
}

func listSamples() (samples []sample) {
	for _, name := range []string{
		"a", ".", "..", "...", "a/b", `a\b`, ".git", ".GIT", ".gitx", ".git.", ".git . ", ".git:stream", ".git::$INDEX_ALLOCATION",
		"git~1", "GIT~1.", "git~2", "git~11", `x\.git`, `.git\x`, `x\git~1\y`, ".g\u200cit", "\ufeff.git", ".git\u206f", ".g\u2010it",
		".git\xff", ".g\u0131t", " .git", ".gitignore", ".mailmap", ".gitattributes", ".GITATTRIBUTES ", "gitatt~1", "gi7d29~1",
		".gitmodules", ".gitModules.", ".git\u200dmodules", "gitmod~4", "gitmod~5", "gi7eba~9", "gi7eb~10", "gi7eb~01", "~1000000", `x\.gitmodules`,
	} {
		for _, mode := range []string{"100644", "120000", "40000"} {
			samples = append(samples, sample{TypeTree, encodeEntries(emptyBlobID, mode+" "+name)})
		}
	}
	for _, entries := range [][]string{
		{}, {"100755 a", "160000 b"}, {"040000 a"}, {"0100644 a"}, {"100644 "}, {"10064x a"}, {"100644 b", "100644 a"}, {"100644 a", "100644 a"},
		{"100644 a", "40000 a"}, {"40000 a", "40000 a"}, {"100644 a", "100644 a.b", "100644 a.c", "40000 a"},
		{"100644 a", "100644 a.b", "40000 a.b", "100644 b"}, {"100644 a.b", "40000 a", "100644 a0"}, {"40000 a", "100644 a.b"},
	} {
		samples = append(samples, sample{TypeTree, encodeEntries(emptyBlobID, entries...)})
	}
	samples = append(samples, sample{TypeTree, encodeEntries(oid.Zero, "160000 a")}, sample{TypeTree, "100644 a\x00short"})
	for _, signature := range []string{
		validSignature, " <> 0 +0000", "<a> 1 +0000", "Ada<a> 1 +0000", "Ada a 1 +0000", "A>da <a> 1 +0000", "Ada <a<b> 1 +0000", "Ada <a>1 +0000",
		"Ada <a> 01 +0000", "Ada <a>  1 +0000", "Ada <a> x +0000", "Ada <a> 99999999999999999999 +0000", "Ada <a> 1 0000", "Ada <a> 1 +000", "Ada <a> 1 +00000", "\xff <a> 1 +0000",
	} {
		samples = append(samples,
			sample{TypeCommit, emptyTreeLine + "author " + signature + "\ncommitter " + validSignature + "\n\nText\n"},
			sample{TypeTag, fmt.Sprintf("object %s\ntype tree\ntag v1\ntagger %s\n\nText\n", EmptyTreeID, signature)})
	}
	author, committer := "author "+validSignature+"\n", "committer "+validSignature+"\n"
	for _, content := range []string{
		"", emptyTreeLine, emptyTreeLine + author, emptyTreeLine + committer, emptyTreeLine + author + committer, author + committer,
		emptyTreeLine + author + author + committer, emptyTreeLine + "parent x\n" + author + committer, emptyTreeLine + author + committer + "x",
		emptyTreeLine + author + committer + "\na\x00b", emptyTreeLine + author + committer + "gpgsig a\n b\n\nText",
	} {
		samples = append(samples, sample{TypeCommit, content})
	}
	for _, rest := range []string{"", "type tree\n", "type tree\ntag v1\n", "type tree\ntag \n", "type other\ntag v1\n", "type tree\ntag v\x001\n", "type tree\ntag v1\n\n\x00"} {
		samples = append(samples, sample{TypeTag, fmt.Sprintf("object %s\n%s", EmptyTreeID, rest)})
	}
	return samples
}

// runFsck reports whether "git fsck --strict" accepts a repository of the samples.
func runFsck(t *testing.T, samples ...sample) (isAccepted bool, output []byte) {
	directory := t.TempDir()
	runGit := func(input string, arguments ...string) ([]byte, error) {
		command := exec.Command("git", arguments...)
		command.Dir, command.Stdin = directory, strings.NewReader(input)
		command.Env = []string{"PATH=" + os.Getenv("PATH"), "GIT_CONFIG_NOSYSTEM=1"}
		return command.CombinedOutput()
	}
	if output, err := runGit("", "init", "--bare", "--template="); err != nil {
		t.Fatalf("git init: %v: %s (install it with: apt-get install git)", err, output)
	}
	for _, stored := range samples {
		if output, err := runGit(stored.content, "hash-object", "-w", "--literally", "--stdin", "-t", stored.objectType.String()); err != nil {
			t.Fatalf("git hash-object: %v: %s", err, output)
		}
	}
	output, err := runGit("", "fsck", "--strict")
	return err == nil, output
}

func TestValidateAgreesWithGitFsck(t *testing.T) {
	t.Parallel()
	for _, checked := range listSamples() {
		err := validateBytes(checked.objectType, []byte(checked.content), nil, func(Link) {})
		isAccepted, output := runFsck(t, sample{TypeBlob, ""}, checked)
		// Git looks behind a backslash for symbolic links only.
		isStricterByDesign := strings.HasPrefix(checked.content, `40000 x\.gitmodules`) && err != nil
		if isAccepted != (err == nil) && !isStricterByDesign {
			t.Errorf("%s %q: Validate returned %v; git printed %s", checked.objectType, checked.content, err, output)
		}
	}
}

func TestValidateBlobAgreesWithGitFsck(t *testing.T) {
	t.Parallel()
	check := func(role BlobRole, name, content string) {
		id, _ := ComputeID(TypeBlob, []byte(content))
		err := ValidateBlob(role, []byte(content))
		isAccepted, output := runFsck(t, sample{TypeBlob, content}, sample{TypeTree, encodeEntries(id, "100644 "+name)})
		if isAccepted != (err == nil) {
			t.Errorf("%s %.80q: ValidateBlob returned %v; git printed %s", name, content, err, output)
		}
	}
	for _, setting := range []string{
		"url = https://example.com/a.git", "URL = -x", `url = "-x"`, "url = ../a.git", "url = ../../:a", "url = ./..//a", "url = ./a%0Ab",
		"url = https:///a", "url = https://user@/a", "url = http::example.com", "url = https://example.com/%0a", "url = git@example.com:a.git",
		"path = a", "path = -a", "update = merge", "update = !true", "url = -x\n[broken", "url = a\nurl = -x",
		"a = \xe9\nurl = -x", "[submodule.b]\nurl = -x", "[submodule \"b\"] url = -x", "[submodule \"\\b\"]\nurl = -x", "a = \\\nb\nurl = -x",
	} {
		check(RoleModules, ".gitmodules", "[submodule \"a\"]\n\t"+setting+"\n")
	}
	for _, name := range []string{"", "..", "a/../b", `a\\..`, "a..b"} {
		check(RoleModules, ".gitmodules", "[Submodule \""+name+"\"]\n\tpath = a\n")
	}
	for _, length := range []int{maxAttributeLineLength, maxAttributeLineLength + 1} {
		check(RoleAttributes, ".gitattributes", "* text\n"+strings.Repeat("x", length)+"\n")
	}
}

// Git 2.39 does not normalize URLs in fsck, so the installed Git cannot be the reference.
func TestSubmoduleURLMustBeNormalizable(t *testing.T) {
	t.Parallel()
	for isValid, urls := range map[bool][]string{
		true: {
			"https://a_b.example:0443/a%20b/../c d.git?x=/../..", "http://user:p%40ss@[::1]:8080", "https://[::1]/a", "https://example.com:/a",
			"https://example.com//../a", "https://example.com/..%2fa", "http::ssh://example.com/a", "ssh://example.com:team/a.git",
		},
		false: {
			"https://example.com:team/a.git", "https://example.com:0/a", "https://example.com:65536/a", "https://:80/a", "https://a b/c",
			"https://b\u00fccher.example/a", "https://a@b@example.com/a", "https://example.com/100%", "https://%zz@example.com/a",
			"https://example.com/../a", "https://example.com/a/./%2e%2E/..", "http::1x://example.com/a",
		},
	} {
		for _, url := range urls {
			content := fmt.Sprintf("[submodule \"a\"]\n\turl = \"%s\"\n", url)
			if err := ValidateBlob(RoleModules, []byte(content)); isValid != (err == nil) {
				t.Errorf("URL %q: ValidateBlob returned %v; expected validity %t", url, err, isValid)
			}
		}
	}
}

func TestNameWithBothRolesGetsBothChecks(t *testing.T) {
	t.Parallel()
	role, _ := classifyName([]byte(`.gitattributes:\.gitmodules`))
	for _, content := range []string{strings.Repeat("x", maxAttributeLineLength+1), "[submodule \"a\"]\nurl = -x\n"} {
		if ValidateBlob(role, []byte(content)) == nil {
			t.Errorf("ValidateBlob accepted %.40q", content)
		}
	}
}

func TestCommitRoundTrip(t *testing.T) {
	content := emptyTreeLine + "parent " + emptyBlobID.String() + "\nauthor " + validSignature +
		"\ncommitter Bo <> 5 +0545\nencoding ISO-8859-1\n\nSubject\n\nauthor in the body\n"
	commit, err := ParseCommit([]byte(content))
	if err != nil || commit.Author.Name != "Ada" || commit.Author.Time.Unix() != 1e9 || string(commit.Encode()) != content {
		t.Fatalf("ParseCommit = %+v, %v", commit, err)
	}
	commit.Author.Name = "Eve <x>\ncommitter"
	if err := validateBytes(TypeCommit, commit.Encode(), nil, func(Link) {}); err != nil {
		t.Errorf("a name with delimiters encodes to an invalid commit: %v", err)
	}
}

// FuzzCommitAndTag checks that the parsers accept what is valid, and find the links that Validate checked.
func FuzzCommitAndTag(f *testing.F) {
	for _, seed := range listSamples() {
		if seed.objectType != TypeTree {
			f.Add([]byte(seed.content))
		}
	}
	f.Fuzz(func(t *testing.T, content []byte) {
		var links []oid.ID
		addLink := func(link Link) { links = append(links, link.ID) }
		commit, commitErr := ParseCommit(content)
		if validateBytes(TypeCommit, content, nil, addLink) == nil && (commitErr != nil || !slices.Equal(links, append([]oid.ID{commit.Tree}, commit.Parents...))) {
			t.Fatalf("ParseCommit = %+v, %v; Validate found %v", commit, commitErr, links)
		}
		tag, tagErr := ParseTag(content)
		if validateBytes(TypeTag, content, nil, addLink) == nil && (tagErr != nil || !slices.Equal(links, []oid.ID{tag.Target})) {
			t.Fatalf("ParseTag = %+v, %v; Validate found %v", tag, tagErr, links)
		}
	})
}

// FuzzTree checks that validation against a base gives the verdict of a full validation, and misses no link.
func FuzzTree(f *testing.F) {
	base := []byte(encodeEntries(oid.ID{1}, "100644 a", "100644 a.b", "40000 c"))
	for _, seed := range listSamples() {
		if seed.objectType == TypeTree {
			f.Add(base, []byte(seed.content))
			f.Add(base, append(bytes.Clone(base), seed.content...))
		}
	}
	f.Fuzz(func(t *testing.T, base, content []byte) {
		checkedLinks := make(map[Link]bool)
		addLink := func(link Link) { checkedLinks[link] = true }
		if validateBytes(TypeTree, base, nil, addLink) != nil {
			return
		}
		incrementalErr := validateBytes(TypeTree, content, base, addLink)
		fullErr := validateBytes(TypeTree, content, nil, func(link Link) {
			if incrementalErr == nil && !checkedLinks[link] {
				t.Errorf("link %v is not checked", link)
			}
		})
		if (incrementalErr == nil) != (fullErr == nil) {
			t.Fatalf("incremental validation returned %v, full validation %v", incrementalErr, fullErr)
		}
	})
}

func validateBytes(objectType Type, content, validBase []byte, visit func(Link)) error {
	return Validate(objectType, delta.NewRope(content), delta.NewRope(validBase), visit)
}
