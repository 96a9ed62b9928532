package chain_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/pushcheck"
	"causal.example/causal/internal/chain/scenario"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/gitattr"
	"causal.example/causal/internal/git/oid"
)

// planSummary is the part of a plan that no scenario can observe.
type planSummary struct {
	NewCommitCount, MembershipCount, AnchorCount int
	ReadSet, TrunkChanges                        []filekey.Key
	IsForced, ChangesAttributes                  bool
	ChangesUnmergeable                           bool
}

func summarizePlan(plan *chain.Plan) planSummary {
	listKeys := func(files []chain.FileID) (keys []filekey.Key) {
		for _, file := range files {
			keys = append(keys, file.Key)
		}
		return keys
	}
	return planSummary{
		NewCommitCount: len(plan.NewCommits), MembershipCount: len(plan.Memberships), AnchorCount: len(plan.Anchors),
		ReadSet: listKeys(plan.ReadSet), TrunkChanges: listKeys(plan.TrunkChanges),
		IsForced: plan.Branches[0].IsForced, ChangesAttributes: plan.ChangesAttributes, ChangesUnmergeable: plan.ChangesUnmergeable,
	}
}

func TestPlanOfTheLastPush(t *testing.T) {
	type keys = []filekey.Key
	for _, test := range []struct {
		name, script string
		expected     planSummary
	}{
		{"first push has no memberships or read set", "commit main a.txt=t; start",
			planSummary{NewCommitCount: 2, ChangesAttributes: true, ChangesUnmergeable: true}},
		{"first push of text only", "commit main a.txt=t; push bob main",
			planSummary{NewCommitCount: 1, ChangesAttributes: true}},
		{"new scope has no memberships", "start; branch R main; commit R f=r1; push bob --scope=R R",
			planSummary{NewCommitCount: 1, ChangesUnmergeable: true}},
		{"new branch with a text edit", "start; branch A main; commit A a.txt=t; push bob A",
			planSummary{NewCommitCount: 1, MembershipCount: 1, ReadSet: keys{"a.txt"}}},
		{"text edits on the trunk", "start; commit main a.txt=t; commit main bB.txt=t; push bob main",
			planSummary{NewCommitCount: 2, MembershipCount: 2, ReadSet: keys{"a.txt", "bb.txt"}, TrunkChanges: keys{"a.txt", "bb.txt"}}},
		{"edit and revert leave equal tips", "start; lock bob main f; commit main f=v1; commit main f=v0; push bob main",
			planSummary{NewCommitCount: 2, MembershipCount: 2, ReadSet: keys{"f"}, ChangesUnmergeable: true}},
		{"merge from the trunk reads no carried file", "start; fork A; edit bob main f v1 -; commit main a.txt=t; push bob main; merge A main; push bob A",
			planSummary{NewCommitCount: 1, MembershipCount: 1, ChangesUnmergeable: true}},
		{"squashed edit is no anchor", "start; fork A; edit bob A f v1; squash main A; push bob main",
			planSummary{NewCommitCount: 1, MembershipCount: 1, TrunkChanges: keys{"f"}, ChangesUnmergeable: true}},
		{"squashed delete is an anchor", "start; fork A; edit bob A f -; squash main A; push bob main",
			planSummary{NewCommitCount: 1, MembershipCount: 1, TrunkChanges: keys{"f"}, AnchorCount: 1, ChangesUnmergeable: true}},
		{"fast-forward to another scope records its commits", "start; release R; commit R a.txt=t; push bob R; branch main R; push bob main",
			planSummary{MembershipCount: 1, ReadSet: keys{"a.txt"}, TrunkChanges: keys{"a.txt"}}},
		{"reset is forced", "start; fork A; commit A a.txt=t; push bob A; branch A main; push bob A",
			planSummary{IsForced: true}},
		{"merge of a branch with older attributes", "start; fork A; commit A a.txt=t; commit main .gitattributes=x; push bob A main; merge main A; push bob main",
			planSummary{NewCommitCount: 1, MembershipCount: 1, ReadSet: keys{"a.txt"}, TrunkChanges: keys{"a.txt"}}},
		{"nested attributes on the default branch", "start; commit main d/.gitattributes=x; push bob main",
			planSummary{NewCommitCount: 1, MembershipCount: 1, ReadSet: keys{"d/.gitattributes"}, TrunkChanges: keys{"d/.gitattributes"}, ChangesAttributes: true}},
	} {
		t.Run(test.name, func(t *testing.T) {
			driver := runScript(t, strings.ReplaceAll(test.script, ";", "\n"))
			if difference := cmp.Diff(test.expected, summarizePlan(driver.lastPlan), cmpopts.EquateEmpty()); difference != "" {
				t.Errorf("plan (-expected +actual):\n%s", difference)
			}
		})
	}
}

func TestMergingARenameAddsNoAnchor(t *testing.T) {
	scripts := scenario.ListScripts(t)
	index := slices.IndexFunc(scripts, func(script scenario.Script) bool {
		return script.Name == "carries/diverged_branches_contain_a_rename_after_merging_it"
	})
	if anchors := runScript(t, scripts[index].Text).ledger.anchors; len(anchors) > 0 {
		t.Errorf("anchors are %v; expected none", anchors)
	}
}

func TestRequestsAtTheHeadReadOnlyTheRecord(t *testing.T) {
	driver := runScript(t, "start\nfork A\nedit alice main f v1 v2 v1 v3")
	driver.ledger.chainReadCount = 0
	scenario.Run(t, driver, "edit bob main f v4 v5\nmerge A main\npush carol A\nlockable A f")
	if count := driver.ledger.chainReadCount; count != 0 {
		t.Errorf("the requests read links %d times; expected 0", count)
	}
}

func TestContentBeyondTheSearchLimitCountsAsRepeated(t *testing.T) {
	driver := runScript(t, "commit main f=u0\nbranch B main")
	for index := range 2_100 {
		driver.Commit("main", []scenario.Change{{Path: "f", Content: fmt.Sprint("u", index+1)}}, "")
	}
	scenario.Run(t, driver, "push admin main B\nedit alice main f u0\nlockable B f => behind")
}

// runAfterLongHistory runs script on a main that has more commits than a search of a file's history reads.
func runAfterLongHistory(t *testing.T, script string) {
	t.Parallel()
	driver := runScript(t, "commit main f=v0")
	for index := range 2_100 {
		driver.Commit("main", []scenario.Change{{Path: "code.txt", Content: fmt.Sprint(index)}}, "")
	}
	scenario.Run(t, driver, script)
}

func TestTwoBranchesTakeOneReleaseFixAfterALongHistory(t *testing.T) {
	for _, command := range []string{"merge A R", "pick A R"} {
		t.Run(command, func(t *testing.T) {
			runAfterLongHistory(t, `
				push admin main
				fork A
				release R
				edit bob R f r1
				commit A a.txt=t
				commit main b.txt=t
				lock alice A f
				`+command+`
				push alice A
				unlock alice A f
				merge main R
				push bob --land main
				edit bob R f r2
				lock bob main f
				merge main R
				push bob --land main
				chain main f r1 r2`)
		})
	}
}

func TestTextFileBecomesBinaryBesideMovesAfterALongHistory(t *testing.T) {
	var creates, moves, locks string
	for index := range 11 {
		creates += fmt.Sprintf(" old%d=c%[1]d", index)
		moves += fmt.Sprintf(" old%d=- new%[1]d=c%[1]d", index)
		locks += fmt.Sprintf("lock alice A old%d\n", index)
	}
	runAfterLongHistory(t, `
		commit main s.txt=t0`+creates+`
		push admin main
		fork A
		commit A s.txt=t1
		push alice A
		`+locks+`
		commit A`+moves+`
		commit A s.txt=binary1
		push alice A
		chain A s.txt binary1`)
}

func TestScopeOfANewBranch(t *testing.T) {
	driver := runScript(t, "start")
	driver.ledger.patterns = []chain.ScopePattern{{Pattern: "release/*"}, {Pattern: "demo-*", Scope: "demos"}}
	driver.ledger.scopes["other"] = chain.Scope{Name: "other", Trunk: "trunk", Base: driver.resolve("main"), TrunkTip: driver.resolve("main")}
	driver.ledger.formerScopes["deleted"], driver.ledger.formerScopes["demo-deleted"] = "other", "other"
	const refused = ""
	for _, test := range []struct{ branch, upstreamScope, expected string }{
		{"release/1.0", "", "release/1.0"},
		{"release/1.0", "other", "release/1.0"},
		{"release/1.0/fix", chain.DefaultScope, chain.DefaultScope},
		{"demo-a", "", "demos"},
		{"main", "other", chain.DefaultScope},
		{"trunk", chain.DefaultScope, "other"},
		{"fix", "other", "other"},
		{"fix", "", refused},
		{"deleted", "", "other"},
		{"deleted", "other", "other"},
		{"deleted", chain.DefaultScope, refused},
		{"demo-deleted", "", "other"},
	} {
		actual, err := pushcheck.ChooseScope(driver.rules, test.branch, driver.resolve("main"), test.upstreamScope)
		if actual != test.expected || (err != nil) != (test.expected == refused) {
			t.Errorf("scope of %s with upstream scope %q is %q, %v; expected %q", test.branch, test.upstreamScope, actual, err, test.expected)
		}
	}
	scenario.Run(t, driver, "branch X main\npush bob \"--scope=a b\" X => invalid_scope spaces")
}

func TestHotfixJoinsTheReleaseThatTheSamePushCreates(t *testing.T) {
	driver := runScript(t, "start")
	driver.ledger.patterns = []chain.ScopePattern{{Pattern: "release/*"}}
	scenario.Run(t, driver, `
		branch feature main
		branch release/2 main
		commit release/2 version.txt=2
		branch hotfix release/2
		commit hotfix fix.txt=t
		push bob feature hotfix release/2
		scope hotfix release/2
		scope feature default`)
}

func TestArchivedScopeAcceptsOnlyDeletions(t *testing.T) {
	driver := runScript(t, "start\nrelease R\ncommit R a.txt=t\npush bob R")
	scope := driver.ledger.scopes["R"]
	scope.IsArchived = true
	driver.ledger.scopes["R"] = scope
	scenario.Run(t, driver, `
		branch X R
		push bob --scope=R X => archived_scope
		push bob X
		scope X default
		commit R a.txt=t2
		push bob R => archived_scope
		push admin :R`)
}

func TestAttributesThatAreNotTextAreRefused(t *testing.T) {
	runScript(t, "start\ncommit main Art/.gitattributes=*\x00.\x00a\npush admin main => invalid_attributes Art/.gitattributes UTF-8")
}

// repeatingHistory has one file any number of times, as a tree with repeated subtrees does.
type repeatingHistory struct {
	*memoryHistory
	path string
}

func (h repeatingHistory) Diff(_, _ oid.ID, visit func(chain.Change) error) (err error) {
	for err == nil {
		err = visit(chain.Change{Path: h.path, NewBlob: oid.ID{1}})
	}
	return err
}

func TestAnEndlessChangeIsRefused(t *testing.T) {
	driver := runScript(t, "start\ncommit main a.txt=t")
	driver.rules.History = repeatingHistory{driver.history, strings.Repeat("a", filekey.MaxPathLength)}
	if outcome := driver.Push("bob", []string{"main"}, nil); outcome.Cause != string(chain.CauseTooManyChanges) {
		t.Errorf("outcome = %+v, expected %s", outcome, chain.CauseTooManyChanges)
	}
}

func TestAttributeFilesHaveATotalSizeLimit(t *testing.T) {
	comment := strings.Repeat("#", gitattr.MaxFileSize*3/4)
	driver := runScript(t, "start")
	for index, expectedCause := range []chain.Cause{"", "", chain.CauseInvalidAttributes} {
		driver.Commit("main", []scenario.Change{{Path: fmt.Sprint(index, "/.gitattributes"), Content: comment}}, "")
		if outcome := driver.Push("bob", []string{"main"}, nil); outcome.Cause != string(expectedCause) {
			t.Errorf("outcome of file %d = %+v, expected %q", index, outcome, expectedCause)
		}
	}
}

func TestImportCreatesScopesBeforeTheirBranchesAndToleratesClashes(t *testing.T) {
	driver := runScript(t, `
		commit main f=v0
		branch old main
		commit main g=g0 G=g1
		branch release/1 main
		commit release/1 f=r1
		branch fix release/1
		commit fix f=r2`)
	driver.ledger.patterns = []chain.ScopePattern{{Pattern: "release/*"}}
	push := driver.buildPush("admin", []string{"fix", "main", "old", "release/1"}, nil)
	if _, err := pushcheck.PlanImport(driver.rules, push); err == nil || driver.describeRefusal(err).Cause != string(chain.CauseAmbiguousScope) {
		t.Fatalf("import without an assignment gave %v; expected an ambiguous scope", err)
	}
	plan, err := pushcheck.PlanImport(driver.rules, push, chain.ScopePattern{Pattern: "fix", Scope: "release/1"})
	if err != nil || len(plan.Forks) != 0 || len(plan.Clashes) != 1 || plan.Clashes[0].Path != "G" || plan.Clashes[0].OtherPath != "g" {
		t.Fatalf("plan is %+v, %v; expected only the clash of G and g", plan, err)
	}
	driver.applyPlan(&plan.Plan)
	scenario.Run(t, driver, `
		scope fix release/1
		chain fix f r2
		merge old main
		push bob old
		commit main g=g2
		push bob main => key_clash
		commit fix g=-
		push bob fix`)
}

// failingHistory fails its read number failingRead.
type failingHistory struct {
	chain.History
	readCount, failingRead int
}

var errInjected = errors.New("injected read error")

func (h *failingHistory) countRead() error {
	if h.readCount++; h.readCount == h.failingRead {
		return errInjected
	}
	return nil
}

func failRead[T any](h *failingHistory, read func() (T, error)) (zero T, err error) {
	if err := h.countRead(); err != nil {
		return zero, err
	}
	return read()
}

func (h *failingHistory) ReadCommit(commit oid.ID) (chain.Commit, error) {
	return failRead(h, func() (chain.Commit, error) { return h.History.ReadCommit(commit) })
}

func (h *failingHistory) IsAncestor(ancestor, descendant oid.ID) (bool, error) {
	return failRead(h, func() (bool, error) { return h.History.IsAncestor(ancestor, descendant) })
}

func (h *failingHistory) FindFiles(commit oid.ID, key filekey.Key) ([]chain.Entry, error) {
	return failRead(h, func() ([]chain.Entry, error) { return h.History.FindFiles(commit, key) })
}

func (h *failingHistory) IsOpaque(blob oid.ID) (bool, error) {
	return failRead(h, func() (bool, error) { return h.History.IsOpaque(blob) })
}

func (h *failingHistory) IsNew(object oid.ID) (bool, error) {
	return failRead(h, func() (bool, error) { return h.History.IsNew(object) })
}

func (h *failingHistory) Diff(oldCommit, newCommit oid.ID, visit func(chain.Change) error) error {
	if err := h.countRead(); err != nil {
		return err
	}
	return h.History.Diff(oldCommit, newCommit, visit)
}

// faultDriver repeats each push once per read, with that read failing.
type faultDriver struct{ *memoryDriver }

func (d faultDriver) Push(user string, refs, options []string) scenario.Outcome {
	for failingRead := 1; ; failingRead++ {
		history := &failingHistory{History: d.history, failingRead: failingRead}
		_, err := pushcheck.EvaluatePush(chain.Rules{History: history, Ledger: d.ledger}, d.buildPush(user, refs, options))
		if history.readCount < failingRead {
			return d.memoryDriver.Push(user, refs, options)
		}
		if !errors.Is(err, errInjected) {
			d.t.Fatalf("read %d failed, but the result is %v", failingRead, err)
		}
	}
}

func TestFailedReadIsNeverAnAcceptanceOrARefusal(t *testing.T) {
	for _, script := range scenario.ListScripts(t) {
		t.Run(script.Name, func(t *testing.T) { scenario.Run(t, faultDriver{runScript(t, "")}, script.Text) })
	}
}

func TestImportWritesNothingForAForkedFile(t *testing.T) {
	driver := runScript(t, `
		commit main f=v0
		branch A main
		branch B main
		branch C main
		commit A f=-
		commit B f=-
		commit C f=c1
		import => forked`)
	if plan := driver.lastPlan; len(plan.Files)+len(plan.Anchors) > 0 {
		t.Errorf("plan has files %v and anchors %v; expected none", plan.Files, plan.Anchors)
	}
}

func TestImportRecognizesAnEditThatLandedLongAgo(t *testing.T) {
	var script strings.Builder
	script.WriteString("commit main f=v0\nbranch A main\ncommit A f=v1\nsquash main A\ncommit main f=v2\n")
	for index := range 2100 { // more than a push searches
		fmt.Fprintf(&script, "commit main notes.txt=t%d\n", index)
	}
	runScript(t, script.String()+"branch B main\ncommit B f=v3\nimport\nchain main f v3\nlockable main f => behind @B")
}
