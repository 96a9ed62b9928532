// Package hooks has the hidden commands that Git runs: helpers, hooks and the merge driver.
package hooks

import (
	"cmp"
	"context"
	"errors"
	"strings"

	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/cli/user/connection"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/history"
	"causal.example/causal/internal/cli/user/lfscache"
	"causal.example/causal/internal/cli/user/lockset"
	"causal.example/causal/internal/cli/user/notice"
	"causal.example/causal/internal/cli/user/refusal"
	"causal.example/causal/internal/cli/user/remote"
	"causal.example/causal/internal/cli/user/workspace"
	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/oid"
)

// AnswerCredentialRequest serves Git's credential helper protocol. The password
// that it returns carries the sender and the base revision, which is how stock git-lfs and
// editor plugins tell the server what the working copy contains.
func AnswerCredentialRequest(ctx context.Context, action, message string) (reply string, err error) {
	if isInsideGitDirectory() {
		config, err := gitcli.Runner{}.ReadConfig(ctx)
		if err := cmp.Or(err, exportWorktree(config)); err != nil {
			return "", err
		}
	}
	repo, origin, err := workspace.OpenClone(ctx, "")
	if err != nil {
		return "", err
	}
	given := remote.ParseCredentials(message)
	switch action {
	case "get":
		if origin.HadFormerLFSURL && !remote.IsCalledByTransport() {
			// Without "quit", Git would prompt for the token.
			return "quit=1\n", advice.Refuse(refusal.CodeUsage, "The remotes of this clone have changed, and Git LFS still used its former URL.",
				"Repeat the command, which then uses the new one.")
		}
		return getCredentialReply(ctx, repo, origin, given.User)
	case "erase":
		return "", origin.EraseCredentials(ctx, given)
	case "store":
		if stored, _ := origin.FindCredentials(ctx, remote.Credentials{User: given.User}, false); stored == given {
			return "", nil
		}
		if err := origin.StoreCredentials(ctx, given); !errors.Is(err, remote.ErrNotStored) {
			return "", err
		}
	}
	return "", nil
}

// getCredentialReply prompts if it finds no token, because the answer to Git's own prompt would lack the sender.
func getCredentialReply(
	ctx context.Context, repo *gitrepo.Repository, origin *remote.Remote, user string,
) (string, error) {
	credentials, base, err := workspace.FindCredentialsAndBase(ctx, repo, origin, remote.Credentials{User: user})
	if errors.Is(err, remote.ErrNoCredentials) {
		return "", nil
	}
	if err != nil {
		return "", err
	}
	if remote.IsCalledByTransport() {
		return remote.FormatCredentials(credentials.User, credentials.Token), nil
	}
	// git-lfs has already chosen its URL, so a failover helps its next attempt.
	if _, err := selectReplica(ctx, origin, repo.Remote, credentials); err != nil {
		return "", err
	}
	sender, err := lockset.DescribeSender(ctx, repo, origin)
	if err == nil && sender.NewBranch != "" && !repo.TrackingTip.IsZero() && base == repo.SharedBase {
		// base is only the merge base with another branch of the same name.
		base, err = history.FindForkPoint(ctx, repo, repo.Head)
	}
	return origin.FormatCredentialsWithSender(credentials, connection.FormatID(base), sender), err
}

// UploadBeforePush uploads the LFS objects of a stock push. updates is the input of the pre-push hook.
func UploadBeforePush(ctx context.Context, updates string, reporter notice.Reporter) error {
	var tips []oid.ID
	for line := range strings.Lines(updates) {
		// A line is the source as typed, which may have spaces, its id, the server's ref and its id.
		fields := strings.Fields(line)
		if len(fields) < 4 {
			continue
		}
		tip, err := oid.Parse(fields[len(fields)-3])
		if err != nil {
			return err
		}
		if !tip.IsZero() {
			tips = append(tips, tip)
		}
	}
	if len(tips) == 0 {
		return nil
	}
	clone, err := workspace.Open(ctx, "", reporter)
	if err != nil {
		return err
	}
	// The remote helper has selected the push's replica in the same way.
	replicaURL, err := clone.Server.Remote.SelectReplica(ctx, clone.Server.Credentials)
	if err != nil {
		return err
	}
	clone.Server.UseReplica(replicaURL)
	clone.Server.PreferReplica(replicaURL)
	return lfscache.New(clone.Repo, clone.Server).Upload(ctx, nil, tips...)
}

func selectReplica(ctx context.Context, origin *remote.Remote, remoteName string, credentials remote.Credentials) (string, error) {
	replicaURL, err := origin.SelectReplica(ctx, credentials)
	if err == nil {
		// Another process may be writing the same choice, and holds the configuration's lock.
		_ = origin.RedirectLFS(ctx, remoteName, replicaURL)
	}
	return replicaURL, err
}
