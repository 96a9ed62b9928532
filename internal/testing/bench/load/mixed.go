package load

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/gitproto"
	"causal.example/causal/internal/testing/bench/protocol"
	"causal.example/causal/internal/testing/bench/record"
	"causal.example/causal/internal/testing/bench/repogen"
)

// branchesPerPush bounds one push of the clients' new branches.
const branchesPerPush = 500

// artist is a client of the workload "mixed", with its own user, connections and branch.
// Like a person with several tools open, it may have several requests in flight.
type artist struct {
	// userIndex is the index in Driver.Users.
	userIndex int
	user      *protocol.User
	office    int
	branch    *taskBranch
}

// mixedTraffic is the workload "mixed".
type mixedTraffic struct {
	driver   *Driver
	workload Workload
	trunk    *trunk
	// startTree is the trunk's tree before the run. It has link 0 of every asset that is not editable.
	startTree *repogen.Tree
	artists   []*artist
	// staleBranches has a branch for each scheduled merge, so that those stay as stale at the end as at the start.
	staleBranches chan *taskBranch
	bulkRounds    []*bulkRound
	landingCount  int

	mutex   sync.Mutex
	fetches []fetchedTip
}

// prepareMixedTraffic creates the clients with their branches, and computes the bulk edits.
func (d *Driver) prepareMixedTraffic(ctx context.Context, workload Workload) (*mixedTraffic, error) {
	m := &mixedTraffic{driver: d, workload: workload, trunk: newTrunk(d.GetMain())}
	m.startTree = d.GetMain().GetTip().Tree
	artistCount := len(d.Users) - 1 // The last user does the bulk edits.
	const poissonMargin = 1.1
	mergeCount := int(poissonMargin * workload.Mix.MergeRate * (workload.Warmup + workload.Duration).Seconds())
	branches, err := m.createStaleBranches(ctx, artistCount+mergeCount)
	if err != nil {
		return nil, fmt.Errorf("create the clients' branches: %w", err)
	}
	for index, branch := range branches[:artistCount] {
		m.artists = append(m.artists, m.newArtist(index, branch))
	}
	m.staleBranches = make(chan *taskBranch, mergeCount)
	for _, branch := range branches[artistCount:] {
		m.staleBranches <- branch
	}
	close(m.staleBranches)
	return m, m.prepareBulkRounds()
}

// newArtist puts the even user indexes in the far office, and deals the others to the remaining offices.
func (m *mixedTraffic) newArtist(userIndex int, branch *taskBranch) *artist {
	office, officeCount := m.workload.Mix.FarOffice, len(m.driver.Offices)
	if userIndex%2 == 1 && officeCount > 1 {
		office = (office + 1 + userIndex/2%(officeCount-1)) % officeCount
	}
	return &artist{userIndex, m.driver.Users[userIndex].WithOwnConnection(), office, branch}
}

// createStaleBranches pushes count branches, each with one text commit on a random fork point.
func (m *mixedTraffic) createStaleBranches(ctx context.Context, count int) ([]*taskBranch, error) {
	driver, random := m.driver, m.driver.newRandom()
	branches := make([]*taskBranch, 0, count)
	var pushes []protocol.Push
	for len(branches) < count {
		pack := repogen.Pack{IsUnlimitedDepth: true}
		push := protocol.Push{
			Options: []string{"scope=" + api.DefaultScope}, RequestID: driver.NewRequestID(), Timeout: BulkPushTimeout,
		}
		for range min(branchesPerPush, count-len(branches)) {
			fork := driver.Repository.ForkPoints[random.IntN(len(driver.Repository.ForkPoints))]
			file := m.pickTextFile(random)
			edit := repogen.Edit{Path: driver.Repository.GetPath(file), Blob: pack.AddBlob(driver.NewText())}
			branch := m.addBranch(NewCommit(&pack, driver.StandingUser, []repogen.Edit{edit}, Commit{ID: fork.ID, Tree: fork.Tree}))
			branch.addOwnFile(file)
			branches = append(branches, branch)
			push.Commands = append(
				push.Commands,
				gitproto.Command{Ref: "refs/heads/" + branch.Name, New: branch.GetTip().ID},
			)
		}
		push.Pack = pack.Encode()
		pushes = append(pushes, push)
	}
	return branches, RunConcurrently(ctx, len(pushes), branchPushConcurrency, func(_ context.Context, index int) error {
		_, _, err := driver.sendPush(0, driver.StandingUser, pushes[index], nil)
		return err
	})
}

// addBranch names a new branch and makes it known to VerifyReplicas and to later runs. The caller pushes it.
func (m *mixedTraffic) addBranch(tip Commit) *taskBranch {
	branch := NewBranch("task/"+m.driver.NewRequestID(), tip)
	branch.Origin = &repogen.Branch{Name: branch.Name, Tip: tip.ID}
	m.driver.branchesByName[branch.Name] = branch
	return &taskBranch{Branch: branch}
}

func (m *mixedTraffic) pickTextFile(random *rand.Rand) int {
	repository := m.driver.Repository
	return repository.AssetCount + random.IntN(repository.Size.FileCount-repository.AssetCount)
}

func (m *mixedTraffic) pickArtist(random *rand.Rand) *artist {
	return m.artists[random.IntN(len(m.artists))]
}

func (m *mixedTraffic) listStreams(ctx context.Context) []stream {
	workload := m.workload
	return []stream{
		{workload.getPeakLockRate(), m.planLock},
		{
			workload.PushRate,
			func(random *rand.Rand, elapsed time.Duration) task { return m.planEdit(ctx, random, elapsed) },
		},
		{workload.Mix.CheckRate, m.planCheck},
		newSteadyStream(workload.FetchRate, m.planFetch),
		newSteadyStream(workload.ListRate, m.driver.planList),
		newSteadyStream(workload.Mix.MergeRate, m.planMerge),
		newSteadyStream(workload.Mix.LandingRate, m.planLanding),
	}
}

func (m *mixedTraffic) checkResults() {
	if err := m.fetchEmptyReplays(m.newSession(nil, m.artists[0])); err != nil {
		m.driver.Record.AddViolation("read the trunk's replays: %v", err)
	}
	for _, submission := range m.trunk.unplaced {
		m.driver.Record.AddViolation(
			"the submit of %s was answered with revision %s, which is not its landing on the trunk",
			submission.getTip().ID,
			submission.revision,
		)
	}
	for _, tip := range m.trunk.repliedTips {
		if index, _ := m.trunk.branch.findRevision(tip); index < 0 {
			m.driver.Record.AddViolation("a repeated submit was answered with revision %s, which was never the trunk's tip", tip)
		}
	}
	m.checkFetchedTips()
	for _, round := range m.bulkRounds {
		if err := m.checkBulkHeads(round); err != nil {
			m.driver.Record.AddViolation("%v", err)
		}
	}
}

// findPosition returns the position of tree in the chain of an asset.
func (m *mixedTraffic) findPosition(file *record.File, tree *repogen.Tree) int {
	blob := tree.FindBlob(file.Path)
	if _, isEditable := m.driver.Repository.FindEditableRank(file.File); isEditable {
		return file.FindPosition(blob)
	}
	if blob != m.startTree.FindBlob(file.Path) {
		return record.OffChain
	}
	return 0
}

// openSession starts work on file by preferred, or by the next artist if that one is already at work on the file.
// It returns nil if all are.
func (m *mixedTraffic) openSession(metrics *metrics, preferred *artist, fileIndex int) *artistSession {
	file := m.driver.OpenFile(fileIndex)
	userIndex, isReserved := file.ReserveUser(preferred.userIndex, len(m.artists))
	if !isReserved {
		metrics.addDropped() // The run is void, but no answer was wrong.
		return nil
	}
	artist := m.artists[userIndex]
	session := &Session{
		driver: m.driver, metrics: metrics, Office: artist.office, User: artist.user, File: file, userIndex: userIndex,
	}
	return &artistSession{Session: session, traffic: m, branch: artist.branch}
}

// listNeighbors returns the assets among the count from first on, without those that are locked throughout the run.
func (m *mixedTraffic) listNeighbors(first, count int) []int {
	files := make([]int, count)
	for index := range files {
		files[index] = (first + index) % m.driver.Repository.AssetCount
	}
	return slices.DeleteFunc(files, func(file int) bool { return m.driver.fileUses[file] != 0 })
}
