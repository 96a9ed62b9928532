package repo

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/git/gitproto"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/storage/gitstore"
	"causal.example/causal/internal/storage/state"
)

// maxScopeMessages bounds the "joins scope" lines of one push.
const maxScopeMessages = 20

// pushAttempt is a push whose objects are in a quarantine. It may be evaluated
// several times. Ordinary pushes, submits and replays all commit through it.
type pushAttempt struct {
	commands []gitproto.Command
	options  pushOptions
	incoming *gitstore.Incoming
	// isServerMade marks a replay, which is no contact with its author's working copy.
	isServerMade bool
	// isSubmit is set for a provisional submit.
	isSubmit bool
	// journaledScopes is set for a replay. It has pushjournal.Update.NewBranchScope by ref name.
	journaledScopes map[string]string
	// hasInferredScopes reports that the client did not name journaledScopes.
	hasInferredScopes bool
	// submitMerge implements chain.Push.SubmitMerge.
	submitMerge oid.ID
	// startSequence is set for a push that may become provisional. It is the local sequence number before the first evaluation.
	startSequence uint64

	// prepared is nil if the push was not prepared. Its evaluation then does that work.
	prepared *preparedObjects
	// packed is from the latest evaluation, and the next can reuse it.
	packed *packedObjects
	// plan and messages are the result of the latest evaluation.
	plan     *chain.Plan
	messages []string
	// epoch and commitSequence identify the command that committed the push. commitSequence is 0 if it wrote nothing.
	epoch, commitSequence uint64
	// submitOldTip is the tip that a submit has landed on, or empty.
	submitOldTip string
}

// evaluate checks the push against s and writes its effects there.
func (p *pushAttempt) evaluate(s *session) error {
	p.plan, p.messages, p.epoch = &chain.Plan{}, nil, s.view.GetEpoch()
	commands, err := p.compareTips(s)
	if err != nil || len(commands) == 0 {
		return err
	}
	// No read set covers an inherited scope: a lagging view may lack the fork point's scope altogether.
	if p.options.scope == "" && !s.isCurrent() && slices.ContainsFunc(commands, isBranchCreation) {
		return errNeedsCurrentView
	}
	if err := p.checkRefQuota(s, commands); err != nil {
		return err
	}
	if err := p.checkRefCreations(s, commands); err != nil {
		return err
	}
	rules, objects, err := s.openRules(p.incoming)
	if err != nil {
		return err
	}
	objects.prepared = p.prepared
	if p.plan, err = p.planBranches(objects, rules, commands); err != nil {
		return err
	}
	if err := protectRefs(objects, p.plan, commands, p.options); err != nil {
		return err
	}
	if err := p.refuseUnauthorizedCommits(objects, rules); err != nil {
		return err
	}
	if err := p.refuseCopiedOriginals(objects, p.plan.NewCommits); err != nil {
		return err
	}
	if p.options.isDryRun {
		return api.Refusef(api.CodeDryRun, "This was a dry run, and nothing was changed.")
	}
	// This reads which commits are accepted, so it precedes the writes.
	if err := p.attachObjects(objects, rules); err != nil {
		return err
	}
	p.messages = append(p.messages, describePlan(p.plan)...)
	if err := p.replacePrivateBranch(s, objects.git); err != nil {
		return err
	}
	s.writePlan(p.plan)
	s.recordPushers(p.plan.NewCommits, p.options)
	if p.plan.ChangesAttributes {
		s.keys.AttributesEpoch().Put(s.txn, state.Marker{})
		if err := objects.writeAttributeFiles(p.plan); err != nil {
			return err
		}
	}
	if err := s.writeRefs(objects.git, commands, p.plan); err != nil {
		return err
	}
	s.txn.ReportSequence(&p.commitSequence)
	if p.options.unlock {
		p.messages = append(p.messages, fmt.Sprintf(api.ReleasedPrefix+"%d", s.releaseHeldFiles(p.plan.PushedFiles)))
	}
	if p.options.overwrite {
		s.recordReplacements(p.plan.Replacements)
		for _, update := range p.plan.Files {
			s.appendAudit(api.AuditEntry{
				Action: ActionOverwrite, Scope: update.File.Scope, Path: update.Record.Path,
				Detail: "revision " + update.Record.Head.Revision.String(),
			})
		}
	}
	if !p.isServerMade {
		s.keys.LastContact(s.request.Caller.Name).Put(s.txn, state.Marker{})
	}
	return nil
}

func isBranchCreation(command gitproto.Command) bool {
	return command.Old.IsZero() && isBranchRef(command.Ref)
}

// compareTips checks each expected tip, and returns the commands that change a
// ref. A command that is already applied makes a repeated push succeed.
func (p *pushAttempt) compareTips(s *session) ([]gitproto.Command, error) {
	changing := make([]gitproto.Command, 0, len(p.commands))
	for _, command := range p.commands {
		ref, _ := s.keys.Ref(command.Ref).Get(s.txn)
		if ref.Tip == command.Old && command.Old != command.New {
			changing = append(changing, command)
		} else if isApplied, err := p.isCommandApplied(s, command, ref.Tip); !isApplied {
			return nil, cmp.Or(err, refuseMovedRef(command.Ref))
		}
	}
	return changing, nil
}

// refuseMovedRef has the words "cannot lock ref" of stock Git, on which editor plugins pull and push again.
func refuseMovedRef(refName string) error {
	return api.Refusef(api.CodeRefMoved, "%s has moved since this push began (fetch first), so the server cannot lock ref %s.\n"+
		"Bring in the new work, then push again:  git pull", state.GetBranchName(refName), refName)
}

// planBranches applies the chain rule to the commands that name branches.
func (p *pushAttempt) planBranches(objects *history, rules chain.Rules, commands []gitproto.Command) (*chain.Plan, error) {
	if err := objects.ensureObjects(listNewTips(commands)...); err != nil {
		return nil, refuseMissingObject(err)
	}
	push := chain.Push{
		Pusher: objects.request.Caller.Name, IsAdmin: objects.role == state.RoleAdmin, Time: time.Now(),
		Scope: p.options.scope, Overwrite: p.options.overwrite,
		// A replay has passed that check as a provisional push, with options that the journal omits.
		Land: p.options.land || p.isServerMade,
		// The check of a provisional push, which has no txn, must see every unmergeable file that changes.
		SkipsTrunkChanges: objects.txn != nil && !p.options.isImport, SubmitMerge: p.submitMerge,
	}
	for _, command := range commands {
		if !isBranchRef(command.Ref) {
			continue
		}
		if err := objects.checkBranchTip(command); err != nil {
			return nil, err
		}
		push.Updates = append(push.Updates, chain.BranchUpdate{
			Branch: state.GetBranchName(command.Ref), NewTip: command.New,
			ParentScope: cmp.Or(p.journaledScopes[command.Ref], p.options.parentScope), IsParentScopeInferred: p.hasInferredScopes,
		})
	}
	if len(push.Updates) == 0 {
		return &chain.Plan{}, nil
	}
	if p.options.isImport {
		return p.planImport(objects, rules, push)
	}
	plan, err := batchLFSNeeds(objects.session, func() (*chain.Plan, error) { return rules.EvaluatePush(push) })
	if err == nil && objects.txn != nil {
		return plan, objects.checkPushedSpellings(plan)
	}
	if refusal, isRefusal := errors.AsType[*chain.Refusal](err); isRefusal && !p.submitMerge.IsZero() {
		// The pusher never gets a refused merge, so advice names the submitted commit.
		parents, err := objects.git.GetParents(p.submitMerge)
		if err != nil {
			return plan, err
		}
		for index, violation := range refusal.Violations {
			if violation.Commit == p.submitMerge {
				refusal.Violations[index].Commit = parents[1]
			}
		}
	}
	return plan, objects.explainViolations(err)
}

func (h *history) checkBranchTip(command gitproto.Command) error {
	if command.New.IsZero() {
		return nil
	}
	objectType, err := h.git.GetType(command.New)
	if err == nil && objectType != object.TypeCommit {
		return api.Refusef(api.CodeInvalid, "%s must name a commit, and %s is a %s.", command.Ref, command.New, objectType)
	}
	return err
}

func describePlan(plan *chain.Plan) []string {
	var messages []string
	for _, scope := range plan.NewScopes {
		messages = append(messages, fmt.Sprintf(api.CreatedScopePrefix+"%s with trunk %s.", scope.Name, scope.Trunk))
	}
	for _, branch := range plan.Branches {
		if branch.OldTip.IsZero() && !branch.IsTrunk && len(messages) < maxScopeMessages {
			messages = append(messages, api.FormatBranchScopePrefix(branch.Branch)+branch.Scope+".")
		}
	}
	return append(messages, describeLandedEdits(plan)...)
}

// writePlan writes everything in plan except the refs and the attributes, and adds its read set.
func (s *session) writePlan(plan *chain.Plan) {
	for _, branch := range plan.Branches {
		s.writeBranch(branch)
		if branch.IsTrunk && (branch.IsForced || branch.OldTip.IsZero()) {
			s.keys.TrunkLanding(branch.Scope).Put(s.txn, state.Marker{})
		}
	}
	s.writeNewScopes(plan)
	s.writeAcceptances(plan)
	for _, membership := range plan.Memberships {
		key := s.keys.Membership(membership.Scope, membership.Commit)
		_, exists := key.Get(s.reader)
		isRegular := !exists && membership.Standing == chain.StandingChecked
		key.Put(s.txn, state.Membership{Standing: membership.Standing, AllowsShortCheck: isRegular})
	}
	for _, reuse := range plan.Reuses {
		s.keys.Reuse(reuse.File.Scope, reuse.Commit, reuse.File.Key).Put(s.txn, reuse.File.Key)
	}
	for _, file := range plan.ReadSet {
		s.getFileID(file).Record().Require(s.txn)
	}
	for _, unknown := range plan.UnknownTrailers {
		s.keys.Membership(unknown.Scope, unknown.Commit).Require(s.txn)
	}
	for _, update := range plan.Files {
		s.writeFileUpdate(update)
	}
	for _, anchor := range plan.Anchors {
		s.getFileID(anchor.File).Anchor(anchor.LinkIndex, anchor.Commit).Put(s.txn, anchor.Commit)
	}
	for _, file := range plan.TrunkChanges {
		s.keys.TrunkChange(file.Scope, file.Key).Put(s.txn, state.Marker{})
	}
	if len(plan.Files) > 0 {
		s.keys.LastEdit().Put(s.txn, state.Marker{})
	}
}

// writeBranch maintains the branch's record, whose version is its epoch.
func (s *session) writeBranch(branch chain.BranchPlan) {
	key := s.keys.Branch(state.BranchPrefix + branch.Branch)
	key.Require(s.txn)
	scope := s.requireScope(branch.Scope)
	switch {
	case branch.NewTip.IsZero():
		key.Delete(s.txn)
		if !api.IsPrivateBranch(branch.Branch) {
			s.keys.FormerBranch(state.BranchPrefix+branch.Branch).Put(s.txn, state.Branch{Scope: branch.Scope})
		}
		s.keys.BranchDeletion(state.BranchPrefix+branch.Branch).Put(s.txn, state.Marker{})
		if branch.IsTrunk {
			scope.DeletedTip = branch.OldTip
			s.keys.Scope(scope.Name).Put(s.txn, scope)
		}
	case branch.OldTip.IsZero():
		s.keys.Patterns().Require(s.txn)
		s.deleteUnpushedRecords(state.BranchPrefix + branch.Branch)
		fallthrough
	case branch.IsForced:
		key.Put(s.txn, state.Branch{Scope: branch.Scope})
	}
	if branch.IsForced {
		s.keys.RetiredTip(branch.OldTip).Put(s.txn, branch.OldTip)
		// The epoch does not show a forced update to the replay of a push whose branch was created provisionally.
		s.keys.BranchDeletion(state.BranchPrefix+branch.Branch).Put(s.txn, state.Marker{})
	}
}

func (s *session) writeRefs(git *gitstore.Reader, commands []gitproto.Command, plan *chain.Plan) error {
	isTrunk := map[string]bool{}
	for _, branch := range plan.Branches {
		if branch.IsTrunk {
			isTrunk[state.BranchPrefix+branch.Branch] = true
		}
	}
	for _, command := range commands {
		if err := s.writeRef(git, command, isTrunk[command.Ref]); err != nil {
			return err
		}
	}
	return nil
}

func (s *session) writeRef(git *gitstore.Reader, command gitproto.Command, isTrunk bool) error {
	if !command.Old.IsZero() && (command.New.IsZero() || !isBranchRef(command.Ref)) {
		s.keys.RetiredTip(command.Old).Put(s.txn, command.Old)
	}
	if command.New.IsZero() {
		s.keys.Ref(command.Ref).Delete(s.txn)
		if strings.HasPrefix(command.Ref, DivergedPrefix) {
			return s.deleteDivergedRecord(command.Ref)
		}
		return nil
	}
	ref := state.Ref{Name: command.Ref, Tip: command.New, Pusher: s.request.Caller.Name}
	if isTrunk && !command.Old.IsZero() {
		ref.MarkedSince = s.getMarkedSince(command.Ref)
	}
	peeled, _, err := git.PeelTag(command.New)
	if peeled != command.New {
		ref.Peeled = peeled
	}
	s.keys.Ref(command.Ref).Put(s.txn, ref)
	return err
}
