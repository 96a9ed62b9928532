package load

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/testing/bench/protocol"
	"causal.example/causal/internal/testing/bench/record"
	"causal.example/causal/internal/testing/bench/repogen"
)

// taskBranch is a branch that forked from the trunk, and merges only the trunk.
type taskBranch struct {
	*Branch
	// pushMutex is held from building a commit on the tip until its push has an answer. It guards ownFiles and changedFiles.
	pushMutex sync.Mutex
	// ownFiles has every file in which the tip may be ahead of the trunk.
	ownFiles []int
	// changedFiles has the file of each commit other than a merge, oldest first.
	changedFiles []int
	// landingMutex is held during a landing. Two concurrent ones would have two merge bases, which the model of the trunk does not follow.
	landingMutex sync.Mutex
	// lastMerge is the revision of the last landing by merge, which has landed changedFiles[:mergedCount].
	lastMerge   oid.ID
	mergedCount int
}

func (b *taskBranch) addOwnFile(file int) {
	b.changedFiles = append(b.changedFiles, file)
	if !slices.Contains(b.ownFiles, file) {
		b.ownFiles = append(b.ownFiles, file)
	}
}

// listUnlandedEdits returns the edits that turn the tree of trunk into that of its merge with tip.
// An asset keeps the higher link, and a text file the branch's version. The driver thus
// merges at the cost of ownFiles, however stale the branch is.
func (m *mixedTraffic) listUnlandedEdits(tip, trunk Commit, ownFiles []int) (edits []repogen.Edit) {
	for _, index := range ownFiles {
		path := m.driver.Repository.GetPath(index)
		blob := tip.Tree.FindBlob(path)
		isAhead := blob != trunk.Tree.FindBlob(path)
		if isAhead && index < m.driver.Repository.AssetCount {
			file := m.driver.OpenFile(index)
			isAhead = m.findPosition(file, tip.Tree) > m.findPosition(file, trunk.Tree)
		}
		if isAhead {
			edits = append(edits, repogen.Edit{Path: path, Blob: blob})
		}
	}
	return edits
}

// mergeTrunk adds to pack a merge of the trunk into branch, whose pushMutex the caller holds.
func (m *mixedTraffic) mergeTrunk(pack *repogen.Pack, user *protocol.User, branch *taskBranch) Commit {
	tip, trunk := branch.GetTip(), m.trunk.branch.GetTip()
	edits := m.listUnlandedEdits(tip, trunk, branch.ownFiles)
	return addCommit(pack, describeCommit(user, len(edits)), trunk.Tree.Apply(edits, pack), tip, trunk)
}

// newSession returns a session of artist that concerns no single file.
func (m *mixedTraffic) newSession(metrics *metrics, artist *artist) *Session {
	return &Session{driver: m.driver, metrics: metrics, Office: artist.office, User: artist.user}
}

// planMerge draws an artist who returns to an old task and merges the trunk into its branch.
func (m *mixedTraffic) planMerge(random *rand.Rand) task {
	artist := m.pickArtist(random)
	return func(metrics *metrics, _ record.Time) error {
		branch, isLeft := <-m.staleBranches
		if !isLeft {
			branch = artist.branch
		}
		branch.pushMutex.Lock()
		defer branch.pushMutex.Unlock()
		pack := repogen.Pack{IsUnlimitedDepth: true}
		merge := m.mergeTrunk(&pack, artist.user, branch)
		return m.newSession(metrics, artist).pushTimed(kindMerge, branch.Branch, merge, pack.Encode())
	}
}

// Ways to land a branch.
const (
	landByMerge = iota
	landBySquash
	landByRebase
	landingMethodCount
)

// planLanding draws the landing of an artist's branch. The artists and the methods take turns.
func (m *mixedTraffic) planLanding(random *rand.Rand) task {
	m.landingCount++
	landingIndex := m.landingCount
	artist, notePath := m.artists[landingIndex%len(m.artists)], m.driver.Repository.GetPath(m.pickTextFile(random))
	return func(metrics *metrics, scheduled record.Time) error {
		if !artist.branch.landingMutex.TryLock() {
			metrics.addDropped()
			return nil
		}
		defer artist.branch.landingMutex.Unlock()
		if index, _ := m.trunk.branch.findRevision(artist.branch.lastMerge); index < 0 && !artist.branch.lastMerge.IsZero() {
			metrics.addDropped() // The reply to a submit before that merge is outstanding, so the base would lack it.
			return nil
		}
		method := landingIndex % landingMethodCount
		artist.branch.pushMutex.Lock()
		tip, ownFiles, changedFiles := artist.branch.GetTip(), artist.branch.ownFiles, artist.branch.changedFiles
		artist.branch.pushMutex.Unlock()
		landed, err := m.submit(m.newSession(metrics, artist), func(base Commit) *submission {
			next := newSubmission(artist.user, base)
			// The branch has carries of other artists' unlanded edits, and the landing chooses all of them.
			next.options = []string{api.PushOptionLand}
			// A new text edit keeps the landing from being empty when others have carried all of the branch's work.
			note := repogen.Edit{Path: notePath, Blob: next.pack.AddBlob(m.driver.NewText())}
			edits := m.listUnlandedEdits(tip, base, ownFiles)
			edits = append(
				slices.DeleteFunc(edits, func(edit repogen.Edit) bool { return edit.Path == notePath }),
				note,
			)
			switch method {
			case landByMerge:
				next.addMerge(tip, edits)
				for _, index := range changedFiles[artist.branch.mergedCount:] {
					next.mergedPaths = append(next.mergedPaths, m.driver.Repository.GetPath(index))
				}
			case landBySquash:
				next.addCommit(edits...)
			case landByRebase:
				for _, edit := range edits {
					next.addCommit(edit)
				}
			}
			return next
		})
		if err != nil {
			return fmt.Errorf("land %s: %w", artist.branch.Name, err)
		}
		if landed.isMerge {
			artist.branch.lastMerge, artist.branch.mergedCount = landed.revision, len(changedFiles)
		}
		metrics.addDuration(kindLanding, artist.office, m.driver.Record.GetTime()-scheduled)
		return nil
	}
}
