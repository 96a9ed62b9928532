package chain_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/pushcheck"
	"causal.example/causal/internal/chain/scenario"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
)

// recordCounter counts the files whose record an evaluation reads.
type recordCounter struct {
	chain.Ledger
	recordReadCount int
}

func (l *recordCounter) GetRecord(file chain.FileID) (chain.Record, bool, error) {
	l.recordReadCount++
	return l.Ledger.GetRecord(file)
}

// changeCounter counts the changes that diffs yield, and the lookups of files.
type changeCounter struct {
	chain.History
	readCount int
}

func (h *changeCounter) Diff(oldCommit, newCommit oid.ID, visit func(chain.Change) error) error {
	return h.History.Diff(oldCommit, newCommit, func(change chain.Change) error {
		h.readCount++
		return visit(change)
	})
}

func (h *changeCounter) FindFiles(commit oid.ID, key filekey.Key) ([]chain.Entry, error) {
	h.readCount++
	return h.History.FindFiles(commit, key)
}

// evaluateCounting also returns the number of changes, files and records that the evaluation read.
func (d *memoryDriver) evaluateCounting(push chain.Push, skipsTrunkChanges bool) (*chain.Plan, int, error) {
	history, ledger := &changeCounter{History: d.rules.History}, &recordCounter{Ledger: d.rules.Ledger}
	push.SkipsTrunkChanges = skipsTrunkChanges
	plan, err := pushcheck.EvaluatePush(chain.Rules{History: history, Ledger: ledger, Attributes: d.rules.Attributes}, push)
	return plan, history.readCount + ledger.recordReadCount, err
}

// evaluateBothWays returns the result of the full check, and requires that of SkipsTrunkChanges
// to equal it. Every scenario and every random history of this package pushes through it.
func (d *memoryDriver) evaluateBothWays(push chain.Push) (*chain.Plan, error) {
	chainReadCount := d.ledger.chainReadCount
	shortPlan, shortCount, shortErr := d.evaluateCounting(push, true)
	d.ledger.chainReadCount = chainReadCount
	plan, fullCount, err := d.evaluateCounting(push, false)
	if shortCount < fullCount {
		d.shortenedCount++
	}
	if err == nil && shortErr == nil {
		shortPlan.ChangesUnmergeable = plan.ChangesUnmergeable
	}
	if !reflect.DeepEqual(err, shortErr) || !reflect.DeepEqual(plan, shortPlan) {
		require.Equal(d.t, err, shortErr)
		require.Equal(d.t, plan, shortPlan)
	}
	return plan, err
}

// mergeWalk is one random history of several files in two scopes, most of whose merges Git would make.
type mergeWalk struct {
	*memoryDriver
	random   *rand.Rand
	branches []string
	// trunkTips and contents are all that the history has had so far.
	trunkTips []oid.ID
	contents  map[string][]string
	stepCount int
	counts    map[string]int
}

var mergeWalkPaths = []string{"f", "g", "h", "i", "j", "k", "l", "m", "s.txt", "t.txt"}

func TestSkippingTrunkChangesAgreesWithTheFullCheckInRandomHistories(t *testing.T) {
	t.Parallel()
	counts := map[string]int{}
	for seed := range uint64(*walkCount) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { runMergeWalk(t, seed, counts) })
	}
	t.Log(counts)
	for _, name := range []string{"shortened and accepted", "shortened and refused", "retracts"} {
		require.Positive(t, counts[name], name)
	}
}

// In this history, the trunk gains a delete together with its retracted revert.
func TestShortCheckAgreesWithTheFullCheckAfterARetractedRevertHasLanded(t *testing.T) {
	runMergeWalk(t, 483, map[string]int{})
}

func runMergeWalk(t *testing.T, seed uint64, counts map[string]int) {
	w := &mergeWalk{
		memoryDriver: runScript(t, "start g=g0 h=h0 i=i0 j=j0 k=k0 s.txt=s0 t.txt=t0\nfork A B C"),
		random:       rand.New(rand.NewPCG(seed, 3)), branches: []string{"main", "main", "A", "B", "C"},
		contents: map[string][]string{}, counts: counts,
	}
	operations := []func(string){
		w.editFiles, w.editFiles, w.editFiles, w.editFiles, w.moveFile, w.mergeTrunk, w.mergeTrunk, w.mergeTrunk,
		w.mergeAnyBranch, w.mergeAnyBranch, w.squashBranch, w.fastForward, w.retractFile,
	}
	for w.stepCount = range 2 * walkStepCount {
		switch tip := w.getTip("main"); w.stepCount {
		case walkStepCount / 2:
			w.localTips["R"], w.branches = tip, append(w.branches, "R")
			require.Empty(t, w.Push("admin", []string{"R"}, []string{"scope=release"}).Cause)
		case walkStepCount:
			w.Commit("main", []scenario.Change{{Path: ".gitattributes", Content: "s.txt lockable\n"}}, "")
			w.pushBranch("main")
		}
		w.trunkTips = append(w.trunkTips, w.getTip("main"))
		chooseElement(w.random, operations)(chooseElement(w.random, w.branches))
	}
}

func (w *mergeWalk) getTip(branch string) oid.ID { return w.ledger.branches[branch].Tip }

// pushBranch pushes with the locks of paths that are granted, and resets the branch after a refusal.
func (w *mergeWalk) pushBranch(branch string, paths ...string) {
	for _, path := range paths {
		if check := w.checkLock(branch, path, ""); check.TipContainsHead && !check.IsMergeable {
			w.grantLock(check, "alice")
			defer w.ledger.releaseLock(check.File)
		}
	}
	var options []string
	if w.random.IntN(3) == 0 {
		options = []string{"overwrite"}
	}
	shortenedCount := w.shortenedCount
	isAccepted := w.Push("alice", []string{branch}, options).Cause == ""
	if w.shortenedCount > shortenedCount {
		w.counts["shortened and "+map[bool]string{true: "accepted", false: "refused"}[isAccepted]]++
	}
	w.localTips[branch] = w.getTip(branch)
}

// editFiles commits new contents, earlier contents or deletes.
func (w *mergeWalk) editFiles(branch string) {
	var paths []string
	for index := range 1 + w.random.IntN(2) {
		path := chooseElement(w.random, mergeWalkPaths)
		if current, exists := w.getTree(w.localTips[branch])[path]; exists {
			w.contents[path] = append(w.contents[path], current.Content)
		}
		content := fmt.Sprint("v", w.stepCount, "-", index)
		if choice := w.random.IntN(8); choice == 0 {
			content = scenario.Absent
		} else if choice <= 2 && len(w.contents[path]) > 0 {
			content = chooseElement(w.random, w.contents[path])
		}
		w.Commit(branch, []scenario.Change{{Path: path, Content: content}}, "")
		paths = append(paths, path)
	}
	w.pushBranch(branch, paths...)
}

func (w *mergeWalk) moveFile(branch string) {
	tree := w.getTree(w.localTips[branch])
	source, destination := chooseElement(w.random, mergeWalkPaths), chooseElement(w.random, mergeWalkPaths)
	if tree[source].Path == "" || tree[destination].Path != "" {
		return
	}
	created := scenario.Change{Path: destination, Content: tree[source].Content}
	w.Commit(branch, []scenario.Change{{Path: source, Content: scenario.Absent}, created}, "")
	w.pushBranch(branch, source)
}

// combineTrees resolves conflicts at random, and rarely takes the wrong side of a clean file.
func (w *mergeWalk) combineTrees(branch string, source oid.ID) (changes []scenario.Change) {
	tip := w.localTips[branch]
	ours, theirs, base := w.getTree(tip), w.getTree(source), w.getTree(w.findMergeBase(tip, source))
	for _, path := range listChangedPaths(ours, theirs) {
		takesTheirs := ours[path] == base[path] || theirs[path] != base[path] && w.random.IntN(2) == 0
		if takesTheirs == (w.random.IntN(40) == 0) {
			continue
		}
		if change, exists := theirs[path]; exists {
			changes = append(changes, change)
		} else {
			changes = append(changes, scenario.Change{Path: path, Content: scenario.Absent})
		}
	}
	return changes
}

func (w *mergeWalk) mergeCommit(branch string, source oid.ID) {
	if source == w.localTips[branch] {
		return
	}
	w.addCommit(branch, chain.Commit{Parents: []oid.ID{source}}, w.combineTrees(branch, source))
	if w.random.IntN(3) == 0 {
		w.editFiles(branch)
	} else {
		w.pushBranch(branch, chooseElement(w.random, mergeWalkPaths))
	}
}

func (w *mergeWalk) mergeTrunk(branch string) {
	age := min(len(w.trunkTips)-1, max(0, w.random.IntN(20)-10))
	w.mergeCommit(branch, w.trunkTips[len(w.trunkTips)-1-age])
}

func (w *mergeWalk) mergeAnyBranch(branch string) {
	w.mergeCommit(branch, w.getTip(chooseElement(w.random, w.branches)))
}

func (w *mergeWalk) squashBranch(branch string) {
	source := w.getTip(chooseElement(w.random, w.branches))
	w.Commit(branch, w.combineTrees(branch, source), chooseElement(w.random, []string{"", source.String()}))
	w.pushBranch(branch)
}

// fastForward is a forced update if the other branch lacks the tip.
func (w *mergeWalk) fastForward(branch string) {
	w.localTips[branch] = w.getTip(chooseElement(w.random, w.branches))
	w.pushBranch(branch)
}

func (w *mergeWalk) retractFile(branch string) {
	if w.Retract("admin", branch, chooseElement(w.random, mergeWalkPaths), "").Cause == "" {
		w.counts["retracts"]++
	}
}

// startStaleBranch returns a repository where A has one edit, and lacks fileCount files that main has gained.
func startStaleBranch(t *testing.T, fileCount int) *memoryDriver {
	driver := runScript(t, "start\nfork A")
	driver.grantLock(driver.checkLock("A", "f", ""), "alice")
	driver.Commit("A", []scenario.Change{{Path: "f", Content: "v1"}}, "")
	changes := make([]scenario.Change, fileCount)
	for index := range changes {
		changes[index] = scenario.Change{Path: fmt.Sprint("props/", index), Content: fmt.Sprint("p", index)}
	}
	driver.Commit("main", changes, "")
	require.Empty(t, driver.Push("alice", []string{"A", "main"}, nil).Cause)
	return driver
}

func TestMergeReadsOnlyWhatItsAuthorChanged(t *testing.T) {
	const fileCount, maxReadCount = 5000, 30
	for _, name := range []string{"A merges main", "main merges A", "A merges main and commits"} {
		t.Run(name, func(t *testing.T) {
			driver, words := startStaleBranch(t, fileCount), strings.Fields(name)
			driver.Merge(words[0], words[2:3], nil)
			if len(words) > 3 {
				driver.Commit("A", []scenario.Change{{Path: "f", Content: "v2"}}, "")
			}
			push := driver.buildPush("alice", words[:1], nil)
			_, fullCount, fullErr := driver.evaluateCounting(push, false)
			_, shortCount, shortErr := driver.evaluateCounting(push, true)
			require.NoError(t, errors.Join(fullErr, shortErr))
			require.Greater(t, fullCount, fileCount)
			require.LessOrEqual(t, shortCount, maxReadCount)
		})
	}
}

func TestEditInAMergeDoesNotReadTheTrunkChanges(t *testing.T) {
	const fileCount = 5000
	driver := startStaleBranch(t, fileCount)
	driver.Merge("A", []string{"main"}, []scenario.Change{{Path: "f", Content: "v2"}})
	_, readCount, err := driver.evaluateCounting(driver.buildPush("alice", []string{"A"}, nil), true)
	require.NoError(t, err)
	require.Less(t, readCount, fileCount/10)
}

func TestShortCheckRefusesAMergeThatRenamesAFileWhichTheTrunkDeleted(t *testing.T) {
	driver := runScript(t, `start g=g0
fork A
edit alice A f v1
lock bob main g
commit main g=-
push bob --unlock main
lock alice A New/g
merge A main New/g=g0`)
	_, _, err := driver.evaluateCounting(driver.buildPush("alice", []string{"A"}, nil), true)
	refusal, isRefusal := errors.AsType[*chain.Refusal](err)
	require.True(t, isRefusal, "err = %v", err)
	require.Equal(t, chain.CauseDiscards, refusal.Violations[0].Cause)
}

func TestMergeOfAnOldTrunkCommitDoesNotReadAllLaterChanges(t *testing.T) {
	const fileCount = 20_000
	driver := startStaleBranch(t, 1)
	oldTip := driver.ResolveRevision("main")
	changes := make([]scenario.Change, fileCount)
	for index := range changes {
		changes[index] = scenario.Change{Path: fmt.Sprint("later/", index, ".txt"), Content: "text"}
	}
	driver.Commit("main", changes, "")
	require.Empty(t, driver.Push("alice", []string{"main"}, nil).Cause)
	driver.Merge("A", []string{oldTip}, nil)
	_, readCount, err := driver.evaluateCounting(driver.buildPush("alice", []string{"A"}, nil), true)
	require.NoError(t, err)
	require.Less(t, readCount, fileCount/10)
}

func TestMergeOfCommitsWithoutIndexedAnchorsGetsTheFullCheck(t *testing.T) {
	const fileCount = 100
	driver := startStaleBranch(t, fileCount)
	driver.ledger.lacksReuses = true
	driver.Merge("A", []string{"main"}, nil)
	_, readCount, err := driver.evaluateCounting(driver.buildPush("alice", []string{"A"}, nil), true)
	require.NoError(t, err)
	require.Greater(t, readCount, fileCount)
}
