package load

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/testing/bench/protocol"
	"causal.example/causal/internal/testing/bench/repogen"
)

// newTestSubmissions returns a trunk, and for each path a submission that edits it on the trunk's tip.
func newTestSubmissions(paths ...string) (*trunk, []*submission) {
	user := protocol.NewUser("alice", "")
	base := NewCommit(
		&repogen.Pack{},
		user,
		[]repogen.Edit{{Path: "a", Blob: oid.ID{1}}},
		Commit{Tree: &repogen.Tree{}},
	)
	var submissions []*submission
	for index, path := range paths {
		next := newSubmission(user, base)
		next.addCommit(repogen.Edit{Path: path, Blob: oid.ID{2, byte(index)}})
		submissions = append(submissions, next)
	}
	return newTrunk(NewBranch("main", base)), submissions
}

func TestTrunkOrdersSubmitsWhoseRepliesArriveOutOfOrder(t *testing.T) {
	model, submissions := newTestSubmissions("a", "b", "c")
	tip := model.branch.GetTip()
	for _, next := range submissions {
		tip = next.buildLanding(tip)
		next.revision = tip.ID
	}
	model.acknowledge(submissions[2])
	model.acknowledge(submissions[1])
	require.Len(t, model.unplaced, 2)
	model.acknowledge(submissions[0])
	require.Empty(t, model.unplaced)
	require.Equal(t, tip.ID, model.branch.GetTip().ID)
}

func TestTrunkRejectsASubmitThatLosesTheOneBeforeIt(t *testing.T) {
	for name, secondPath := range map[string]string{"reverts another file": "b", "overwrites the same file": "a"} {
		model, submissions := newTestSubmissions("a", secondPath)
		first, second := submissions[0], submissions[1].commits[0]
		first.revision = first.getTip().ID
		// The server gives its merge the tree of the second commit.
		merge := second.description
		merge.Message = merge.GetSubject() + "\n"
		submissions[1].revision = addCommit(&repogen.Pack{}, merge, second.Tree, first.getTip(), second.Commit).ID
		model.acknowledge(first)
		model.acknowledge(submissions[1])
		require.Equal(t, submissions[1:], model.unplaced, name)
	}
}

func TestTrunkChecksTheMergeThatReplayedAProvisionalSubmit(t *testing.T) {
	for _, losesFirstSubmit := range []bool{false, true} {
		model, submissions := newTestSubmissions("a", "b")
		first, replayed := submissions[0], submissions[1]
		first.revision = first.getTip().ID
		tree := replayed.buildLanding(first.getTip()).Tree
		if losesFirstSubmit {
			tree = replayed.getTip().Tree
		}
		merge := describeCommit(replayed.user, 1)
		merge.Message, merge.Tree = "Merge a provisional push\n", tree.ID
		merge.Parents = []oid.ID{first.revision, replayed.getTip().ID}
		replayed.repliedRevision = new(repogen.Pack).AddCommit(&merge)
		history := map[oid.ID]*object.Commit{replayed.repliedRevision: {Parents: []oid.ID{first.revision, {9}}}}
		require.ErrorContains(t, replayed.resolveRevision(history), "which lacks it")
		history[replayed.repliedRevision] = &merge
		require.NoError(t, replayed.resolveRevision(history))
		model.acknowledge(first)
		model.acknowledge(replayed)
		require.Equal(t, losesFirstSubmit, len(model.unplaced) > 0)
	}
}

func TestTrunkAcceptsAReplayWithoutAReplyOnlyIfItRepeatsALandedSubmitAndChangesNothing(t *testing.T) {
	for _, defect := range []string{"", "changes the tree", "merges an unknown submit"} {
		model, submissions := newTestSubmissions("a", "b")
		repeated, later := submissions[0], submissions[1]
		landing := repeated.getTip()
		repeated.revision = landing.ID
		provisional := &object.Commit{Parents: []oid.ID{{7}, landing.ID}}
		replay := describeCommit(repeated.user, 1)
		replay.Message, replay.Tree, replay.Parents = replayMessage, landing.Tree.ID, []oid.ID{landing.ID, {8}}
		switch defect {
		case "changes the tree":
			replay.Tree = repeated.base.Tree.ID
		case "merges an unknown submit":
			provisional.Parents[1] = oid.ID{6}
		}
		later.revision = later.buildLanding(Commit{oid.ID{9}, landing.Tree, replay.Committer.Time}).ID

		model.acknowledge(later)
		model.addEmptyReplays(map[oid.ID]*object.Commit{{8}: provisional, {9}: &replay})
		model.acknowledge(repeated)

		require.Equal(t, defect != "", model.hasUnplacedSubmissions(), defect)
	}
}

// landEdit lands one edit on the tip of model.
func landEdit(model *trunk, edit repogen.Edit) {
	next := newSubmission(protocol.NewUser("bob", ""), model.branch.GetTip())
	next.addCommit(edit)
	next.revision = next.getTip().ID
	model.acknowledge(next)
}

func TestOnlyAReplayMayLandAChangeThatTheTrunkHas(t *testing.T) {
	model, submissions := newTestSubmissions("a")
	identical := submissions[0]
	landEdit(model, identical.commits[0].edits[0])
	require.Zero(t, identical.buildLanding(model.branch.GetTip()))
	identical.replayCommit = &object.Commit{Parents: []oid.ID{{}, identical.getTip().ID}}
	require.NotZero(t, identical.buildLanding(model.branch.GetTip()))
}

func TestMergeMayNotLandOnAChangeToAFileOfItsUnlandedCommits(t *testing.T) {
	model, submissions := newTestSubmissions("b")
	side := submissions[0]
	merge := newSubmission(side.user, side.base)
	merge.addMerge(side.getTip(), side.commits[0].edits)
	landEdit(model, repogen.Edit{Path: "a", Blob: oid.ID{3}})
	require.NotZero(t, merge.buildLanding(model.branch.GetTip()))
	merge.mergedPaths = []string{"a"}
	require.Zero(t, merge.buildLanding(model.branch.GetTip()))
}

func TestTrunkRemembersAnOverlapThatALaterLandingUndid(t *testing.T) {
	model, _ := newTestSubmissions()
	base := model.branch.GetTip()
	landEdit(model, repogen.Edit{Path: "b", Blob: oid.ID{3}})
	require.False(t, model.hasChangedSince(base, "a"))
	landEdit(model, repogen.Edit{Path: "a", Blob: oid.ID{3}})
	landEdit(model, repogen.Edit{Path: "a", Blob: base.Tree.FindBlob("a")})
	require.True(t, model.hasChangedSince(base, "a"))
	require.False(t, model.hasChangedSince(model.branch.GetTip(), "a"))
}

func TestWaitForARevisionOutlastsEarlierSubmitsOnly(t *testing.T) {
	model, submissions := newTestSubmissions("a", "b")
	const answerAttemptCount, expiredTimeout = 5, -time.Second
	endRequest, attemptCount := model.beginRequest(submissions[0]), 0
	require.Error(t, model.waitForSubmits(expiredTimeout, func() error {
		if attemptCount++; attemptCount == answerAttemptCount {
			endRequest()
			model.sendTimes[submissions[1]] = time.Now().Add(time.Second)
		}
		return errors.New("the revision is unknown")
	}))
	require.Equal(t, answerAttemptCount+1, attemptCount)
}

func TestSubmissionsOfOneEditShareNoCommit(t *testing.T) {
	_, submissions := newTestSubmissions("a")
	first := submissions[0]
	second := newSubmission(first.user, first.base)
	second.addCommit(first.commits[0].edits...)
	require.NotEqual(t, first.getTip().ID, second.getTip().ID)
}

func TestBurstsTripleTheQuietRateAndKeepTheAverage(t *testing.T) {
	scale, err := GetScale("studio")
	require.NoError(t, err)
	workload := scale.MixedWorkload
	const step = 100 * time.Millisecond
	var requestCount float64
	for elapsed := step / 2; elapsed < workload.Duration; elapsed += step {
		requestCount += (workload.getLockRate(elapsed) + workload.PushRate) * step.Seconds()
	}
	require.InDelta(t, 4_000, requestCount/workload.Duration.Seconds(), 1)
	peakRate := workload.getLockRate(workload.GetFirstBurstPeak()) + workload.PushRate
	require.InDelta(t, 3*(workload.getLockRate(0)+workload.PushRate), peakRate, 1)
}

func TestFileCountsCoverTheirRange(t *testing.T) {
	random, lowest, highest := rand.New(rand.NewPCG(1, 1)), maxLockedFileCount, 0
	for range 100_000 {
		count := drawFileCount(random, 2, maxLockedFileCount)
		lowest, highest = min(lowest, count), max(highest, count)
	}
	require.Equal(t, []int{2, maxLockedFileCount}, []int{lowest, highest})
}
