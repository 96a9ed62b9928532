package artist_test

import (
	"cmp"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// faultyGit runs the real git, with $BEFORE_WRITE and $AFTER_WRITE around each call that checks files out. With
// $KILL_AT_COMMIT it kills its caller when that commits a ref transaction, which it does after it has installed the files.
const faultyGit = `#!/bin/sh
case $1 in
read-tree | checkout | checkout-index | merge) ;;
update-ref)
	test -n "$KILL_AT_COMMIT" || exec "$REAL_GIT" "$@"
	while read -r line; do
		if [ "$line" = commit ]; then : >"$KILL_AT_COMMIT"; break; fi
		echo "$line"
	done | "$REAL_GIT" "$@" || exit
	test ! -e "$KILL_AT_COMMIT" || kill -9 "$PPID"
	exit ;;
*) exec "$REAL_GIT" "$@" ;;
esac
eval "$BEFORE_WRITE"
"$REAL_GIT" "$@"
status=$?
eval "$AFTER_WRITE"
exit $status
`

const (
	readme       = "Maps/readme.txt"
	savedContent = "saved during the command"
)

// largeHarbor is above the file size limit of the fault "full disk".
var largeHarbor = strings.Repeat("harbor v1", 10_000)

// runWithFault runs git-causal with faultyGit and the variable fault. The command must not report success.
// The LFS filter gets another spelling meanwhile, so that Git also writes the LFS files.
func (a artist) runWithFault(fault string, arguments ...string) {
	a.t.Helper()
	a = a.withEnvironment("GIT_CONFIG_COUNT=1", "GIT_CONFIG_KEY_0=filter.lfs.process", "GIT_CONFIG_VALUE_0=env git-lfs filter-process")
	output, err := a.withGitWrapper(faultyGit).withEnvironment(fault, "HARBOR="+a.GetPath(harbor), "SAVED="+savedContent).
		TryRun("git-causal", arguments...)
	if err == nil {
		require.Contains(a.t, output, "The working copy was not updated")
	}
}

// readWorkingTree returns the checksum of each working file other than excludedPath.
func (a artist) readWorkingTree(excludedPath string) string {
	return a.Run("sh", "-c", `find . -name .git -prune -o -type f ! -path "$0" -exec cksum {} + | sort`, "./"+cmp.Or(excludedPath, ".git"))
}

// writingCommands prepare bob's clone for a command that replaces harbor, and return its arguments.
var writingCommands = map[string]func(alice, bob artist) []string{
	"lock": func(alice, _ artist) []string {
		alice.pushManyChanges()
		return []string{"lock", "--sync", harbor}
	},
	"submit": func(alice, bob artist) []string {
		alice.pushManyChanges()
		bob.CommitFile("first.txt", "first")
		return []string{"submit"}
	},
	"merge": func(alice, _ artist) []string {
		alice.RunGit("switch", "-c", "props")
		alice.pushManyChanges()
		return []string{"merge", "props"}
	},
	"conflicting merge": func(alice, bob artist) []string {
		alice.RunGit("switch", "-c", "props")
		alice.pushManyChanges()
		bob.CommitFile(notes, "bob's notes")
		bob.runCausal("submit")
		return []string{"merge", "props"}
	},
	"unlock": func(alice, bob artist) []string {
		alice.RunGit("switch", "-c", "props")
		alice.edit(harbor, largeHarbor)
		alice.RunGit("push", "origin", "HEAD:main")
		alice.edit(harbor, "harbor v2")
		bob.runCausal("lock", "--sync", harbor)
		return []string{"unlock", harbor}
	},
	"restore": func(alice, bob artist) []string {
		revision := alice.edit(harbor, largeHarbor)
		alice.edit(harbor, "harbor v2")
		bob.RunGit("pull")
		return []string{"restore", "--overwrite", revision, harbor}
	},
	"rescue": func(alice, bob artist) []string {
		bob.WriteFile(harbor, "bob's harbor")
		alice.pushManyChanges()
		return []string{"rescue"}
	},
	"rescue in a conflict": func(alice, bob artist) []string {
		bob.WriteFile(harbor, "bob's harbor")
		bob.RunGit("stash")
		alice.edit(harbor, largeHarbor)
		bob.RunGit("pull")
		bob.RunExpectingFailure("CONFLICT", "git", "stash", "pop")
		return []string{"rescue"}
	},
	"download": func(alice, bob artist) []string {
		alice.pushManyChanges()
		bob.withEnvironment("GIT_LFS_SKIP_SMUDGE=1").RunGit("pull")
		return []string{"download"}
	},
}

// pushManyChanges deletes, creates and edits files that Git writes before and after harbor.
func (a artist) pushManyChanges() {
	a.runCausal("lock", harbor, docks)
	a.RunGit("rm", "--quiet", readme)
	for path, content := range map[string]string{harbor: largeHarbor, docks: "docks v1", "Audio/new.txt": "new", notes: "alice's notes"} {
		a.WriteFile(path, content)
	}
	a.runCausal("submit", "-m", "Change many files")
}

// expectOnlyChangeOnMain checks that path is the only difference between oldTip and the server's main.
func (a artist) expectOnlyChangeOnMain(oldTip, path string) {
	a.t.Helper()
	require.Equal(a.t, path, a.RunGit("diff", "--name-only", "--no-renames", oldTip, a.fetchMain()))
}

func (a artist) fetchMain() string {
	a.RunGit("fetch")
	return a.GetRevision("origin/main")
}

func TestFaultInAWriteLosesAndPublishesNothing(t *testing.T) {
	t.Parallel()
	faults := []struct{ name, variable string }{
		{"interrupt", `BEFORE_WRITE=kill -INT $PPID; exit 130`},
		{"kill", `AFTER_WRITE=kill -9 $PPID`},
		{"failed download", `BEFORE_WRITE=set -- -c filter.lfs.process=false "$@"`},
		{"full disk", `BEFORE_WRITE=trap '' XFSZ; ulimit -f 32`},
	}
	for name, prepare := range writingCommands {
		t.Run(name, func(t *testing.T) {
			studio := newStudio(t)
			alice, bob := studio.join("alice", "a"), studio.joinWithClone("bob", "a")
			arguments := prepare(alice, bob)
			readState := func() []string {
				return []string{bob.readWorkingTree(""), bob.RunGit("ls-files", "--stage"), bob.GetRevision("HEAD")}
			}

			for _, fault := range faults {
				if name == "submit" {
					bob.CommitFile(fault.name+".txt", "new") // The previous submit has landed before its fault.
				}
				oldState := readState()
				bob.runWithFault(fault.variable, arguments...)
				require.Equal(t, oldState, readState(), fault.name)
			}
			if name != "submit" {
				oldState := readState()
				output, err := bob.TryRun("sh", append([]string{"-c", `trap '' XFSZ; ulimit -f 32; exec git-causal "$@"`, "sh"}, arguments...)...)
				require.True(t, err != nil || strings.Contains(output, "The working copy was not updated"), output)
				require.Equal(t, oldState, readState(), "full disk, with the standard LFS filter")
			}

			oldTip := alice.fetchMain()
			if arguments[0] == "rescue" {
				bob.runCausal("rescue")
			}
			bob.WriteFile("other.txt", "other")
			bob.runCausal("submit", "-m", "Change another file")
			alice.expectOnlyChangeOnMain(oldTip, "other.txt")
		})
	}
}

func TestSaveDuringAWriteSurvives(t *testing.T) {
	t.Parallel()
	saves := map[string]string{
		"in place":  `BEFORE_WRITE=chmod u+w "$HARBOR"; printf %s "$SAVED" >"$HARBOR"`,
		"by rename": `AFTER_WRITE=printf %s "$SAVED" >"$HARBOR.tmp"; mv -f "$HARBOR.tmp" "$HARBOR"`,
	}
	for name, prepare := range writingCommands {
		for saveName, save := range saves {
			t.Run(name+" "+saveName, func(t *testing.T) {
				studio := newStudio(t)
				alice, bob := studio.join("alice", "a"), studio.joinWithClone("bob", "a")
				arguments := prepare(alice, bob)
				otherFiles := bob.readWorkingTree(harbor)

				bob.runWithFault(save, arguments...)

				bob.expectFile(harbor, savedContent)
				require.Equal(t, otherFiles, bob.readWorkingTree(harbor))
				oldTip := alice.fetchMain()
				var rescued struct{ Branch string }
				bob.readJSON(&rescued, "rescue", harbor)
				studio.expectPushed(rescued.Branch, harbor, savedContent)
				bob.WriteFile("other.txt", "other")
				bob.runCausal("submit", "-m", "Change another file")
				alice.expectOnlyChangeOnMain(oldTip, "other.txt")
			})
		}
	}
}

func TestFilesOfAKilledWriteAreNotSubmitted(t *testing.T) {
	t.Parallel()
	for _, recovery := range []string{"undo", "repeat"} {
		t.Run(recovery, func(t *testing.T) {
			studio := newStudio(t)
			alice, bob := studio.join("alice", "a"), studio.joinWithClone("bob", "a")
			arguments, oldTip := writingCommands["merge"](alice, bob), alice.fetchMain()
			bob.runWithFault("KILL_AT_COMMIT="+filepath.Join(t.TempDir(), "reached"), arguments...)
			bob.expectFile(docks, "docks v1")
			bob.WriteFile("other.txt", "other")

			refusal := bob.expectRefusal(exitLocalEdits, "submit", "-m", "Change another file")

			if recovery == "repeat" {
				bob.runCausal(arguments...)
				bob.expectFile(docks, "docks v1")
				bob.expectChanges("?? other.txt")
				return
			}
			bob.WriteFile(docks, "saved after the refusal")
			bob.runCure(refusal)
			require.Contains(t, bob.RunGit("cat-file", "--filters", "stash:"+docks), "saved after the refusal")
			bob.runCausal("submit", "-m", "Change another file")
			alice.expectOnlyChangeOnMain(oldTip, "other.txt")
		})
	}
}

func TestDeleteIsSubmittedOnceItIsNamedOrConfirmed(t *testing.T) {
	alice := newStudio(t).join("alice", "a")
	alice.runCausal("lock", crate)
	alice.Run("rm", "-r", notes, readme, "Props")

	require.NotContains(t, alice.expectRefusal(exitLocalEdits, "unlock", crate), "git causal submit")
	alice.expectRefusal(exitLocalEdits, "submit", "-m", "Clean up", "Maps")
	require.Contains(t, alice.runCausal("submit", "-m", "Clean up", notes, "Props"), "Deleted 2 files")
	alice.Run("sh", "-c", listCures(alice.expectRefusal(exitLocalEdits, "submit", "-m", "Clean up"))[1])
	require.Contains(t, alice.runCausal("submit", "-m", "Clean up"), "Deleted 1 file: "+readme)
}

func TestCommitDuringASyncStaysOnTheBranch(t *testing.T) {
	studio := newStudio(t)
	alice, bob := studio.join("alice", "a"), studio.join("bob", "a")
	alice.edit(harbor, "harbor v1")
	bob.WriteFile("other.txt", "other")
	bob.RunGit("add", "other.txt")
	commit := `env -u GIT_DIR -u GIT_WORK_TREE -u GIT_INDEX_FILE "$REAL_GIT" -C "${HARBOR%/*}" commit --quiet -m Concurrent`

	bob.runWithFault("BEFORE_WRITE="+commit, "lock", "--sync", harbor)
	bob.runCausal("lock", "--sync", harbor)

	require.Equal(t, "Concurrent\n\nother.txt", bob.RunGit("log", "--format=%s", "--name-only", "origin/main.."))
	bob.expectFile(harbor, "harbor v1")
	bob.expectChanges()
}

func TestStagedFileDoesNotHideAnUnfinishedClone(t *testing.T) {
	studio := newStudio(t)
	alice, bob := studio.join("alice", "a"), artist{studio.cluster.NewUserShell("bob"), t}
	arguments, oldTip := []string{"clone", studio.GetURL("a"), "game", "--dir=Maps"}, alice.fetchMain()
	bob.runWithFault("BEFORE_WRITE=kill -INT $PPID; exit 130", arguments...)
	game := bob.enter("game")
	game.WriteFile("other.txt", "other")
	game.RunGit("add", "other.txt")

	require.Contains(t, game.expectRefusal(exitUsage, "submit", "-m", "Add a file"), "git causal clone")
	bob.runCausal(arguments...)

	game.expectChanges("A  other.txt")
	game.runCausal("submit", "-m", "Add a file")
	alice.expectOnlyChangeOnMain(oldTip, "other.txt")
}

func TestRestoreKeepsAnEditThatIsOnlyStagedOrIsFlagged(t *testing.T) {
	t.Parallel()
	for name, command := range map[string]string{
		"staged":           `git add "$0" && git restore --source HEAD "$0"`,
		"assume-unchanged": `git update-index --assume-unchanged "$0"`,
		"skip-worktree":    `git update-index --skip-worktree "$0"`,
	} {
		t.Run(name, func(t *testing.T) {
			studio := newStudio(t)
			bob := studio.join("bob", "a")
			bob.edit(harbor, "harbor v1")
			bob.runCausal("lock", harbor)
			bob.WriteFile(harbor, "hidden edit")
			bob.Run("sh", "-c", command, harbor)

			bob.expectRefusal(exitLocalEdits, "unlock", harbor)
			bob.runCure(bob.expectRefusal(exitLocalEdits, "restore", "--overwrite", "HEAD~", harbor))
			bob.runCausal("restore", "--overwrite", "HEAD~", harbor)

			bob.expectFile(harbor, "harbor v0")
			studio.expectPushed(bob.RunGit("branch", "--list", "--format=%(refname:short)", "rescue/*"), harbor, "hidden edit")
		})
	}
}

func TestSubmitOfPathsPublishesAStagedDeleteAndNotTheUntrackedFile(t *testing.T) {
	bob := newStudio(t).join("bob", "a")
	bob.WriteFile("other.txt", "unfinished")
	bob.RunGit("add", "other.txt")
	bob.RunGit("rm", "--cached", notes)
	bob.WriteFile(".gitignore", notes)
	bob.WriteFile(notes, "private")

	bob.runCausal("submit", "-m", "Stop tracking the notes", ".gitignore", notes)

	require.Equal(t, "A\t.gitignore\nD\t"+notes, bob.RunGit("diff", "--name-status", "origin/main~", "origin/main"))
	bob.expectFile(notes, "private")
	bob.expectChanges("A  other.txt")
}
