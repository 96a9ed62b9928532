package lfspointer

import (
	"errors"
	"os/exec"
	"strings"
	"testing"
)

var (
	testOID     = strings.Repeat("0123456789abcdef", 4)
	versionLine = "version https://git-lfs.github.com/spec/v1\n"
	oidLine     = "oid sha256:" + testOID + "\n"
	canonical   = versionLine + oidLine + "size 12\n"
)

var samples = []string{
	canonical,
	strings.TrimSpace(canonical),
	strings.ReplaceAll(canonical, "\n", "\r\n"),
	strings.ReplaceAll(canonical, "\n", "\n\n"),
	"\n " + canonical,
	"\ufeff" + canonical,
	strings.Replace(canonical, "git-lfs.github", "hawser.github", 1),
	strings.Replace(canonical, "v1", "v2", 1),
	strings.Replace(canonical, "abcdef", "ABCDEF", 1),
	strings.Replace(canonical, "abcdef", "abcde", 1),
	strings.Replace(canonical, "sha256", "sha1", 1),
	versionLine + "ext-0-crypt sha256:" + testOID + "\n" + oidLine + "size 12\n",
	versionLine + "ext-0-crypt text\n" + oidLine + "size 12\n",
	versionLine + "ext-0-+ sha256:" + testOID + "\n" + oidLine + "size 12\n",
	versionLine + "ext-0-a sha256:" + testOID + "\next-0-b sha256:" + testOID + "\n" + oidLine + "size 12\n",
	versionLine + "other value\n" + oidLine + "size 12\n",
	versionLine + oidLine + "size -1\n",
	versionLine + oidLine + "size +12\n",
	versionLine + oidLine + "size 99999999999999999999\n",
	versionLine + oidLine,
	versionLine + "size 12\n" + oidLine,
	canonical + "size 12\n",
	"plain text\n",
}

func TestParseAgreesWithGitLFS(t *testing.T) {
	for _, sample := range samples {
		command := exec.Command("git-lfs", "pointer", "--check", "--stdin")
		command.Dir, command.Stdin = t.TempDir(), strings.NewReader(sample)
		err := command.Run()
		if errors.Is(err, exec.ErrNotFound) {
			t.Fatal("git-lfs is missing; install it with: apt-get install git-lfs")
		}
		pointer, isPointer := Parse([]byte(sample))
		if isPointer != (err == nil) || isPointer && pointer != (Pointer{OID: testOID, Size: 12}) {
			t.Errorf("Parse(%q) = %v, %v; git-lfs returned %v", sample, pointer, isPointer, err)
		}
	}
}

func TestHasConflictMarkers(t *testing.T) {
	side := oidLine + "size 12\n"
	conflict := versionLine + "<<<<<<< HEAD\n" + side + "=======\n" + side + ">>>>>>> props\n"
	cases := map[string]bool{
		conflict: true,
		strings.ReplaceAll(conflict, "\n", "\r\n"):                               true,
		strings.Replace(conflict, "=======", "||||||| base\n"+side+"=======", 1): true,
		canonical:                           false,
		"How to resolve this:\n" + conflict: false,
		"<<<<<<< HEAD\nsize 1\n=======\nsize 2\n>>>>>>> props\n": false,
	}
	for content, expected := range cases {
		if actual := HasConflictMarkers([]byte(content)); actual != expected {
			t.Errorf("HasConflictMarkers(%q) = %v", content, actual)
		}
	}
}

// FuzzParse checks that a pointer survives canonical encoding, and is never also a conflict.
func FuzzParse(f *testing.F) {
	for _, sample := range samples {
		f.Add([]byte(sample))
	}
	f.Fuzz(func(t *testing.T, content []byte) {
		isConflict := HasConflictMarkers(content)
		if pointer, isPointer := Parse(content); isPointer {
			if again, _ := Parse(pointer.Encode()); again != pointer || !IsValidOID(pointer.OID) || pointer.Size < 0 || isConflict {
				t.Fatalf("Parse returned %v, then %v; isConflict is %v", pointer, again, isConflict)
			}
		}
	})
}
