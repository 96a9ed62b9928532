package artist

import (
	"context"

	"al.essio.dev/pkg/shellescape"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/history"
	"causal.example/causal/internal/cli/user/localstate"
)

// isConnectedBranch reports whether the local branch name is the server's branch of that name. It is if that one is
// its upstream, if this clone has pushed to it, or if it contains commits that only that one has. A name alone proves
// nothing: two users can choose the same one in different scopes. tip is the revision of the server's branch, or "".
func isConnectedBranch(ctx context.Context, repo *gitrepo.Repository, name, tip string) (bool, error) {
	if name == "" || name == api.DefaultBranch || repo.GetUpstream(name) == name {
		return name != "", nil
	}
	// A record that cannot be read proves nothing, and must not stop a stock command.
	record, _ := localstate.NewStore(repo.CommonDirectory).ReadPushRecord()
	if !record.FindLastUpdate(api.BranchRefPrefix + name).NewTip.IsZero() {
		return true, nil
	}
	return history.HasExclusiveCommits(ctx, repo, name, tip)
}

// refuseNameCollision refuses if the current branch shares only its name with pushed, the server's branch.
func (s *Session) refuseNameCollision(ctx context.Context, pushed api.Branch) error {
	if pushed.Tip == "" {
		return nil
	}
	if pushed.Namesake != nil {
		return explain.RefuseNamesake(*pushed.Namesake, pushed.Scope)
	}
	if isConnected, err := isConnectedBranch(ctx, s.repo, pushed.Name, pushed.Tip); err != nil || isConnected {
		return err
	}
	name, remoteName := pushed.Name, s.repo.Remote
	summary := "The server has another branch named " + explain.FormatName(name)
	if pushed.Scope != "" {
		summary += ", in scope " + explain.FormatName(pushed.Scope)
	}
	return refuse(CodeUsage, summary+". It is not the upstream of yours. Choose, then repeat the command.",
		"Give yours another name:  "+shellescape.QuoteCommand([]string{"git", "branch", "--move", name + "-" + s.credentials.GetAccountName()}),
		"Or let your next submit add your branch's commits to that one:  "+shellescape.QuoteCommand([]string{"git", "fetch", remoteName, name})+
			" && "+shellescape.QuoteCommand([]string{"git", "branch", "--set-upstream-to=" + remoteName + "/" + name}))
}

// rescanNewBranch corrects s.base and files, the result of scanChanges, if they are relative to another branch of the same name.
func (s *Session) rescanNewBranch(ctx context.Context, files localFiles) (localFiles, error) {
	isConnected, err := isConnectedBranch(ctx, s.repo, s.repo.Branch, "")
	if err != nil || isConnected || s.base != s.repo.SharedBase {
		return files, err
	}
	if s.base, err = history.FindForkPoint(ctx, s.repo, s.repo.Head); err != nil {
		return files, err
	}
	s.repo.SharedBase = s.base
	return s.scanChanges(ctx)
}
