package artist

import (
	"cmp"
	"context"
	"strings"

	"al.essio.dev/pkg/shellescape"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/workcopy"
	"causal.example/causal/internal/git/oid"
)

// refuseNameCollision refuses if the current branch shares only its name with pushed, the server's branch.
func (s *Session) refuseNameCollision(ctx context.Context, pushed api.Branch) error {
	if isSame, err := s.isCurrentBranch(ctx, pushed); err != nil || isSame {
		return err
	}
	name, remoteName := pushed.Name, s.workingCopy.Remote
	summary := "The server has another branch named " + explain.FormatName(name)
	if pushed.Scope != "" {
		summary += ", in scope " + explain.FormatName(pushed.Scope)
	}
	difference := "Yours was not created from it."
	renameCommand := shellescape.QuoteCommand([]string{"git", "branch", "--move", name + "-" + s.credentials.GetAccountName()})
	connectCommand := shellescape.QuoteCommand([]string{"git", "fetch", remoteName, name}) +
		" && " + shellescape.QuoteCommand([]string{"git", "branch", "--set-upstream-to=" + remoteName + "/" + name})
	if s.hasOtherScope(pushed) {
		difference = "Yours is in scope " + explain.FormatName(s.workingCopy.GetExpectedScope(name)) + "."
		connectCommand += " && " + shellescape.QuoteCommand([]string{"git", "config", "--unset", workcopy.FormatScopeKey(name)})
		upstreamCommand, err := s.formatUpstreamChange(ctx, name)
		if err != nil {
			return err
		}
		renameCommand += upstreamCommand
	}
	return refuse(CodeUsage, summary+". "+difference+" Choose, then repeat the command.",
		"Give yours another name:  "+renameCommand,
		"Or let your next submit add your branch's commits to that one:  "+connectCommand)
}

// formatUpstreamChange returns what must follow the rename of the branch name, whose pushed branch is another scope's, to keep it in its own.
func (s *Session) formatUpstreamChange(ctx context.Context, name string) (string, error) {
	scope := s.workingCopy.GetExpectedScope(name)
	trunk, err := s.findTrunkUnlessReset(ctx, name, scope)
	if err != nil {
		return "", err
	}
	origin, err := s.workingCopy.ReadBranchOrigin(ctx, name)
	switch remoteName := s.workingCopy.Remote; {
	case trunk != "" && origin.Parent != trunk:
		// The option "scope" may have put it there, or its parent may be gone.
		return " && " + shellescape.QuoteCommand([]string{"git", "fetch", remoteName, trunk}) +
			" && " + shellescape.QuoteCommand([]string{"git", "branch", "--set-upstream-to=" + remoteName + "/" + trunk}), err
	case s.workingCopy.GetUpstream(name) == name:
		return " && git branch --unset-upstream", err
	default:
		return "", err
	}
}

// hasOtherScope reports that the local branch was connected to a pushed branch of another scope. No branch changes
// its scope, so pushed has only taken that one's name.
func (s *Session) hasOtherScope(pushed api.Branch) bool {
	expectedScope := s.workingCopy.GetExpectedScope(pushed.Name)
	return pushed.Tip != "" && pushed.Scope != "" && expectedScope != "" && expectedScope != pushed.Scope
}

// isResetToPushedBranch reports whether the newest reset of the local branch was to its remote-tracking ref, at the tip of pushed.
// An earlier tip proves nothing, because the former branch of that name may have had it too.
func (s *Session) isResetToPushedBranch(ctx context.Context, pushed api.Branch) (bool, error) {
	target, err := s.workingCopy.FindResetToTrackingRef(ctx, pushed.Name)
	if err != nil || target.String() != pushed.Tip {
		return false, err
	}
	trackingTip, err := s.workingCopy.ResolveCommit(ctx, s.workingCopy.GetTrackingRef(pushed.Name))
	return trackingTip == target, err
}

// isCurrentBranch reports false if the local branch is in another scope than pushed. Otherwise it does
// so only if the reflog shows another origin, and nothing has connected the two branches since.
func (s *Session) isCurrentBranch(ctx context.Context, pushed api.Branch) (bool, error) {
	if s.hasOtherScope(pushed) {
		if isReset, err := s.isResetToPushedBranch(ctx, pushed); err != nil || isReset {
			return isReset, err
		}
		if origin, err := s.workingCopy.ReadBranchOrigin(ctx, pushed.Name); err != nil || !origin.IsReset {
			return false, err
		}
		if parent, _, err := s.findPushedParent(ctx, pushed.Name); err != nil || parent.Scope != pushed.Scope {
			return false, err
		}
	}
	if pushed.Tip == "" || s.workingCopy.GetUpstream(pushed.Name) == pushed.Name {
		return true, nil
	}
	origin, err := s.workingCopy.ReadBranchOrigin(ctx, pushed.Name)
	if err != nil || origin.StartCommit.IsZero() || origin.Parent == pushed.Name {
		return true, err
	}
	if hasPushed, err := s.workingCopy.HasPushedBranch(ctx, pushed.Name); err != nil || hasPushed {
		return true, err
	}
	tip, err := oid.Parse(pushed.Tip)
	if err != nil {
		return false, err
	}
	for _, knownTip := range []oid.ID{tip, s.workingCopy.TrackingTip} {
		if knownTip.IsZero() {
			continue
		}
		hasTip, err := s.workingCopy.IsAncestor(ctx, knownTip, s.workingCopy.Head)
		if err != nil {
			return false, err
		}
		if !hasTip && knownTip != s.workingCopy.GetMergeHead() {
			continue
		}
		// The user has merged a tip that the start commit lacks, or has pushed it without getting the reply.
		if isInherited, err := s.workingCopy.IsAncestor(ctx, knownTip, origin.StartCommit); err != nil || !isInherited {
			return true, err
		}
		parent, _, err := s.findPushedParent(ctx, pushed.Name)
		return parent.Scope == pushed.Scope || (parent.Name == "" && knownTip == origin.StartCommit), err
	}
	return false, nil
}

// rescanNewBranch corrects s.base and files, the result of scanChanges, if they are relative to another branch of the same name.
func (s *Session) rescanNewBranch(ctx context.Context, files localFiles) (localFiles, error) {
	name, _, err := describeNewBranch(ctx, s.workingCopy)
	if err != nil || name == "" || s.base != s.workingCopy.SharedBase {
		return files, err
	}
	if s.base, err = s.workingCopy.FindForkPoint(ctx, s.workingCopy.Head); err != nil {
		return files, err
	}
	s.workingCopy.SharedBase = s.base
	return s.scanChanges(ctx)
}

// describeNewBranch returns api.Sender.NewBranch and Parents. It is the part of isCurrentBranch that needs no request.
func describeNewBranch(ctx context.Context, workingCopy *workcopy.Copy) (name, parents string, err error) {
	if name = workingCopy.Branch; name == "" {
		parents, _, err = listParents(ctx, workingCopy, workingCopy.GetOperationBranch())
		return "HEAD", parents, err
	}
	if workingCopy.GetUpstream(name) == name {
		return "", "", nil
	}
	origin, err := workingCopy.ReadBranchOrigin(ctx, name)
	if err != nil || origin.StartCommit.IsZero() || origin.Parent == name {
		return "", "", err
	}
	tip := workingCopy.TrackingTip
	if !tip.IsZero() {
		if hasPushed, err := workingCopy.HasPushedBranch(ctx, name); err != nil || hasPushed {
			return "", "", err
		}
		hasTip, headError := workingCopy.IsAncestor(ctx, tip, workingCopy.Head)
		isInherited, startError := workingCopy.IsAncestor(ctx, tip, origin.StartCommit)
		if err := cmp.Or(headError, startError); err != nil || hasTip && !isInherited {
			return "", "", err
		}
	}
	parents, isPushed, err := listParents(ctx, workingCopy, origin.Parent)
	if !isPushed && tip == origin.StartCommit {
		return "", "", err
	}
	return name, parents, err
}

// listParents returns name and its parents as in api.Sender.Parents. isPushed reports that the last one has a remote-tracking ref.
func listParents(ctx context.Context, workingCopy *workcopy.Copy, name string) (parents string, isPushed bool, err error) {
	var names []string
	for name != "" && len(names) < maxParentDepth {
		names = append(names, name)
		if isPushed, err = workingCopy.HasTrackingRef(ctx, name); err != nil || isPushed {
			break
		}
		if name, err = workingCopy.FindParentBranch(ctx, name); err != nil {
			break
		}
	}
	return strings.Join(names, " "), isPushed, err
}
