package push

import (
	"cmp"
	"slices"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/git/gitproto"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/server/refname"
	"causal.example/causal/internal/storage/gitstore"
	"causal.example/causal/internal/storage/state"
)

// maxIndexedCommitCount is the number of new commits up to which a push creates indexed scopes.
const maxIndexedCommitCount = 20_000

func writeNewScopes(current *evaluation.Session, plan *chain.Plan) {
	for _, scope := range plan.NewScopes {
		current.Keys.Scope(scope.Name).Put(current.Txn, state.Scope{
			Name: scope.Name, Trunk: state.BranchPrefix + scope.Trunk, Base: scope.Base, RecordsMoves: true, GroupsSidecars: true,
			IsIndexed: scope.Name != chain.DefaultScope && len(plan.NewCommits) <= maxIndexedCommitCount,
		})
	}
}

// writeAcceptances must follow writeNewScopes.
func writeAcceptances(current *evaluation.Session, plan *chain.Plan) {
	isIndexed := func(branch chain.BranchPlan) bool {
		scope, _ := current.Keys.Scope(branch.Scope).Get(current.Reader)
		return scope.IsIndexed
	}
	if slices.ContainsFunc(plan.Branches, isIndexed) {
		for _, commit := range plan.NewCommits {
			current.Keys.Acceptance(commit).Put(current.Txn, state.Marker{})
		}
	}
}

// deleteUnpushedRecords removes the caller's registration and the former scope of a branch that they create, and adds both to the read set.
func deleteUnpushedRecords(current *evaluation.Session, refName string) {
	for _, key := range []state.Key[state.Branch]{current.Keys.Registration(refName, current.Request.Caller.Name), current.Keys.FormerBranch(refName)} {
		if _, exists := key.Get(current.Txn); exists {
			key.Delete(current.Txn)
		}
	}
}

// deleteDivergedRecord lets the author or an admin dismiss a diverged ref.
func deleteDivergedRecord(current *evaluation.Session, refName string) error {
	author := current.Request.Caller.Name
	if current.Role == state.RoleAdmin {
		author = ""
	}
	for diverged := range current.Keys.DivergedRefs(author).Scan(current.View) {
		if diverged.Ref == refName {
			current.Keys.DivergedRef(diverged.Author, refName).Delete(current.Txn)
			return nil
		}
	}
	return api.Refusef(api.CodeForbidden, "Only its author or an admin can delete %s.", refName)
}

const maxStoredAttributeFiles = 5000

// writeAttributeFiles stores where the attributes files are after plan, so that the first
// lock after a start does not wait for a search of every tree. A very long list is not stored.
func writeAttributeFiles(objects *evaluation.History, plan *chain.Plan) error {
	objects.Keys.AttributeFiles().Delete(objects.Txn)
	index := slices.IndexFunc(plan.Branches, func(branch chain.BranchPlan) bool { return branch.Branch == chain.DefaultBranch })
	if index < 0 || plan.Branches[index].NewTip.IsZero() {
		return nil
	}
	files, err := objects.ListAttributeFiles(plan.Branches[index].NewTip)
	if err != nil || len(files) > maxStoredAttributeFiles {
		return err
	}
	stored := make([]state.AttributeFile, len(files))
	for index, file := range files {
		stored[index] = state.AttributeFile{Path: file.Path, Blob: file.Blob}
	}
	objects.Keys.AttributeFiles().Put(objects.Txn, stored)
	return nil
}

// WritePlan writes everything in plan except the refs and the attributes, and adds its read set.
func WritePlan(current *evaluation.Session, plan *chain.Plan) {
	for _, branch := range plan.Branches {
		writeBranch(current, branch)
		if branch.IsTrunk && (branch.IsForced || branch.OldTip.IsZero()) {
			current.Keys.TrunkLanding(branch.Scope).Put(current.Txn, state.Marker{})
		}
	}
	writeNewScopes(current, plan)
	writeAcceptances(current, plan)
	for _, membership := range plan.Memberships {
		key := current.Keys.Membership(membership.Scope, membership.Commit)
		_, exists := key.Get(current.Reader)
		isRegular := !exists && membership.Standing == chain.StandingChecked
		key.Put(current.Txn, state.Membership{Standing: membership.Standing, AllowsShortCheck: isRegular})
	}
	for _, reuse := range plan.Reuses {
		current.Keys.Reuse(reuse.File.Scope, reuse.Commit, reuse.File.Key).Put(current.Txn, reuse.File.Key)
	}
	for _, file := range plan.ReadSet {
		current.GetFileID(file).Record().Require(current.Txn)
	}
	for _, unknown := range plan.UnknownTrailers {
		current.Keys.Membership(unknown.Scope, unknown.Commit).Require(current.Txn)
	}
	for _, update := range plan.Files {
		current.WriteFileUpdate(update)
	}
	for _, anchor := range plan.Anchors {
		current.GetFileID(anchor.File).Anchor(anchor.LinkIndex, anchor.Commit).Put(current.Txn, anchor.Commit)
	}
	for _, file := range plan.TrunkChanges {
		current.Keys.TrunkChange(file.Scope, file.Key).Put(current.Txn, state.Marker{})
	}
	if len(plan.Files) > 0 {
		current.Keys.LastEdit().Put(current.Txn, state.Marker{})
	}
}

// writeBranch maintains the branch's record, whose version is its epoch.
func writeBranch(current *evaluation.Session, branch chain.BranchPlan) {
	key := current.Keys.Branch(state.BranchPrefix + branch.Branch)
	key.Require(current.Txn)
	scope := current.RequireScope(branch.Scope)
	switch {
	case branch.NewTip.IsZero():
		key.Delete(current.Txn)
		if !api.IsPrivateBranch(branch.Branch) {
			current.Keys.FormerBranch(state.BranchPrefix+branch.Branch).Put(current.Txn, state.Branch{Scope: branch.Scope})
		}
		current.Keys.BranchDeletion(state.BranchPrefix+branch.Branch).Put(current.Txn, state.Marker{})
		if branch.IsTrunk {
			scope.DeletedTip = branch.OldTip
			current.Keys.Scope(scope.Name).Put(current.Txn, scope)
		}
	case branch.OldTip.IsZero():
		current.Keys.Patterns().Require(current.Txn)
		deleteUnpushedRecords(current, state.BranchPrefix+branch.Branch)
		fallthrough
	case branch.IsForced:
		key.Put(current.Txn, state.Branch{Scope: branch.Scope})
	}
	if branch.IsForced {
		current.Keys.RetiredTip(branch.OldTip).Put(current.Txn, branch.OldTip)
		// The epoch does not show a forced update to the replay of a push whose branch was created provisionally.
		current.Keys.BranchDeletion(state.BranchPrefix+branch.Branch).Put(current.Txn, state.Marker{})
	}
}

// WriteRefs stores the refs of commands, whose result of the chain rule is plan.
func WriteRefs(current *evaluation.Session, git *gitstore.Reader, commands []gitproto.Command, plan *chain.Plan) error {
	isTrunk := map[string]bool{}
	for _, branch := range plan.Branches {
		if branch.IsTrunk {
			isTrunk[state.BranchPrefix+branch.Branch] = true
		}
	}
	for _, command := range commands {
		if err := writeRef(current, git, command, isTrunk[command.Ref]); err != nil {
			return err
		}
	}
	return nil
}

func writeRef(current *evaluation.Session, git *gitstore.Reader, command gitproto.Command, isTrunk bool) error {
	if !command.Old.IsZero() && (command.New.IsZero() || !refname.IsBranch(command.Ref)) {
		current.Keys.RetiredTip(command.Old).Put(current.Txn, command.Old)
	}
	if command.New.IsZero() {
		current.Keys.Ref(command.Ref).Delete(current.Txn)
		if strings.HasPrefix(command.Ref, refname.DivergedPrefix) {
			return deleteDivergedRecord(current, command.Ref)
		}
		return nil
	}
	ref := state.Ref{Name: command.Ref, Tip: command.New, Pusher: current.Request.Caller.Name}
	if isTrunk && !command.Old.IsZero() {
		ref.MarkedSince = GetMarkedSince(current, command.Ref)
	}
	peeled, _, err := git.PeelTag(command.New)
	if peeled != command.New {
		ref.Peeled = peeled
	}
	current.Keys.Ref(command.Ref).Put(current.Txn, ref)
	return err
}

// RecordPushers records the caller as the pusher of commits. The pushers of a whole imported history stay unknown.
func RecordPushers(current *evaluation.Session, commits []oid.ID, options Options) {
	if options.IsImport || len(commits) > maxIndexedCommitCount {
		return
	}
	for _, commit := range commits {
		current.Keys.CommitPusher(commit).Put(current.Txn, current.Request.Caller.Name)
	}
}

// GetMarkedSince returns state.Ref.MarkedSince for an update of an existing trunk that writes its markers.
func GetMarkedSince(current *evaluation.Session, refName string) uint64 {
	key := current.Keys.Ref(refName)
	previous, _ := key.Get(current.Txn)
	return cmp.Or(previous.MarkedSince, key.GetVersion(current.Txn))
}
