package artist

import (
	"context"
	"errors"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/cli/user/remote"
)

// AnswerCredentialRequest serves Git's credential helper protocol. The password
// that it returns carries the sender and the base revision, which is how stock git-lfs and
// editor plugins tell the server what the working copy contains.
func AnswerCredentialRequest(ctx context.Context, action, message string) (reply string, err error) {
	workingCopy, origin, err := openClone(ctx, "")
	if err != nil {
		return "", err
	}
	defer workingCopy.Close()
	given := remote.ParseCredentials(message)
	stored, base, err := findCredentialsAndBase(ctx, workingCopy, origin, remote.Credentials{User: given.User}, false)
	if err != nil && !errors.Is(err, remote.ErrNoCredentials) {
		return "", err
	}
	switch {
	case action == "store" && given != stored:
		return "", origin.StoreCredentials(ctx, given)
	case action == "erase":
		return "", origin.EraseCredentials(ctx, given)
	case action != "get" || stored.Token == "":
		return "", nil
	}
	// git-lfs has already chosen its URL, so a failover helps its next attempt.
	if _, err := selectReplica(ctx, origin, workingCopy.Remote, stored); err != nil {
		return "", err
	}
	sender, err := describeSender(ctx, workingCopy, origin)
	password := api.JoinPasswordWithSender(stored.Token, formatID(base), sender)
	return strings.Join([]string{"username=" + stored.User, "password=" + password, ""}, "\n"), err
}

func selectReplica(ctx context.Context, origin *remote.Remote, remoteName string, credentials remote.Credentials) (string, error) {
	replicaURL, err := origin.SelectReplica(ctx, credentials)
	if err == nil {
		// Another process may be writing the same choice, and holds the configuration's lock.
		_ = origin.RedirectLFS(ctx, remoteName, replicaURL)
	}
	return replicaURL, err
}
