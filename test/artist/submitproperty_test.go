package artist_test

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/testing/testcluster"
)

var submitWalkCount = flag.Uint64("submit-walks", 8, "the number of seeds of each random test of submits and replays")

// fileContents maps paths to their only line. An absent file has "" or no entry.
type fileContents map[string]string

func (f fileContents) applyChanges(changes ...fileContents) fileContents {
	result := maps.Clone(f)
	for _, change := range changes {
		maps.Copy(result, change)
	}
	maps.DeleteFunc(result, func(_, line string) bool { return line == "" })
	return result
}

// submitWalk is a seeded random history of one branch. alice submits and rarely pulls, and bob changes the branch
// beside her. The model knows only the changes that they made: an acknowledged submit applies each of hers once, in order.
type submitWalk struct {
	random     *rand.Rand
	branch     string
	alice, bob artist
	steps      []string

	// branchFiles is the expected content of the branch at the majority, and localFiles is that of alice's HEAD.
	branchFiles, localFiles fileContents
	// changes are alice's, of which the majority has the first landedCount.
	changes     []fileContents
	landedCount int
	// previousLines has, for each of changes, the versions that it replaced.
	previousLines []fileContents
	// undoableLines and revertibleLines are the versions to which alice and bob can return a file.
	undoableLines, revertibleLines fileContents
}

func startSubmitWalk(s *studio, seed uint64, aliceReplica string) *submitWalk {
	w := &submitWalk{
		random: rand.New(rand.NewPCG(seed, 0)), branch: fmt.Sprint("walk-", seed), bob: s.join("bob", "a"),
		branchFiles: fileContents{}, undoableLines: fileContents{}, revertibleLines: fileContents{},
	}
	w.bob.RunGit("switch", "--create", w.branch)
	w.pushAsBob(fileContents{"walk/0.txt": "base 0", "walk/1.txt": "base 1", "walk/2.txt": "base 2", "walk/bob.txt": "base"})
	w.alice, w.localFiles = artist{s.Clone("alice", aliceReplica, "--branch", w.branch), s.t}, w.branchFiles
	return w
}

// logStep returns a text that no other step has.
func (w *submitWalk) logStep(description ...any) string {
	w.steps = append(w.steps, fmt.Sprintln(description...))
	return fmt.Sprint("step-", len(w.steps))
}

func (w *submitWalk) commitChange(user artist, change fileContents) {
	for path, line := range change {
		if line == "" {
			user.RunGit("rm", "--quiet", path)
		} else {
			user.WriteFile(path, line+"\n")
		}
	}
	user.RunGit("add", "walk")
	user.RunGit("commit", "--message", w.logStep("commit", change))
}

func (w *submitWalk) pushAsBob(change fileContents) {
	w.commitChange(w.bob, change)
	w.logStep("bob pushes")
	w.bob.RunGit("push", "--no-verify", "origin", w.branch)
	w.branchFiles = w.branchFiles.applyChanges(change)
}

func (w *submitWalk) recordChange(change fileContents) {
	previous := fileContents{}
	for path := range change {
		previous[path] = w.localFiles[path]
	}
	maps.Copy(w.undoableLines, previous)
	w.changes, w.previousLines = append(w.changes, change), append(w.previousLines, previous)
	w.localFiles = w.localFiles.applyChanges(change)
}

// drawChange edits, creates or deletes two files.
func (w *submitWalk) drawChange() fileContents {
	change := fileContents{}
	for _, index := range w.random.Perm(6)[:2] {
		path := fmt.Sprintf("walk/%d.txt", index)
		if change[path] = fmt.Sprint("line ", index, " ", len(w.steps)); w.localFiles[path] != "" && w.random.IntN(4) == 0 {
			change[path] = ""
		}
	}
	return change
}

// drawUndo removes one entry from lines and returns it, unless current has that version.
func (w *submitWalk) drawUndo(lines, current fileContents) (path, line string, exists bool) {
	if len(lines) == 0 {
		return "", "", false
	}
	path = slices.Sorted(maps.Keys(lines))[w.random.IntN(len(lines))]
	line = lines[path]
	delete(lines, path)
	return path, line, line != current[path]
}

func (w *submitWalk) editAsAlice() {
	change := w.drawChange()
	w.commitChange(w.alice, change)
	w.recordChange(change)
}

func (w *submitWalk) undoAsAlice() {
	if path, line, exists := w.drawUndo(w.undoableLines, w.localFiles); exists {
		w.commitChange(w.alice, fileContents{path: line})
		w.recordChange(fileContents{path: line})
		delete(w.undoableLines, path)
	}
}

// pickAndUndo has alice cherry-pick a new commit of the branch, and revert one of its files.
func (w *submitWalk) pickAndUndo() {
	name := w.logStep("cherry-pick")
	change := fileContents{"walk/" + name + "-a.txt": name + " a", "walk/" + name + "-b.txt": name + " b"}
	w.editAsBob()
	w.pushAsBob(change)
	w.alice.RunGit("fetch", w.bob.Directory, w.branch)
	w.alice.RunGit("cherry-pick", "FETCH_HEAD")
	clear(w.undoableLines)
	w.recordChange(change)
	w.undoAsAlice()
}

func (w *submitWalk) mergeTopic() {
	name := w.logStep("merge")
	change := fileContents{"walk/" + name + ".txt": name}
	w.alice.RunGit("switch", "--create", name)
	w.commitChange(w.alice, change)
	w.alice.RunGit("switch", w.branch)
	w.alice.RunGit("merge", "--no-ff", name)
	w.recordChange(change)
}

func (w *submitWalk) pushBackup() {
	w.alice.RunGit("push", "--no-verify", "origin", "HEAD:refs/heads/"+w.branch+"-"+w.logStep("backup"))
}

func (w *submitWalk) editAsBob() {
	w.pushAsBob(fileContents{"walk/bob.txt": fmt.Sprint("bob ", len(w.steps))})
}

// revertAsBob undoes a landed change of a file that alice has not changed again.
func (w *submitWalk) revertAsBob() {
	path, line, exists := w.drawUndo(w.revertibleLines, w.branchFiles)
	if _, isChanged := w.getUnlandedBase()[path]; exists && !isChanged {
		w.pushAsBob(fileContents{path: line})
	}
}

// getUnlandedBase returns the versions that alice's unlanded changes start from.
func (w *submitWalk) getUnlandedBase() fileContents {
	base := fileContents{}
	for _, previous := range slices.Backward(w.previousLines[w.landedCount:]) {
		maps.Copy(base, previous)
	}
	return base
}

// hasOverlap reports whether the branch has changed a file of alice's unlanded changes.
func (w *submitWalk) hasOverlap() bool {
	for path, line := range w.getUnlandedBase() {
		if w.branchFiles[path] != line {
			return true
		}
	}
	return false
}

func (w *submitWalk) runRandomSteps(steps ...func()) {
	for range 1 + w.random.IntN(3) {
		steps[w.random.IntN(len(steps))]()
	}
}

func (w *submitWalk) readBranch() fileContents {
	w.bob.RunGit("pull", "--ff-only", "origin", w.branch)
	actual := fileContents{}
	for path := range strings.FieldsSeq(w.bob.RunGit("ls-files", "walk")) {
		actual[path] = strings.TrimSpace(w.bob.ReadFile(path))
	}
	return actual
}

// mergeChanges returns files with the net result of w.changes[start:end]. A file that those only change and restore stays, as in Git.
func (w *submitWalk) mergeChanges(files fileContents, start, end int) fileContents {
	base, final := fileContents{}, fileContents{}
	for index := start; index < end; index++ {
		maps.Copy(final, w.changes[index])
		maps.Copy(base, w.previousLines[start+end-1-index])
	}
	maps.DeleteFunc(final, func(path, line string) bool { return line == base[path] })
	return files.applyChanges(final)
}

// hasConflict reports whether the branch and alice's unlanded changes give a file two new versions.
func (w *submitWalk) hasConflict() bool {
	for path, line := range w.getUnlandedBase() {
		if theirs, ours := w.branchFiles[path], w.localFiles[path]; theirs != line && ours != line && theirs != ours {
			return true
		}
	}
	return false
}

// hasRevertOfChangedFile reports whether alice's unlanded changes restore a file that the branch has changed.
// isDropped reports that the branch has a version which she has undone, and which a merge would keep.
func (w *submitWalk) hasRevertOfChangedFile() (hasRevert, isDropped bool) {
	for path, line := range w.getUnlandedBase() {
		if theirs := w.branchFiles[path]; theirs != line && w.localFiles[path] == line {
			hasRevert = true
			isDropped = isDropped || slices.ContainsFunc(w.changes[w.landedCount:], func(change fileContents) bool {
				ours, isChanged := change[path]
				return isChanged && ours == theirs
			})
		}
	}
	return hasRevert, isDropped
}

// submitToMajority runs a git command as alice, and checks the branch against its exit status.
func (w *submitWalk) submitToMajority(arguments ...string) (isAcknowledged bool) {
	output, err := w.alice.TryRun("git", arguments...)
	w.logStep(arguments, output)
	if err == nil {
		require.False(w.alice.t, w.hasConflict(), "%s: a submit that overwrites bob's change was accepted: %s", w.branch, w.steps)
		_, isDropped := w.hasRevertOfChangedFile()
		require.False(w.alice.t, isDropped, "%s: a submit whose revert was dropped was accepted: %s", w.branch, w.steps)
		w.branchFiles = w.mergeChanges(w.branchFiles, w.landedCount, len(w.changes))
		w.revertibleLines = w.getUnlandedBase()
		w.landedCount = len(w.changes)
	}
	require.Equal(w.alice.t, w.branchFiles, w.readBranch(), "%s: %s", w.branch, w.steps)
	return err == nil
}

// submitUntilLanded submits with stock Git or git causal, which must refuse only a true conflict, or a revert of a file that the branch has changed.
func (w *submitWalk) submitUntilLanded() {
	if w.random.IntN(4) == 0 && !w.hasOverlap() {
		w.logStep("pull")
		if _, err := w.alice.TryRun("git", "pull", "--no-rebase"); err != nil {
			w.alice.RunGit("merge", "--abort")
		} else {
			defer w.resetAlice()
		}
	}
	if w.random.IntN(4) > 0 {
		if w.submitToMajority("push", "--no-verify", "origin", "HEAD:refs/for/"+w.branch) {
			return
		}
	}
	w.mergeBranchSometimes()
	isAcknowledged := w.submitToMajority("causal", "submit")
	hasRevert, _ := w.hasRevertOfChangedFile()
	require.True(w.alice.t, isAcknowledged || w.hasConflict() || hasRevert, "%s: a submit without a conflict was refused: %s", w.branch, w.steps)
	w.resetAlice()
}

// mergeBranchSometimes runs "git causal merge" after an even number of steps, unless a conflict is possible.
func (w *submitWalk) mergeBranchSometimes() {
	if len(w.steps)%2 == 0 && !w.hasOverlap() {
		w.logStep("causal merge", w.alice.runCausal("merge"))
	}
}

func (w *submitWalk) resetAlice() {
	w.alice.RunGit("fetch")
	w.alice.RunGit("reset", "--hard", "origin/"+w.branch)
	w.localFiles, w.landedCount = w.branchFiles, len(w.changes)
	clear(w.undoableLines)
}

func TestRandomSubmitsLeaveTheContentThatUsersSent(t *testing.T) {
	t.Parallel()
	for seed := range *submitWalkCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			w := startSubmitWalk(newStudio(t), seed, "b")
			w.editAsAlice()
			for range 4 {
				w.editAsBob()
				w.submitUntilLanded()
				w.runRandomSteps(w.undoAsAlice, w.revertAsBob, w.editAsAlice)
				w.runRandomSteps(w.editAsAlice, w.undoAsAlice, w.mergeTopic, w.mergeTopic, w.pickAndUndo, w.pushBackup)
			}
			w.submitUntilLanded()
		})
	}
}

// runCutOffSteps returns the number of alice's changes at each push that her cut-off replica acknowledged.
func (w *submitWalk) runCutOffSteps(majorityURL string) (acknowledgedCounts []int) {
	w.editAsBob()
	w.editAsAlice()
	for round := range 3 {
		if round < 2 && w.random.IntN(2) == 0 {
			w.submitToMajority("push", "--no-verify", majorityURL, "HEAD:refs/for/"+w.branch)
		}
		w.runRandomSteps(w.editAsAlice, w.undoAsAlice, w.undoAsAlice, w.revertAsBob, w.revertAsBob, w.mergeTopic, w.pickAndUndo)
		prefix := []string{api.BranchRefPrefix, api.SubmitRefPrefix}[w.random.IntN(2)]
		output, err := w.alice.TryRun("git", "push", "--no-verify", "origin", "HEAD:"+prefix+w.branch)
		if w.logStep("cut-off push to", prefix, output); err == nil {
			acknowledgedCounts = append(acknowledgedCounts, len(w.changes))
		}
	}
	return acknowledgedCounts
}

func TestRandomReplaysLeaveTheContentThatUsersSentOrDiverge(t *testing.T) {
	t.Parallel()
	s := seedStudio(t, testcluster.Start(t, testcluster.Options{ProxyAllLinks: true}))
	var walks []*submitWalk
	for seed := range *submitWalkCount {
		w := startSubmitWalk(s, seed, "c")
		if walks = append(walks, w); seed%3 == 0 {
			w.editAsBob() // The cut-off replica then merges alice's submits.
		}
	}
	walks[0].alice.RunGit("fetch")
	s.cluster.Partition("c")
	s.cluster.WaitForQuorumLoss("c")
	s.cluster.WaitForReplicas("a", "b")
	acknowledgedCounts := make([][]int, len(walks))
	for index, w := range walks {
		acknowledgedCounts[index] = w.runCutOffSteps(s.GetURL("a"))
	}
	// Entries are replayed in order, so this branch appears last.
	walks[0].alice.RunGit("push", "origin", "origin/main:refs/heads/last")
	s.cluster.Heal()
	testcluster.WaitUntil(t, "the end of the replay", func() bool {
		branch, _, err := s.NewClient("admin", "a").GetBranch(t.Context(), "last")
		return err == nil && branch.Tip != ""
	})
	divergedRefs, _, err := s.NewClient("admin", "a").ListDiverged(t.Context(), "alice")
	require.NoError(t, err)

	for index, w := range walks {
		// After a diverged push, the same user's later ones diverge too.
		results, start := []fileContents{w.branchFiles}, w.landedCount
		for _, count := range acknowledgedCounts[index] {
			end := max(start, count)
			results, start = append(results, w.mergeChanges(results[len(results)-1], start, end)), end
		}
		if !slices.ContainsFunc(divergedRefs, func(ref api.DivergedRef) bool { return ref.Branch == w.branch }) {
			require.Equal(t, results[len(results)-1], w.readBranch(), "%s: %s", w.branch, w.steps)
			continue
		}
		require.Contains(t, results[:len(results)-1], w.readBranch(), "%s: %s", w.branch, w.steps)
		require.True(t, w.hasOverlap() || slices.Contains(w.steps, "merge\n"), "%s diverged without a cause: %s", w.branch, w.steps)
	}
}
