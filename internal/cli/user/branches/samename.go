package branches

import (
	"context"

	"causal.example/causal/api"
	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/changeset"
	"causal.example/causal/internal/cli/user/connection"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/history"
	"causal.example/causal/internal/cli/user/lockset"
	"causal.example/causal/internal/cli/user/refusal"
)

// RefuseNameCollision refuses if the current branch shares only its name with pushed, the server's branch.
func RefuseNameCollision(ctx context.Context, repo *gitrepo.Repository, server *connection.Connection, pushed api.Branch) error {
	if pushed.Tip == "" {
		return nil
	}
	if pushed.Namesake != nil {
		return explain.RefuseNamesake(*pushed.Namesake, pushed.Scope)
	}
	if isConnected, err := lockset.IsConnectedBranch(ctx, repo, pushed.Name, pushed.Tip); err != nil || isConnected {
		return err
	}
	name, remoteName := pushed.Name, repo.Remote
	summary := "The server has another branch named " + explain.FormatName(name)
	if pushed.Scope != "" {
		summary += ", in scope " + explain.FormatName(pushed.Scope)
	}
	return advice.Refuse(refusal.CodeUsage, summary+". It is not the upstream of yours. Choose, then repeat the command.",
		advice.NewRemedy("Give yours another name", advice.Script{{"git", "branch", "--move", name + "-" + server.Credentials.GetAccountName()}}),
		advice.NewRemedy("Or let your next submit add your branch's commits to that one", advice.Script{{"git", "fetch", remoteName, name}}, advice.Script{{"git", "branch", "--set-upstream-to=" + remoteName + "/" + name}}))
}

// RescanNewBranch corrects s.repo.BaseRevision and files, the result of ScanChanges, if they are relative to another branch of the same name.
func RescanNewBranch(ctx context.Context, repo *gitrepo.Repository, files changeset.LocalFiles) (changeset.LocalFiles, error) {
	isConnected, err := lockset.IsConnectedBranch(ctx, repo, repo.Branch, "")
	if err != nil || isConnected || repo.BaseRevision != repo.SharedBase {
		return files, err
	}
	if repo.BaseRevision, err = history.FindForkPoint(ctx, repo, repo.Head); err != nil {
		return files, err
	}
	repo.SharedBase = repo.BaseRevision
	return changeset.ScanChanges(ctx, repo)
}
