package artist_test

import (
	"flag"
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/testing/testcluster"
)

var (
	interferenceSeed  = flag.Uint64("interference-seed", 1, "the seed of TestServerGainsOnlyChosenChangesWhateverRunsBesideACommand")
	interferenceSteps = flag.Int("interference-steps", 1, "the number of random steps that the same test adds to those of a commit")
)

// interferingGit logs each call, and runs $ACTION in $CLONE before call number $OCCURRENCE of $SUBCOMMAND.
// Exit code 99 of $ACTION fails that call.
const interferingGit = `#!/bin/sh
echo "$1" >>"$CALL_LOG"
if [ "$1" = "$SUBCOMMAND" ] && [ "$(grep -cxe "$1" "$CALL_LOG")" -ge "$OCCURRENCE" ] && mkdir "$CALL_LOG.done" 2>/dev/null; then
	(cd "$CLONE" && env -u GIT_DIR -u GIT_WORK_TREE -u GIT_INDEX_FILE sh -c "$ACTION") </dev/null >/dev/null 2>&1
	test $? != 99 || exit 128
fi
exec "$REAL_GIT" "$@"
`

// prepareRound makes the state of round $0. Each file has one line: its role, and the round.
// The server's main has a commit that the clone has not pulled, branch wip is private, and the stash conflicts with HEAD.
const prepareRound = `
commit() { role=$1; shift; for path; do echo "$role $0" >"$path"; done; git add --all; git commit -qm "$role"; }
git switch -qf main; git fetch -q; git reset -q --hard origin/main; git clean -qfd; git stash clear; rm -f renamed.txt
echo "private $0" >>conflict.txt; git add conflict.txt; git stash -q
commit base a.txt b.txt conflict.txt colleague.txt
git switch -qC wip; commit private wip.txt
git switch -qC "ready$0" main; commit chosen ready.txt
git switch -q --detach main; commit colleague colleague.txt "colleague$0.txt"
git push -q --no-verify origin HEAD:main "ready$0"; git switch -q main
echo "chosen $0" | tee a.txt >b.txt; echo "chosen $0" >new.txt
`

var interferences = map[string]string{
	"save":      `echo "chosen saved" >a.txt`,
	"switch":    `git switch wip`,
	"pull":      `git pull --ff-only`,
	"stash":     `git stash`,
	"stash pop": `git stash pop`,
	"rename":    `mv a.txt renamed.txt`,
	"error":     `exit 99`,
}

// committingCommand is a command that makes a commit which a later submit publishes.
type committingCommand struct {
	name, preparation, arguments string
	hasHook                      bool
	// commitSteps store the files and make the commit. Every run covers them.
	commitSteps []gitCall
}

// gitCall names a step of a command. Calls of different subcommands can run in any order.
type gitCall struct {
	subcommand string
	occurrence int
}

// withInterference returns a shell with interferingGit, which logs to logPath.
func (a artist) withInterference(action string, step gitCall, logPath string) artist {
	action = "PATH=" + a.Run("printenv", "PATH") + "; " + action
	return a.withGitWrapper(interferingGit).withEnvironment("CALL_LOG="+logPath, "CLONE="+a.Directory, "ACTION="+action,
		"SUBCOMMAND="+step.subcommand, fmt.Sprint("OCCURRENCE=", step.occurrence))
}

// runRound runs command with action before step, unless that is zero, and then submits. It returns the command's Git calls.
func (a artist) runRound(round int, command committingCommand, action string, step gitCall) (calls []gitCall) {
	a.Run("sh", "-ec", prepareRound+command.preparation, fmt.Sprint(round))
	oldTip, logPath := a.GetRevision("origin/main"), filepath.Join(a.t.TempDir(), "calls")
	wrapped := a.withInterference(action, step, logPath)

	output, err := wrapped.TryRun("sh", "-c", "git-causal "+command.arguments, fmt.Sprint(round))
	if step == (gitCall{}) {
		require.NoError(a.t, err, output)
	}
	// No commit that the command has left on the branch may publish more.
	_, _ = a.TryRun("sh", "-c", `test "$(git branch --show-current)" = main && git causal submit`)

	context := fmt.Sprintf("%s before call %v:\n%s", action, step, output)
	a.expectOnlyChosenChanges(oldTip, context)
	log, err := os.ReadFile(logPath)
	require.NoError(a.t, err)
	counts := map[string]int{}
	for _, subcommand := range slices.Sorted(strings.FieldsSeq(string(log))) {
		counts[subcommand]++
		calls = append(calls, gitCall{subcommand, counts[subcommand]})
	}
	return calls
}

// expectOnlyChosenChanges checks what the server's main has gained since oldTip.
func (a artist) expectOnlyChosenChanges(oldTip, context string) {
	tip := a.fetchMain()
	statusByPath := map[string]string{}
	for line := range strings.Lines(a.RunGit("diff", "--name-status", "--no-renames", oldTip, tip)) {
		fields := strings.Fields(line)
		statusByPath[fields[1]] = fields[0]
	}
	for path, status := range statusByPath {
		if status != "D" {
			require.Contains(a.t, a.RunGit("show", tip+":"+path), "chosen", "%s after %s", path, context)
		} else {
			require.True(a.t, path == "a.txt" && statusByPath["renamed.txt"] != "", "%s was deleted after %s", path, context)
		}
	}
	require.Equal(a.t, statusByPath["a.txt"] == "", statusByPath["b.txt"] == "", "half of the work landed after %s", context)
}

func TestServerGainsOnlyChosenChangesWhateverRunsBesideACommand(t *testing.T) {
	t.Parallel()
	const commitWork = "git add --all; git commit -qm Work\n"
	for _, command := range []committingCommand{
		{name: "submit", arguments: "submit -m Work", commitSteps: []gitCall{{"update-index", 1}, {"update-ref", 1}}},
		{name: "submit of paths with a hook", arguments: "submit -m Work '{a,b,renamed}*.txt'", hasHook: true,
			commitSteps: []gitCall{{"update-index", 1}, {"commit", 1}}},
		{name: "merge", preparation: commitWork, arguments: `merge "ready$0"`},
	} {
		for name, action := range interferences {
			t.Run(command.name+"/"+name, func(t *testing.T) {
				alice := newStudio(t).joinWithClone("alice", "a")
				if command.hasHook {
					testcluster.WriteProgram(t, alice.GetPath(".git/hooks/pre-commit"), "#!/bin/sh\n")
				}
				hash := fnv.New64()
				_, _ = hash.Write([]byte(t.Name()))
				random := rand.New(rand.NewPCG(*interferenceSeed, hash.Sum64()))
				calls := alice.runRound(0, command, action, gitCall{})

				steps := slices.Clone(command.commitSteps)
				require.Subset(t, calls, steps)
				for range *interferenceSteps {
					steps = append(steps, calls[random.IntN(len(calls))])
				}
				for index, step := range steps {
					alice.runRound(index+1, command, action, step)
				}
			})
		}
	}
}

func TestSubmitPushesOnlyTheChangesOfAHookThatAreWithinItsSelection(t *testing.T) {
	s := newStudio(t)
	alice := s.joinWithClone("alice", "a")
	hookPath, oldTip := alice.GetPath(".git/hooks/pre-commit"), alice.GetRevision("HEAD")
	testcluster.WriteProgram(t, hookPath, "#!/bin/sh\necho formatted >"+notes+" && git add "+notes+"\n")
	alice.WriteFile(notes, "edited\n")
	alice.WriteFile("private.txt", "private\n")

	alice.runCausal("submit", "-m", "Edit", notes)

	alice.expectOnlyChangeOnMain(oldTip, notes)
	s.expectPushed("main", notes, "formatted\n")
	alice.expectChanges("?? private.txt")

	require.NoError(t, os.Remove(hookPath))
	testcluster.WriteProgram(t, hookPath, "#!/bin/sh\ngit add --all\n")
	alice.WriteFile(notes, "edited again\n")
	oldTip = alice.GetRevision("HEAD")

	refusal := alice.expectRefusal(exitLocalEdits, "submit", "-m", "Edit", notes)

	require.Equal(t, oldTip, alice.fetchMain())
	require.Contains(t, alice.runCure(refusal), "private.txt")
	alice.Run("sh", "-c", listCures(refusal)[1])
	s.expectPushed("main", "private.txt", "private\n")
	alice.expectChanges()
}

func TestSubmitCommitsNoFileThatAStashHasRestoredAfterItWasRead(t *testing.T) {
	alice := newStudio(t).joinWithClone("alice", "a")
	oldTip := alice.GetRevision("HEAD")
	alice.WriteFile(notes, "stashed\n")

	wrapped := alice.withInterference("git stash", gitCall{"update-ref", 1}, filepath.Join(t.TempDir(), "calls"))
	output := wrapped.RunExpectingFailure("restored "+notes, "git-causal", "submit", "-m", "Edit")

	require.Equal(t, oldTip, alice.fetchMain(), output)
	alice.expectChanges()
}
