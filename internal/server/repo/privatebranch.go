package repo

import (
	"context"
	"path"
	"slices"
	"strings"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/gitproto"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/storage/gitstore"
	"causal.example/causal/internal/storage/state"
)

const (
	privateRefPrefix = api.BranchRefPrefix + api.PrivateBranchPrefix
	// privateBranchRetention is the age from which a user's new private branch deletes those of
	// the user's other working copies, which may be gone. A live one pushes its carry again.
	privateBranchRetention = 30 * 24 * time.Hour
)

func isPrivateRef(refName string) bool { return strings.HasPrefix(refName, privateRefPrefix) }

// resolvePrivateSubmit turns a submit to a private branch into the creation of that branch.
// After a push to the branch's own name, Git would keep a remote-tracking ref of it.
func resolvePrivateSubmit(commands []gitproto.Command) []gitproto.Command {
	if len(commands) != 1 || !isPrivateRef(getTargetRef(commands[0])) {
		return commands
	}
	command := commands[0]
	command.Ref = getTargetRef(command)
	return []gitproto.Command{command}
}

// listPrivateRefs returns the private branch of one of the caller's working copies, or of all for "".
func (s *session) listPrivateRefs(workingCopy string) []state.Ref {
	return s.listPrivateRefsOfUser(s.request.Caller.Name, workingCopy)
}

func (s *session) listPrivateRefsOfUser(user, workingCopy string) []state.Ref {
	prefix := api.BranchRefPrefix + api.FormatPrivateBranchPrefix(user, workingCopy)
	return slices.Collect(s.keys.Refs(prefix).Scan(s.view))
}

// isPrivateTip reports whether commit is the tip of one of the caller's private branches in scope.
func (s *session) isPrivateTip(commit oid.ID, scope string) bool {
	return slices.ContainsFunc(s.listPrivateRefs(""), func(ref state.Ref) bool {
		branch, _ := s.keys.Branch(ref.Name).Get(s.view)
		return ref.Tip == commit && branch.Scope == scope
	})
}

// replacePrivateBranch checks a planned push that names a private branch, and
// deletes the private branches that it supersedes. It ignores any other push.
func (p *pushAttempt) replacePrivateBranch(s *session, git *gitstore.Reader) error {
	index := slices.IndexFunc(p.commands, func(command gitproto.Command) bool { return isPrivateRef(command.Ref) })
	if index < 0 {
		return nil
	}
	command := p.commands[index]
	directory := path.Dir(command.Ref)
	ownPrefix := api.BranchRefPrefix + api.FormatPrivateBranchPrefix(s.request.Caller.Name, path.Base(directory))
	if len(p.commands) > 1 || command.Ref != ownPrefix+command.New.String() || len(p.plan.NewScopes) > 0 {
		return api.Refusef(api.CodeInvalid,
			"Branch names that start with %s are reserved for git causal lock --sync. Use another name.",
			api.PrivateBranchPrefix)
	}
	// Other users could neither see nor merge the branch of such a link.
	for _, update := range p.plan.Files {
		if update.Record.Head.Branch == state.GetBranchName(command.Ref) {
			return api.Refusef(api.CodeBehind,
				"A private branch takes only carries, and its version of %q is not a live edit.", update.Record.Path)
		}
	}
	if !s.isCurrent() {
		return errNeedsCurrentView // No read set covers the scan of the refs.
	}
	p.messages = nil
	for _, ref := range s.listPrivateRefs("") {
		if strings.HasPrefix(ref.Name, ownPrefix) || isExpiredCarry(git, ref.Tip) {
			s.deletePrivateRef(ref)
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
func (s *session) deletePrivateRef(ref state.Ref) {
	s.keys.Ref(ref.Name).Delete(s.txn)
	s.keys.Branch(ref.Name).Delete(s.txn)
	s.keys.RetiredTip(ref.Tip).Put(s.txn, ref.Tip)
}

// DropPrivateBranch deletes the private branch of one of the caller's working copies, if it has one.
func (s *Service) DropPrivateBranch(
	ctx context.Context, request Request, body api.DropPrivateBranchRequest,
) (reply struct{}, err error) {
	if body.WorkingCopy == "" {
		return reply, api.Refusef(api.CodeInvalid, "The request has no working_copy.")
	}
	return reply, convertError(s.update(ctx, request, state.RoleWrite, func(current *session) error {
		refs := current.listPrivateRefs(body.WorkingCopy)
		if len(refs) == 0 && !current.isCurrent() {
			return errNeedsCurrentView // Another replica may have accepted the branch.
		}
		for _, ref := range refs {
			current.deletePrivateRef(ref)
		}
		return nil
	}))
}

// DropPrivateBranchesOfUser deletes the private branches of a disabled user, which nobody else can see or delete.
func (s *Service) DropPrivateBranchesOfUser(ctx context.Context, request Request, user string) error {
	return convertError(s.update(ctx, request, state.RoleAdmin, func(current *session) error {
		if !current.isCurrent() {
			return errNeedsCurrentView // No read set covers the scan of the refs.
		}
		for _, ref := range current.listPrivateRefsOfUser(user, "") {
			current.deletePrivateRef(ref)
		}
		return nil
	}))
}
