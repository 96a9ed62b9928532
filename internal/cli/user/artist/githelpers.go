package artist

import (
	"cmp"
	"context"
	"errors"
	"strings"

	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/history"
	"causal.example/causal/internal/cli/user/remote"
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
	repo, origin, err := openClone(ctx, "")
	if err != nil {
		return "", err
	}
	defer repo.Close()
	given := remote.ParseCredentials(message)
	switch action {
	case "get":
		if origin.HadFormerLFSURL && !remote.IsCalledByTransport() {
			// Without "quit", Git would prompt for the token.
			return "quit=1\n", refuse(CodeUsage, "The remotes of this clone have changed, and Git LFS still used its former URL.",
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
	credentials, base, err := findCredentialsAndBase(ctx, repo, origin, remote.Credentials{User: user}, true)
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
	sender, err := describeSender(ctx, repo, origin)
	if err == nil && sender.NewBranch != "" && !repo.TrackingTip.IsZero() && base == repo.SharedBase {
		// base is only the merge base with another branch of the same name.
		base, err = history.FindForkPoint(ctx, repo, repo.Head)
	}
	return origin.FormatCredentialsWithSender(credentials, formatID(base), sender), err
}

// UploadBeforePush uploads the LFS objects of a stock push. updates is the input of the pre-push hook.
func UploadBeforePush(ctx context.Context, updates string, reporter Reporter) error {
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
	s, err := Open(ctx, "", reporter)
	if err != nil {
		return err
	}
	defer s.Close()
	// The remote helper has selected the push's replica in the same way.
	replicaURL, err := s.remote.SelectReplica(ctx, s.credentials)
	if err != nil {
		return err
	}
	s.useReplica(replicaURL)
	s.server.PreferReplica(replicaURL)
	return s.getCache().Upload(ctx, tips...)
}

func selectReplica(ctx context.Context, origin *remote.Remote, remoteName string, credentials remote.Credentials) (string, error) {
	replicaURL, err := origin.SelectReplica(ctx, credentials)
	if err == nil {
		// Another process may be writing the same choice, and holds the configuration's lock.
		_ = origin.RedirectLFS(ctx, remoteName, replicaURL)
	}
	return replicaURL, err
}
