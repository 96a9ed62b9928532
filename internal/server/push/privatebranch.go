package push

import (
	"context"
	"path"
	"slices"
	"strings"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/gitproto"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/server/refname"
	"causal.example/causal/internal/storage/gitstore"
	"causal.example/causal/internal/storage/state"
)

// privateBranchRetention is the age from which a user's new private branch deletes those of
// the user's other working copies, which may be gone. A live one pushes its carry again.
const privateBranchRetention = 30 * 24 * time.Hour

// replacePrivateBranch checks a planned push that names a private branch, and
// deletes the private branches that it supersedes. It ignores any other push.
func (p *Attempt) replacePrivateBranch(s *evaluation.Session, git *gitstore.Reader) error {
	index := slices.IndexFunc(p.Commands, func(command gitproto.Command) bool { return refname.IsPrivate(command.Ref) })
	if index < 0 {
		return nil
	}
	command := p.Commands[index]
	directory := path.Dir(command.Ref)
	ownPrefix := api.BranchRefPrefix + api.FormatPrivateBranchPrefix(s.Request.Caller.Name, path.Base(directory))
	if len(p.Commands) > 1 || command.Ref != ownPrefix+command.New.String() || len(p.Plan.NewScopes) > 0 {
		return api.Refusef(api.CodeInvalid,
			"Branch names that start with %s are reserved for git causal lock --sync. Use another name.",
			api.PrivateBranchPrefix)
	}
	// Other users could neither see nor merge the branch of such a link.
	for _, update := range p.Plan.Files {
		if update.Record.Head.Branch == state.GetBranchName(command.Ref) {
			return api.Refusef(api.CodeBehind,
				"A private branch takes only carries, and its version of %q is not a live edit.", update.Record.Path)
		}
	}
	if !s.IsCurrent() {
		return evaluation.ErrNeedsCurrentView // No read set covers the scan of the refs.
	}
	p.Messages = nil
	for _, ref := range s.ListPrivateRefs("") {
		if strings.HasPrefix(ref.Name, ownPrefix) || isExpiredCarry(git, ref.Tip) {
			deletePrivateRef(s, ref)
		}
	}
	return nil
}

// isExpiredCarry returns false for a commit that has not reached this replica, which is therefore new.
func isExpiredCarry(git *gitstore.Reader, tip oid.ID) bool {
	commit, err := git.ReadCommit(tip)
	return err == nil && time.Since(commit.Committer.Time) > privateBranchRetention
}

// deletePrivateRef writes no audit entry: a private branch has no edit that could be lost.
func deletePrivateRef(current *evaluation.Session, ref state.Ref) {
	current.Keys.Ref(ref.Name).Delete(current.Txn)
	current.Keys.Branch(ref.Name).Delete(current.Txn)
	current.Keys.RetiredTip(ref.Tip).Put(current.Txn, ref.Tip)
}

// DropPrivateBranch deletes the private branch of one of the caller's working copies, if it has one.
func (s *Service) DropPrivateBranch(
	ctx context.Context, request evaluation.Request, body api.DropPrivateBranchRequest,
) (reply struct{}, err error) {
	if body.WorkingCopy == "" {
		return reply, api.Refusef(api.CodeInvalid, "The request has no working_copy.")
	}
	return reply, evaluation.ConvertError(s.Evaluator.Update(ctx, request, state.RoleWrite, func(current *evaluation.Session) error {
		refs := current.ListPrivateRefs(body.WorkingCopy)
		if len(refs) == 0 && !current.IsCurrent() {
			return evaluation.ErrNeedsCurrentView // Another replica may have accepted the branch.
		}
		for _, ref := range refs {
			deletePrivateRef(current, ref)
		}
		return nil
	}))
}

// DropPrivateBranchesOfUser deletes the private branches of a disabled user, which nobody else can see or delete.
func (s *Service) DropPrivateBranchesOfUser(ctx context.Context, request evaluation.Request, user string) error {
	return evaluation.ConvertError(s.Evaluator.Update(ctx, request, state.RoleAdmin, func(current *evaluation.Session) error {
		if !current.IsCurrent() {
			return evaluation.ErrNeedsCurrentView // No read set covers the scan of the refs.
		}
		for _, ref := range current.ListPrivateRefsOfUser(user, "") {
			deletePrivateRef(current, ref)
		}
		return nil
	}))
}
