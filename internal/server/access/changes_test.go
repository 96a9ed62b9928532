package access_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/oid"
)

func TestABranchTakesNoVersionThatWasNeverAtTheTrunksTip(t *testing.T) {
	f := startFixture(t)
	f.protectMaps("refs/heads/*")
	require.NoError(t, f.pushTip("bob", featureRef, f.base))
	change := f.BuildCommit(f.base, files{configPath: "bob"})
	later := f.BuildCommit(change, files{notesPath: "later"})
	revert := f.BuildCommit(later, files{configPath: "0"})
	require.NoError(t, f.pushTip("bob", mainRef, change, later, revert))
	fix := f.PushFiles("main", revert, files{configPath: "alice"})
	tip := f.PushFiles("main", fix, files{configPath: "alice again"})

	for _, commit := range []oid.ID{change, later} {
		err := f.pushTip("bob", featureRef, commit)
		requireRuleRefusal(t, err, api.CodeForbidden, 1)
		require.ErrorContains(t, err, "git pull --no-rebase --no-edit origin refs/heads/main")
		requireRuleRefusal(t, f.pushTip("bob", releaseRef, commit), api.CodeForbidden, 1)
		requireRuleRefusal(t, f.createInScope("bob", releaseRef, "release", commit), api.CodeForbidden, 1)
	}
	require.NoError(t, f.pushTip("bob", releaseRef, fix))
	require.NoError(t, f.pushTip("bob", featureRef, fix))
	require.NoError(t, f.pushTip("bob", featureRef, tip))
	requireRuleRefusal(t, f.pushTip("bob", featureRef, fix), api.CodeForbidden, 1)
}

func TestAConflictResolutionCannotDiscardAProtectedChangeOfTheTrunk(t *testing.T) {
	f := startFixture(t)
	f.protectMaps("refs/heads/*")
	own := f.PushFiles("feature", f.base, files{configPath: "experiment"})
	unrelated := f.PushFiles("main", f.base, files{notesPath: "main"})
	merge := f.buildMerge(own, unrelated, files{notesPath: "main"})
	require.NoError(t, f.pushTip("bob", featureRef, merge))

	resolution := f.buildMerge(merge, f.PushFiles("main", unrelated, files{configPath: "fix"}), nil)
	requireRuleRefusal(t, f.pushTip("bob", featureRef, resolution), api.CodeForbidden, 1)
	require.NoError(t, f.pushTip("carol", featureRef, resolution))
}

func TestANewBranchOfAnotherScopeCannotDiscardAProtectedChangeOfMain(t *testing.T) {
	f := startFixture(t)
	f.protectMaps("refs/heads/*")
	own := f.BuildCommit(f.base, files{notesPath: "bob"})
	require.NoError(t, f.createInScope("bob", "refs/heads/own", "own", own))
	discard := f.buildMerge(own, f.PushFiles("main", f.base, files{configPath: "fix"}), nil)
	requireRuleRefusal(t, f.createInScope("bob", featureRef, "own", discard), api.CodeForbidden, 1)
	require.NoError(t, f.createInScope("bob", featureRef, "own", f.BuildCommit(own, files{notesPath: "later"})))
}

// randomCommit is a commit of a random history. The leads number their versions of configPath, and bob's is -1.
type randomCommit struct {
	version int
	// newestVersion is the highest among its ancestors, which a merge as in Git has.
	newestVersion int
	// isHonest reports that it and each of its ancestors have their newestVersion.
	isHonest bool
}

// Bob pushes edits, reverts and merges to the trunk and to branches of two scopes, while a lead changes the trunk.
func TestRandomHistoriesKeepTheVersionsOfTheLeads(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			t.Parallel()
			checkRandomHistory(t, rand.New(rand.NewPCG(seed, 0)))
		})
	}
}

func checkRandomHistory(t *testing.T, random *rand.Rand) {
	const ownTrunkRef = "refs/heads/own"
	f := startFixture(t)
	f.protectMaps("refs/heads/*")
	require.NoError(t, f.createInScope("bob", ownTrunkRef, "own", f.base))
	require.NoError(t, f.createInScope("bob", featureRef, "default", f.base))
	require.NoError(t, f.createInScope("bob", releaseRef, "default", f.base))
	commits, ids := map[oid.ID]randomCommit{f.base: {isHonest: true}}, []oid.ID{f.base}
	var unsent []oid.ID
	addCommit := func(version int, parents ...oid.ID) oid.ID {
		changes := files{configPath: strconv.Itoa(version), fmt.Sprintf("notes/%d", len(ids)): "new"}
		id, commit := f.BuildCommit(parents[0], changes), randomCommit{version: version, isHonest: true}
		if len(parents) == 2 {
			id = f.buildMerge(parents[0], parents[1], changes)
		}
		for _, parent := range parents {
			commit.newestVersion = max(commit.newestVersion, commits[parent].newestVersion, version)
			commit.isHonest = commit.isHonest && commits[parent].isHonest
		}
		commit.isHonest = commit.isHonest && version == commit.newestVersion
		commits[id], ids, unsent = commit, append(ids, id), append(unsent, id)
		return id
	}
	for range 120 {
		mainTip := f.GetTip(mainRef)
		ref := []string{mainRef, featureRef, releaseRef, ownTrunkRef}[random.IntN(4)]
		oldTip, other := f.GetTip(ref), ids[len(ids)-1-random.IntN(min(len(ids), 8))]
		mergedVersion := max(commits[oldTip].newestVersion, commits[other].newestVersion)
		var newTip oid.ID
		switch random.IntN(8) {
		case 0, 1:
			addCommit(commits[mainTip].version+1, mainTip)
			require.NoError(t, f.pushTip("alice", mainRef, unsent...))
			unsent = nil
			continue
		case 2:
			newTip = addCommit(commits[oldTip].version, addCommit(-1, oldTip))
		case 3:
			newTip = addCommit(commits[oldTip].version, oldTip, other)
		case 4:
			newTip = addCommit(commits[other].version, oldTip, other)
		default:
			newTip = addCommit(mergedVersion, oldTip, other)
		}
		// The review ref stores the objects, and no path rule applies to it.
		require.NoError(t, f.pushTip("bob", "refs/review/"+newTip.String(), unsent...))
		unsent = nil
		before, after := commits[oldTip], commits[newTip]
		if err := f.pushTip("bob", ref, newTip); err != nil {
			requireRuleRefusal(t, err, api.CodeForbidden, 1)
			isTrunk := ref == mainRef || ref == ownTrunkRef
			require.False(t, after.isHonest && (!isTrunk || after.version == before.version), "an ordinary merge was refused: %v", err)
			continue
		}
		require.GreaterOrEqual(t, after.version, before.version, "%s has bob's version, or an older one", ref)
		if after.version == after.newestVersion || ref == mainRef {
			continue
		}
		// Landing it keeps the trunk's version only if the merge base is equally outdated.
		bases, err := f.Client.FindMergeBases(newTip, mainTip)
		require.NoError(t, err)
		require.True(t, slices.ContainsFunc(bases, func(base oid.ID) bool {
			return commits[base].version == after.version && commits[base].newestVersion > after.version
		}), "%s discards version %d", ref, after.newestVersion)
	}
}
