package artist

import (
	"context"
	"errors"
	"os"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/explain"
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

// ResolveMerge is Git's merge driver for LFS files. It leaves the later link's
// pointer in oursFile. If the chain does not order the two versions it leaves
// oursFile intact, because conflict markers would be committed as an asset.
func (s *Session) ResolveMerge(ctx context.Context, oursFile, theirsFile, path string) error {
	contents, err := s.workingCopy.HashFiles(ctx, []string{oursFile, theirsFile}, "--no-filters")
	if err != nil {
		return err
	}
	chain, _, err := s.fetchChain(ctx, "", path)
	if err != nil && !isOffline(err) {
		return err
	}
	switch links := listLinks(chain); {
	case contents[0] == contents[1] || links.isLater(contents[0], contents[1]):
		return nil
	case links.isLater(contents[1], contents[0]):
		pointer, err := os.ReadFile(theirsFile)
		if err != nil {
			return err
		}
		return os.WriteFile(oursFile, pointer, 0o666)
	}
	return refuse(CodeMergeConflict, explain.FormatName(path)+" has two versions, and neither is known to be the later edit.",
		"Cancel this merge or rebase, then find out what to do:  git causal status")
}
