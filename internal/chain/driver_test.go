package chain_test

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"testing"

	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/lockcheck"
	"causal.example/causal/internal/chain/moves"
	"causal.example/causal/internal/chain/pushcheck"
	"causal.example/causal/internal/chain/retraction"
	"causal.example/causal/internal/chain/scenario"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
)

func TestScenarios(t *testing.T) {
	for _, script := range scenario.ListScripts(t) {
		t.Run(script.Name, func(t *testing.T) { runScript(t, script.Text) })
	}
}

// memoryDriver implements scenario.Driver on the pure rules.
type memoryDriver struct {
	t         testing.TB
	history   *memoryHistory
	ledger    *memoryLedger
	rules     chain.Rules
	localTips map[string]oid.ID
	// lastPlan is the plan of the last accepted push or import.
	lastPlan *chain.Plan
	// shortenedCount counts the pushes for which SkipsTrunkChanges saved reads.
	shortenedCount int
}

func runScript(t testing.TB, text string) *memoryDriver {
	t.Helper()
	driver := &memoryDriver{t: t, history: newMemoryHistory(), ledger: newMemoryLedger(), localTips: map[string]oid.ID{}}
	driver.rules = chain.Rules{History: driver.history, Ledger: driver.ledger}
	scenario.Run(t, driver, text)
	return driver
}

func (d *memoryDriver) resolve(revision string) oid.ID {
	if id, err := oid.Parse(revision); err == nil || revision == "" {
		return id
	}
	branch, suffix, _ := strings.Cut(revision, "~")
	id, exists := d.localTips[branch]
	distance, err := strconv.Atoi(cmp.Or(suffix, "0"))
	if !exists || err != nil {
		d.t.Fatalf("unknown revision %q", revision)
	}
	for range distance {
		id = d.history.commits[id].Parents[0]
	}
	return id
}

func (d *memoryDriver) getTree(commit oid.ID) memoryTree { return d.history.commits[commit].tree }

func (d *memoryDriver) ResolveRevision(revision string) string { return d.resolve(revision).String() }

func (d *memoryDriver) ResetBranch(branch, revision string) {
	d.localTips[branch] = d.resolve(revision)
}

// addCommit commits changes on top of branch, after the parents in header.
func (d *memoryDriver) addCommit(branch string, header chain.Commit, changes []scenario.Change) {
	tip, exists := d.localTips[branch]
	if exists {
		header.Parents = slices.Insert(header.Parents, 0, tip)
	}
	d.localTips[branch] = d.history.addCommit(header, d.getTree(tip), changes...)
}

func (d *memoryDriver) Commit(branch string, changes []scenario.Change, carriedID string) {
	var header chain.Commit
	if carriedID != "" {
		header.CarriedRevisions = []oid.ID{d.resolve(carriedID)}
	}
	d.addCommit(branch, header, changes)
}

// listMergeChanges returns what a three-way merge of source changes on branch.
// It fails the test for a conflict that resolutions does not cover.
func (d *memoryDriver) listMergeChanges(branch string, base, source oid.ID, resolutions []scenario.Change) []scenario.Change {
	ours, theirs, baseTree := d.getTree(d.resolve(branch)), d.getTree(source), d.getTree(base)
	var changes []scenario.Change
	for _, filePath := range listChangedPaths(baseTree, theirs) {
		isResolved := slices.ContainsFunc(resolutions, func(change scenario.Change) bool { return change.Path == filePath })
		if ours[filePath] != baseTree[filePath] && ours[filePath] != theirs[filePath] && !isResolved {
			d.t.Fatalf("merge conflict in %s", filePath)
		}
		changes = append(changes, cmp.Or(theirs[filePath], scenario.Change{Path: filePath, Content: scenario.Absent}))
	}
	return changes
}

func (d *memoryDriver) findMergeBase(left, right oid.ID) oid.ID {
	common, rightAncestors := d.history.listAncestors(left), d.history.listAncestors(right)
	maps.DeleteFunc(common, func(commit oid.ID, _ bool) bool { return !rightAncestors[commit] })
	return slices.MaxFunc(slices.Collect(maps.Keys(common)), func(first, second oid.ID) int {
		return d.history.commits[first].sequence - d.history.commits[second].sequence
	})
}

func (d *memoryDriver) Merge(branch string, revisions []string, resolutions []scenario.Change) {
	var header chain.Commit
	var changes []scenario.Change
	for _, revision := range revisions {
		source := d.resolve(revision)
		header.Parents = append(header.Parents, source)
		changes = append(changes, d.listMergeChanges(branch, d.findMergeBase(d.resolve(branch), source), source, resolutions)...)
	}
	d.addCommit(branch, header, append(changes, resolutions...))
}

func (d *memoryDriver) Squash(branch, revision string) {
	source := d.resolve(revision)
	d.Commit(branch, d.listMergeChanges(branch, d.findMergeBase(d.resolve(branch), source), source, nil), "")
}

func (d *memoryDriver) MergeSubtree(branch, directory, revision string) {
	source := d.resolve(revision)
	var changes []scenario.Change
	for _, file := range d.getTree(source) {
		file.Path = directory + "/" + file.Path
		changes = append(changes, file)
	}
	d.addCommit(branch, chain.Commit{Parents: []oid.ID{source}}, changes)
}

func (d *memoryDriver) CherryPick(branch, revision string) {
	source := d.resolve(revision)
	d.Commit(branch, d.listMergeChanges(branch, d.history.commits[source].Parents[0], source, nil), "")
}

func (d *memoryDriver) describeRefusal(err error) scenario.Outcome {
	refusal, isRefusal := errors.AsType[*chain.Refusal](err)
	if !isRefusal {
		d.t.Fatal(err)
	}
	outcome := scenario.Outcome{Cause: string(refusal.Violations[0].Cause)}
	for _, violation := range refusal.Violations {
		outcome.Message += fmt.Sprintln(violation.Path, violation.OtherPath, violation.MissingPath, violation.Holder,
			violation.Link, violation.ScopeChoices, violation.Detail)
		if violation.Link != nil {
			file := chain.FileID{Scope: violation.Scope, Key: filekey.FromPath(violation.Path)}
			outcome.Message += d.describeMove(file, *violation.Link)
		}
		if violation.Cause == chain.CauseNoDefaultBranch {
			outcome.Message += chain.DefaultBranch
		}
	}
	return outcome
}

func (d *memoryDriver) describeMove(file chain.FileID, link chain.Link) string {
	move, err := moves.NewMoveFinder(d.rules).FindMove(file, link)
	if err != nil {
		d.t.Fatal(err)
	}
	if move.Count == 0 {
		return fmt.Sprint("was deleted ", move.AddedPaths)
	}
	return "was moved to " + strings.Join(move.Paths, " or ")
}

func (d *memoryDriver) buildPush(user string, refs, options []string) chain.Push {
	push := chain.Push{Pusher: user, IsAdmin: user == "admin", Overwrite: slices.Contains(options, "overwrite")}
	push.Land = slices.Contains(options, "land")
	for _, option := range options {
		if scope, isScope := strings.CutPrefix(option, "scope="); isScope {
			push.Scope = scope
		}
	}
	for _, ref := range refs {
		push.Updates = append(push.Updates, chain.BranchUpdate{Branch: strings.TrimPrefix(ref, ":"), NewTip: d.localTips[ref]})
	}
	return push
}

// applyPlan commits plan. It keeps the attribute cache as a server would, so a
// plan that omits ChangesAttributes fails the scenarios.
func (d *memoryDriver) applyPlan(plan *chain.Plan) {
	d.lastPlan = plan
	d.requireTrunkChanges(plan)
	d.history.storeCommits(plan.NewCommits)
	d.ledger.applyPlan(plan)
	if plan.ChangesAttributes {
		d.rules.Attributes = chain.NewAttributes(d.ledger.scopes[chain.DefaultScope].TrunkTip, nil)
	}
}

// requireTrunkChanges panics unless plan lists every file that differs between the tips of each trunk that it
// moves. A replica reads any other file from an earlier tip.
func (d *memoryDriver) requireTrunkChanges(plan *chain.Plan) {
	isListed := map[chain.FileID]bool{}
	for _, file := range plan.TrunkChanges {
		isListed[file] = true
	}
	for _, branch := range plan.Branches {
		if !branch.IsTrunk || branch.OldTip.IsZero() || branch.NewTip.IsZero() {
			continue
		}
		err := d.history.Diff(branch.OldTip, branch.NewTip, func(change chain.Change) error {
			if !isListed[chain.FileID{Scope: branch.Scope, Key: filekey.FromPath(change.Path)}] {
				return fmt.Errorf("Plan.TrunkChanges of branch %s lacks %q", branch.Branch, change.Path)
			}
			return nil
		})
		if err != nil {
			panic(err)
		}
	}
}

func (d *memoryDriver) Push(user string, refs, options []string) scenario.Outcome {
	plan, err := d.evaluateBothWays(d.buildPush(user, refs, options))
	if err != nil {
		return d.describeRefusal(err)
	}
	d.applyPlan(plan)
	if slices.Contains(options, "unlock") {
		for _, file := range plan.PushedFiles {
			if record, _, _ := d.ledger.GetRecord(file); record.Holder == user {
				d.ledger.releaseLock(file)
			}
		}
	}
	return scenario.Outcome{}
}

func (d *memoryDriver) Import() scenario.Outcome {
	plan, err := pushcheck.PlanImport(d.rules, d.buildPush("admin", slices.Collect(maps.Keys(d.localTips)), nil))
	if err != nil {
		return d.describeRefusal(err)
	}
	d.applyPlan(&plan.Plan)
	if len(plan.Forks) > 0 {
		return scenario.Outcome{Cause: "forked", Message: fmt.Sprint(plan.Forks)}
	}
	return scenario.Outcome{}
}

func (d *memoryDriver) getFileID(branch, path string) chain.FileID {
	return chain.FileID{Scope: d.GetScope(branch), Key: filekey.FromPath(path)}
}

func (d *memoryDriver) checkLock(branch, path, baseID string) chain.LockCheck {
	check, err := lockcheck.CheckLock(d.rules, chain.LockQuery{
		Scope: d.GetScope(branch), Path: path, Tip: d.ledger.branches[branch].Tip, Base: d.resolve(baseID),
	})
	if err != nil {
		d.t.Fatal(err)
	}
	return check
}

func (d *memoryDriver) grantLock(check chain.LockCheck, user string) {
	check.Record.Holder = user
	d.ledger.applyFileUpdate(chain.FileUpdate{File: check.File, Record: check.Record, Links: []chain.Link{check.Record.Head}})
}

func (d *memoryDriver) Lock(user, branch, path, baseID string) scenario.Outcome {
	check := d.checkLock(branch, path, baseID)
	message := fmt.Sprint(check.Record, d.describeMove(check.File, check.Record.Head))
	switch {
	case check.IsMergeable:
		return scenario.Outcome{Cause: "mergeable", Message: check.Record.Path + " lockable"}
	case check.Record.Holder != "" && check.Record.Holder != user:
		return scenario.Outcome{Cause: string(chain.CauseHeld), Message: message}
	case !check.TipContainsHead || !check.BaseContainsHead:
		return scenario.Outcome{Cause: string(chain.CauseBehind), Message: message}
	}
	for _, sidecar := range check.Sidecars {
		switch message := fmt.Sprint(sidecar.Record); {
		case sidecar.Record.Holder != "" && sidecar.Record.Holder != user:
			return scenario.Outcome{Cause: string(chain.CauseHeld), Message: message}
		case !sidecar.TipContainsHead || !sidecar.BaseContainsHead:
			return scenario.Outcome{Cause: string(chain.CauseBehind), Message: message}
		}
	}
	d.grantLock(check, user)
	return scenario.Outcome{}
}

func (d *memoryDriver) Unlock(user, branch, path string) {
	file := d.checkLock(branch, path, "").File
	if holder := d.ledger.records[file].Holder; holder != user {
		d.t.Fatalf("holder of %s is %q; expected %q", path, holder, user)
	}
	d.ledger.releaseLock(file)
}

func (d *memoryDriver) Retract(user, branch, path, revisionID string) scenario.Outcome {
	updates, err := retraction.EvaluateRetract(d.rules, chain.Retract{
		Scope: d.GetScope(branch), User: user, IsAdmin: user == "admin",
		Targets: []chain.RetractTarget{{Key: filekey.FromPath(path), Revision: d.resolve(revisionID)}},
	})
	if err != nil {
		return d.describeRefusal(err)
	}
	d.applyRetract(updates)
	return scenario.Outcome{}
}

func (d *memoryDriver) applyRetract(updates []chain.FileUpdate) {
	reuses, err := retraction.ListRetractedReverts(d.rules, updates)
	if err != nil {
		d.t.Fatal(err)
	}
	d.ledger.reuses = append(d.ledger.reuses, reuses...)
	for _, update := range updates {
		d.ledger.applyFileUpdate(update)
	}
}

func (d *memoryDriver) ListLinks(branch, path string) (links []scenario.Link) {
	for _, link := range d.ledger.links[d.getFileID(branch, path)] {
		if !link.IsBase() {
			links = append(links, scenario.Link{Content: d.history.blobs[link.Content].Content, IsVoid: link.IsVoid})
		}
	}
	return links
}

func (d *memoryDriver) GetScope(branch string) string { return d.ledger.branches[branch].Scope }
