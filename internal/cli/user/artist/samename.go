package artist

import (
	"context"

	"al.essio.dev/pkg/shellescape"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/git/oid"
)

// refuseNameCollision refuses if the current branch shares only its name with pushed, the server's branch.
func (s *Session) refuseNameCollision(ctx context.Context, pushed api.Branch) error {
	if isSame, err := s.isCurrentBranch(ctx, pushed); err != nil || isSame {
		return err
	}
	name, remoteName := pushed.Name, s.workingCopy.Remote
	return refuse(CodeUsage,
		"The server has another branch named "+explain.FormatName(name)+", in scope "+explain.FormatName(pushed.Scope)+
			". Yours was not created from it. Choose, then repeat the command.",
		"Give yours another name:  "+shellescape.QuoteCommand([]string{"git", "branch", "--move", name + "-" + s.credentials.GetAccountName()}),
		"Or let your next submit add your branch's commits to that one:  "+shellescape.QuoteCommand([]string{"git", "fetch", remoteName, name})+
			" && "+shellescape.QuoteCommand([]string{"git", "branch", "--set-upstream-to=" + remoteName + "/" + name}))
}

// isCurrentBranch reports false only if the reflog shows another origin, and nothing has connected the two branches since.
func (s *Session) isCurrentBranch(ctx context.Context, pushed api.Branch) (bool, error) {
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
