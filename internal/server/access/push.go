package access

import (
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/pushcheck"
	"causal.example/causal/internal/git/gitproto"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/server/access/policy"
	"causal.example/causal/internal/server/ancestry"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/server/refname"
	"causal.example/causal/internal/storage/state"
)

// PushCheck applies the rules to one evaluation of a push.
type PushCheck struct {
	objects *evaluation.History
	ledger  chain.Ledger
	policy  *policy.Policy
	user    policy.User
	updates map[string]*refUpdate
	// denial is the most severe one so far, and refusal its explanation.
	denial  *policy.Denial
	refusal *api.Refusal
}

// refUpdate is a command and the statuses that count for it.
type refUpdate struct {
	gitproto.Command
	revision   oid.ID
	statuses   []policy.Status
	publishers []string
}

// NewPushCheck returns nil if the repository has no rules.
func NewPushCheck(objects *evaluation.History, ledger chain.Ledger) *PushCheck {
	rules := objects.GetPolicy()
	if rules == nil {
		return nil
	}
	return &PushCheck{objects: objects, ledger: ledger, policy: rules, user: getCaller(objects.Session), updates: map[string]*refUpdate{}}
}

// CheckCommand refuses a command that the caller may not make. It precedes the chain rule, whose remedies would be in vain.
// revision is the tip that the client sent, which differs from command.New if the server has merged or copied it.
func (c *PushCheck) CheckCommand(command gitproto.Command, revision oid.ID) (err error) {
	if isExemptRef(command.Ref) {
		return nil
	}
	update := &refUpdate{Command: command}
	c.updates[command.Ref] = update
	if c.policy.HasStatusRules && !command.New.IsZero() {
		if update.revision, _, err = c.objects.Git.PeelTag(revision); err != nil {
			return err
		}
		update.statuses = readStatuses(c.objects.Session, update.revision)
		if c.policy.ExcludesPushers(command.Ref) {
			if update.publishers, err = listPublishers(c.objects, update); err != nil {
				return err
			}
		}
	}
	if c.isRescue(update) {
		return nil
	}
	action, err := c.classifyCommand(command)
	if err != nil {
		return err
	}
	if err := c.decide(update, policy.Request{Action: action}); err != nil || command.Old.IsZero() || command.New.IsZero() {
		return err
	}
	// A branch that only a provisional push has created has no record. CheckPlan has its scope.
	if branch, exists := c.objects.Keys.Branch(command.Ref).Get(c.objects.Reader); exists {
		return c.checkChanges(update, branch.Scope)
	}
	return nil
}

// CheckPlan follows CheckCommand of every command. It checks what needs the scopes and the links
// of plan, and only then refuses for a status, so that nobody waits for a push that would fail anyway.
func (c *PushCheck) CheckPlan(plan *chain.Plan) error {
	for _, branch := range plan.Branches {
		update := c.updates[refname.GetBranchRef(branch.Branch)]
		if update == nil || update.New.IsZero() || c.isRescue(update) {
			continue
		}
		if _, exists := c.objects.Keys.Branch(update.Ref).Get(c.objects.Reader); !exists || update.Old.IsZero() {
			if err := c.checkChanges(update, branch.Scope); err != nil {
				return err
			}
		}
	}
	// An edit and its revert leave the tip's file unchanged, but give the file a new head.
	for _, file := range plan.Files {
		for _, link := range file.Links {
			if update := c.updates[refname.GetBranchRef(link.Branch)]; update != nil && !link.IsBase() {
				if err := c.decide(update, policy.Request{Action: policy.ActionChange, Path: file.Record.Path}); err != nil {
					return err
				}
			}
		}
	}
	if c.refusal != nil {
		return c.refusal
	}
	return nil
}

// isExemptRef reports a ref that only its author sees, or in which the server keeps a provisional push.
func isExemptRef(name string) bool {
	return refname.IsPrivate(name) || strings.HasPrefix(name, refname.DivergedPrefix) || strings.HasPrefix(name, refname.ReplayedPrefix)
}

// isRescue reports the creation of one of the caller's rescue branches, which must save even work that no rule allows.
// Its new links are still checked, and it is never a policy.Request.SourceRef.
func (c *PushCheck) isRescue(update *refUpdate) bool {
	return refname.IsBranchCreation(update.Command) && pushcheck.IsRescueBranchOf(c.user.Name, state.GetBranchName(update.Ref))
}

func (c *PushCheck) classifyCommand(command gitproto.Command) (api.RefAction, error) {
	switch {
	case command.Old.IsZero():
		return api.RefActionCreate, nil
	case command.New.IsZero():
		return api.RefActionDelete, nil
	case strings.HasPrefix(command.Ref, refname.TagPrefix):
		return api.RefActionForce, nil
	}
	isFastForward, err := ancestry.IsCommitAncestor(c.objects, command.Old, command.New)
	if isFastForward {
		return api.RefActionPush, err
	}
	return api.RefActionForce, err
}

// decide returns the refusal of a denied user, and keeps that of a status for CheckPlan.
func (c *PushCheck) decide(update *refUpdate, request policy.Request) error {
	request = c.completeRequest(update, request)
	denial := c.policy.Decide(request)
	if policy.SelectDenial(c.denial, denial) == c.denial {
		return nil
	}
	c.denial, c.refusal = denial, c.policy.Explain(denial, request, update.revision)
	if denial.Context == "" {
		return c.refusal
	}
	return nil
}

func (c *PushCheck) completeRequest(update *refUpdate, request policy.Request) policy.Request {
	request.User, request.Ref, request.Statuses, request.Publishers = c.user, update.Ref, update.statuses, update.publishers
	return request
}
