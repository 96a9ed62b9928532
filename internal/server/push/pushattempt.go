package push

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/pushcheck"
	"causal.example/causal/internal/git/gitproto"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/server/linkreport"
	"causal.example/causal/internal/server/pushlog"
	"causal.example/causal/internal/server/refname"
	"causal.example/causal/internal/server/spelling"
	"causal.example/causal/internal/storage/gitstore"
	"causal.example/causal/internal/storage/state"
)

// MaxScopeMessages bounds the "joins scope" lines of one push.
const MaxScopeMessages = 20

// Attempt is a push whose objects are in a quarantine. It may be evaluated
// several times. Ordinary pushes, submits and replays all commit through it.
type Attempt struct {
	Commands []gitproto.Command
	Options  Options
	Incoming *gitstore.Incoming
	// IsServerMade marks a replay, which is no contact with its author's working copy.
	IsServerMade bool
	// IsSubmit is set for a provisional submit.
	IsSubmit bool
	// JournaledScopes is set for a replay. It has pushjournal.Update.NewBranchScope by ref name.
	JournaledScopes map[string]string
	// HasInferredScopes reports that the client did not name JournaledScopes.
	HasInferredScopes bool
	// ClientTips is set for a submit and a replay. It has, by ref name, the tip that the client sent, whose statuses the rules require.
	ClientTips map[string]oid.ID
	// SubmitMerge implements chain.Push.SubmitMerge.
	SubmitMerge oid.ID
	// ReplayMerges implements chain.Push.ReplayMerges.
	ReplayMerges []oid.ID
	// Journal is set in the check of a provisional push.
	Journal JournalSummary
	// StartSequence is set for a push that may become provisional. It is the local sequence number before the first evaluation.
	StartSequence uint64

	// Prepared is nil if the push was not prepared. Its evaluation then does that work.
	Prepared *PreparedObjects
	// Packed is from the latest evaluation, and the next can reuse it.
	Packed *packedObjects
	// Plan and messages are the result of the latest evaluation.
	Plan     *chain.Plan
	Messages []string
	// epoch and CommitSequence identify the command that committed the push. CommitSequence is 0 if it wrote nothing.
	epoch, CommitSequence uint64
	// SubmitOldTip is the tip that a submit has landed on, or empty.
	SubmitOldTip string
}

// Evaluate checks the push against s and writes its effects there.
func (p *Attempt) Evaluate(s *evaluation.Session) error {
	p.Plan, p.Messages, p.epoch = &chain.Plan{}, nil, s.View.GetEpoch()
	commands, err := p.compareTips(s)
	if err != nil || len(commands) == 0 {
		return err
	}
	// No read set covers an inherited scope: a lagging view may lack the fork point's scope altogether.
	if p.Options.Scope == "" && !s.IsCurrent() && slices.ContainsFunc(commands, refname.IsBranchCreation) {
		return evaluation.ErrNeedsCurrentView
	}
	rules, objects, err := s.OpenRules(p.Incoming)
	if err != nil {
		return err
	}
	if p.Prepared != nil {
		objects.Prepared = &p.Prepared.PreparedContent
	}
	if err := p.Check(objects, rules, commands); err != nil {
		return err
	}
	if p.Options.IsDryRun {
		return api.Refusef(api.CodeDryRun, "This was a dry run, and nothing was changed.")
	}
	// This reads which commits are accepted, so it precedes the writes.
	if err := p.attachObjects(objects, rules); err != nil {
		return err
	}
	p.Messages = append(p.Messages, describePlan(p.Plan)...)
	if err := p.replacePrivateBranch(s, objects.Git); err != nil {
		return err
	}
	WritePlan(s, p.Plan)
	RecordPushers(s, p.Plan.NewCommits, p.Options)
	if p.Plan.ChangesAttributes {
		s.Keys.AttributesEpoch().Put(s.Txn, state.Marker{})
		if err := writeAttributeFiles(objects, p.Plan); err != nil {
			return err
		}
	}
	if err := WriteRefs(s, objects.Git, commands, p.Plan); err != nil {
		return err
	}
	if s.Staged == nil { // A large submit logs its stage and its merge as one update.
		pushlog.Append(s, p.getKind(), commands...)
	}
	s.Txn.ReportSequence(&p.CommitSequence)
	if p.Options.Unlock {
		p.Messages = append(p.Messages, fmt.Sprintf(api.ReleasedPrefix+"%d", ReleaseHeldFiles(s, p.Plan.PushedFiles)))
	}
	if p.Options.overwrite {
		recordReplacements(s, p.Plan.Replacements)
		for _, update := range p.Plan.Files {
			s.AppendAudit(api.AuditEntry{
				Action: evaluation.ActionOverwrite, Scope: update.File.Scope, Path: update.Record.Path,
				Detail: "revision " + update.Record.Head.Revision.String(),
			})
		}
	}
	if !p.IsServerMade {
		s.Keys.LastContact(s.Request.Caller.Name).Put(s.Txn, state.Marker{})
	}
	return nil
}

// compareTips checks each expected tip, and returns the commands that change a
// ref. A command that is already applied makes a repeated push succeed.
func (p *Attempt) compareTips(s *evaluation.Session) ([]gitproto.Command, error) {
	changing := make([]gitproto.Command, 0, len(p.Commands))
	for _, command := range p.Commands {
		ref, _ := s.Keys.Ref(command.Ref).Get(s.Txn)
		if ref.Tip == command.Old && command.Old != command.New {
			changing = append(changing, command)
		} else if isApplied, err := p.IsCommandApplied(s, command, ref.Tip); !isApplied {
			return nil, cmp.Or(err, RefuseMovedRef(command.Ref))
		}
	}
	return changing, nil
}

// RefuseMovedRef has the words "cannot lock ref" of stock Git, on which editor plugins pull and push again.
func RefuseMovedRef(refName string) error {
	return api.Refusef(api.CodeRefMoved, "%s has moved since this push began (fetch first), so the server cannot lock ref %s.\n"+
		"Bring in the new work, then push again:  git pull", state.GetBranchName(refName), refName)
}

// PlanBranches applies the chain rule to the commands that name branches.
func (p *Attempt) PlanBranches(objects *evaluation.History, rules chain.Rules, commands []gitproto.Command) (*chain.Plan, error) {
	objects.ReadSetExemption = evaluation.ExemptPush
	if err := objects.EnsureObjects(ListNewTips(commands)...); err != nil {
		return nil, RefuseMissingObject(err)
	}
	push := chain.Push{
		Pusher: objects.Request.Caller.Name, IsAdmin: objects.Role == state.RoleAdmin, Time: time.Now(),
		Scope: p.Options.Scope, Overwrite: p.Options.overwrite,
		// A replay has passed that check as a provisional push, with options that the journal omits.
		Land: p.Options.land || p.IsServerMade,
		// The check of a provisional push, which has no txn, must see every unmergeable file that changes.
		SkipsTrunkChanges: objects.Txn != nil && !p.Options.IsImport, SubmitMerge: p.SubmitMerge, ReplayMerges: p.ReplayMerges,
	}
	for _, command := range commands {
		if !refname.IsBranch(command.Ref) {
			continue
		}
		if err := CheckBranchTip(objects, command); err != nil {
			return nil, err
		}
		push.Updates = append(push.Updates, chain.BranchUpdate{
			Branch: state.GetBranchName(command.Ref), NewTip: command.New,
			ParentScope: cmp.Or(p.JournaledScopes[command.Ref], p.Options.ParentScope), IsParentScopeInferred: p.HasInferredScopes,
		})
	}
	if len(push.Updates) == 0 {
		return &chain.Plan{}, nil
	}
	if p.Options.IsImport {
		return p.planImport(objects, rules, push)
	}
	plan, err := evaluation.BatchLFSNeeds(objects.Session, func() (*chain.Plan, error) { return pushcheck.EvaluatePush(rules, push) })
	if err == nil && objects.Txn != nil {
		return plan, spelling.CheckPushedSpellings(objects, plan)
	}
	if err == nil {
		return plan, p.startAtJournaledTips(objects, plan)
	}
	if refusal, isRefusal := errors.AsType[*chain.Refusal](err); isRefusal && !p.SubmitMerge.IsZero() {
		// The pusher never gets a refused merge, so advice names the submitted commit.
		parents, err := objects.Git.GetParents(p.SubmitMerge)
		if err != nil {
			return plan, err
		}
		for index, violation := range refusal.Violations {
			if violation.Commit == p.SubmitMerge {
				refusal.Violations[index].Commit = parents[1]
			}
		}
	}
	return plan, linkreport.ExplainViolations(objects.Session, err)
}

// CheckBranchTip refuses a command whose new tip is not a commit.
func CheckBranchTip(objects *evaluation.History, command gitproto.Command) error {
	if command.New.IsZero() {
		return nil
	}
	objectType, err := objects.Git.GetType(command.New)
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
		if branch.OldTip.IsZero() && !branch.IsTrunk && len(messages) < MaxScopeMessages {
			messages = append(messages, api.FormatBranchScopePrefix(branch.Branch)+branch.Scope+".")
		}
	}
	return append(messages, describeLandedEdits(plan)...)
}

// Git repeats a push by itself if the connection closes before the reply, and others may have pushed in between.

// IsCommandApplied reports whether tip is what command and any later fast-forwards leave:
// it has command.New, and none of the commits that command drops.
func (p *Attempt) IsCommandApplied(s *evaluation.Session, command gitproto.Command, tip oid.ID) (bool, error) {
	if command.Old.IsZero() && p.Options.Scope != "" && !tip.IsZero() && refname.IsBranch(command.Ref) {
		// Another user may have created the branch in another scope. DefaultBranch ignores the option.
		branch, exists := s.Keys.Branch(command.Ref).Get(s.Reader)
		if exists && branch.Scope != p.Options.Scope && command.Ref != refname.DefaultBranch {
			return false, nil
		}
	}
	if tip == command.New || tip.IsZero() || command.New.IsZero() || !refname.IsBranch(command.Ref) || p.Options.IsImport {
		return tip == command.New, nil
	}
	_, objects, err := s.OpenRules(p.Incoming)
	if err != nil {
		return false, err
	}
	if hasNewTip, err := objects.IsAncestor(command.New, tip); !hasNewTip || command.Old.IsZero() {
		return hasNewTip, err
	}
	if !objects.Git.HasObject(command.Old) {
		return false, nil
	}
	if err := CheckBranchTip(objects, gitproto.Command{Ref: command.Ref, New: command.Old}); err != nil {
		return false, err
	}
	bases, err := objects.FindMergeBases(command.Old, tip)
	for _, base := range bases {
		if isKept, err := objects.IsAncestor(base, command.New); !isKept {
			return false, err
		}
	}
	return err == nil, err
}
