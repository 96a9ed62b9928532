package lfscache

import (
	"context"
	"slices"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/cli/user/branches"
	"causal.example/causal/internal/cli/user/connection"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/git/oid"
)

// A partial clone has lfsfiles.PlaceholderKey, so its checkout cannot report a failed download. The remote helper therefore
// downloads what a pull will check out, and fails the pull's fetch, before any file has changed. Git reads the helper's exit
// code only before the transfer, and after one that brought a pack, so the helper checks at both times.

// ActionVariable is set by "git pull" to "pull" and its arguments, separated by spaces.
const ActionVariable = "GIT_REFLOG_ACTION"

// parsePulledBranch returns the branch of remote that the pull with the ActionVariable action merges.
// It returns "" for any other action, and for a pull whose arguments are not [REMOTE [BRANCH]] and options.
func parsePulledBranch(action, remote, upstream string) string {
	words := slices.DeleteFunc(strings.Fields(action), func(word string) bool { return strings.HasPrefix(word, "-") })
	switch {
	case slices.Equal(words, []string{"pull"}), slices.Equal(words, []string{"pull", remote}):
		return upstream
	case len(words) == 3 && words[0] == "pull" && words[1] == remote && !strings.ContainsAny(words[2], ":+*"):
		return strings.TrimPrefix(words[2], api.BranchRefPrefix)
	}
	return ""
}

// RequirePulledContents downloads the LFS objects that the pull with action will check out, or refuses.
// fetchedTips is nil before the transfer, when the remote-tracking ref stands for the branch.
func RequirePulledContents(
	ctx context.Context, repo *gitrepo.Repository, server *connection.Connection, action string, fetchedTips map[string]oid.ID,
) error {
	name := parsePulledBranch(action, repo.Remote, repo.GetUpstream(repo.Branch))
	if name == "" || repo.Head.IsZero() {
		return nil
	}
	tip, isFetched := fetchedTips[name]
	if !isFetched {
		tip, _ = repo.ResolveCommit(ctx, repo.GetTrackingRef(name)) // Git reports an unreadable ref.
	}
	repo.Git = repo.Git.WithEnvironment(ActionVariable + "=") // A fetch of this process must not repeat the check.
	cache := New(repo, server)
	if tip.IsZero() || cache.DownloadIncoming(ctx, tip) == nil {
		return nil
	}
	// A newer tip may have replaced the file. The fetch also records the tip for the next pull, whose transfer brings no pack.
	branch, _, err := server.GetBranch(ctx, name)
	if err == nil {
		tip, err = branches.FetchBranch(ctx, repo, server, branch)
	}
	if err == nil {
		err = cache.DownloadIncoming(ctx, tip)
	}
	if err == nil {
		return nil
	}
	return advice.Refuse(api.CodeMissingObject, "This pull was stopped, because a file's content was not downloaded. No file was changed.", "  "+err.Error(),
		advice.NewRemedy("Try again, or accept placeholders", advice.Run("git fetch", repo.Remote), advice.Run("git merge", repo.Remote+"/"+name)))
}
