// Package artist implements the commands of git-causal on a working copy, the
// server's API and the clone's lock view. It returns results and refusals, and
// prints nothing.
//
// Invariants:
//   - Only the server grants a lock. Offline, commands answer from the view.
//   - No command overwrites an uncommitted change, or drops a commit before its
//     content is on the server.
//   - Only submit, resend and rescue publish the user's commits.
//   - A refusal names one command that cures it.
package artist

import (
	"cmp"
	"context"
	"errors"
	"io"

	"golang.org/x/sync/errgroup"

	"causal.example/causal/api"
	"causal.example/causal/client"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gittransfer"
	"causal.example/causal/internal/cli/user/history"
	"causal.example/causal/internal/cli/user/lfsfiles"
	"causal.example/causal/internal/cli/user/localstate"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/cli/user/remote"
	"causal.example/causal/internal/cli/user/worktree"
	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/oid"
)

// Session runs commands in one working copy, one at a time.
type Session struct {
	repo        *gitrepo.Repository
	remote      *remote.Remote
	credentials remote.Credentials
	server      *client.Client
	early       earlyReads
	store       *localstate.Store
	reporter    Reporter

	// localGit is the working copy's runner without the settings of one replica.
	localGit gitcli.Runner
	// gitReplicaURL is the replica that the working copy's runner uses.
	gitReplicaURL string
	// base is the newest pushed ancestor of HEAD, or zero.
	base oid.ID
	// parentScope is set if a submit could not register its new branch. It is the argument of api.PushOptionParentScope.
	parentScope string
	// uploadedCommit is the last commit whose LFS objects were uploaded.
	uploadedCommit oid.ID
	// fullReplicaURLs have refused a write of this command because of their disks.
	fullReplicaURLs []string
	// pushRelease is what the last push with api.PushOptionUnlock has released.
	pushRelease pushRelease
	// hasCheckedMissingWork reports that the command has told the user of missing work itself.
	hasCheckedMissingWork bool
}

// Open starts a session in the working copy that contains directory. The caller
// must close it.
func Open(ctx context.Context, directory string, reporter Reporter) (*Session, error) {
	return openAs(ctx, directory, remote.Credentials{}, reporter)
}

func openAs(ctx context.Context, directory string, given remote.Credentials, reporter Reporter) (*Session, error) {
	repo, origin, err := openClone(ctx, directory)
	if err != nil {
		return nil, err
	}
	credentials, base, err := findCredentialsAndBase(ctx, repo, origin, given, true)
	if err != nil {
		repo.Close()
		return nil, explainMissingCredentials(err)
	}
	s := &Session{
		repo: repo, remote: origin, credentials: credentials, reporter: reporter,
		store: localstate.NewStore(repo.CommonDirectory), localGit: repo.Git, base: base,
	}
	// A command calls RecordIndex once, at its end.
	s.localGit = s.localGit.WithEnvironment(worktree.SkipVariable + "=1")
	for _, setting := range append(listMissingIdentity(repo.Config, credentials.User), lfsSettings...) {
		s.localGit = s.localGit.WithSetting(setting.Key, setting.Value)
	}
	for _, key := range remote.ListTransferAgentKeys(repo.Config) {
		s.localGit = s.localGit.WithSetting(key, "")
	}
	// These commands undo or resume a failed checkout themselves.
	s.localGit = s.localGit.WithSetting(lfsfiles.PlaceholderKey, "false")
	repo.Progress = reporter.GetTerminal()
	if s.server, err = origin.NewClient(ctx, credentials); err != nil {
		repo.Close()
		return nil, err
	}
	s.early.server, repo.MayRewind = s.server, s.mayRewindTrackingRef
	s.followReplica()
	return s, nil
}

// findCredentialsAndBase overlaps the two lookups, which both start processes.
func findCredentialsAndBase(ctx context.Context, repo *gitrepo.Repository, origin *remote.Remote, given remote.Credentials, canPrompt bool) (credentials remote.Credentials, base oid.ID, err error) {
	var lookups errgroup.Group
	lookups.Go(func() (err error) { base, err = history.FindBaseRevision(ctx, repo); return err })
	credentials, err = origin.FindCredentials(ctx, given, canPrompt)
	err = cmp.Or(lookups.Wait(), err)
	return credentials, base, err
}

func openClone(ctx context.Context, directory string) (*gitrepo.Repository, *remote.Remote, error) {
	repo, err := gitrepo.Open(ctx, directory)
	if errors.Is(err, gitrepo.ErrNoWorkingCopy) {
		return nil, nil, refuse(CodeUsage, "Cannot use this directory: "+err.Error(), "Get a working copy:  git causal clone URL")
	}
	if err != nil {
		return nil, nil, err
	}
	if original := repo.FindOriginalWorktree(); original != "" {
		return nil, nil, refuse(CodeUsage,
			"This directory is a copy of the worktree "+explain.FormatName(original)+". They share one branch and index, so a commit here can undo work done there.",
			"Work there, or create a worktree and copy only your edited files into it:  git worktree add ../NAME")
	}
	origin, err := remote.New(ctx, repo.Git, repo.Config, repo.Config.Get("remote."+repo.Remote+".url"))
	if errors.Is(err, remote.ErrInvalidURL) {
		err = refuse(CodeUsage, "Remote "+repo.Remote+" is not a lock server: "+err.Error()+".",
			"Point it at one:  git remote set-url "+repo.Remote+" URL")
	}
	if err != nil {
		return nil, nil, err
	}
	origin.TrackDegradation(repo.CommonDirectory)
	_ = origin.ReplaceFormerLFSURLs(ctx, repo.Remote) // The next command repeats a write that fails.
	if origin.HasOwnHelper() {
		// Another process may be writing the same policy, and holds the configuration's lock.
		_ = origin.WriteSenderPolicy(ctx)
	}
	identity, err := repo.GetIdentity()
	origin.WorkingCopy = api.WorkingCopy(identity)
	return repo, origin, err
}

func explainMissingCredentials(err error) error {
	if !errors.Is(err, remote.ErrNoCredentials) {
		return err
	}
	return refuse(api.CodeUnauthenticated, "No user name and token were found for this server.",
		"In a script, pass --user and --token-stdin to setup or clone, or set "+remote.UserVariable+" and "+remote.TokenVariable+".")
}

// Close releases the session's processes.
func (s *Session) Close() { s.repo.Close() }

// followReplica points git at the replica that last answered the API client.
// No other goroutine may use the working copy meanwhile.
func (s *Session) followReplica() { s.useReplica(s.server.GetReplicaURL()) }

// runWithFailover repeats download if git fails and another replica answers now.
func (s *Session) runWithFailover(ctx context.Context, download func() error) error {
	err := download()
	if _, isGitError := errors.AsType[*gitcli.Error](err); !isGitError {
		return err
	}
	if _, _, probeError := s.server.ListScopes(ctx); probeError != nil || s.server.GetReplicaURL() == s.gitReplicaURL {
		return err
	}
	s.followReplica()
	return download()
}

func (s *Session) fetchCommits(ctx context.Context, branches []string, revisions []oid.ID) error {
	return s.runWithFailover(ctx, func() error { return gittransfer.Fetch(ctx, s.repo, branches, revisions) })
}

func (s *Session) useReplica(replicaURL string) {
	s.gitReplicaURL = replicaURL
	s.repo.Git = s.remote.ConfigureGit(s.localGit, s.repo.Remote, replicaURL, s.credentials)
	if s.remote.HasPushURL(s.repo.Remote) {
		s.repo.PushURL = s.remote.GetGitURL(replicaURL)
	}
	// Without the credential helper, the server judges "git lfs lock" by the user's last listing of refs.
	if s.remote.HasOwnHelper() {
		s.repo.Post = newPostFunc(s.server, replicaURL)
	}
}

func newPostFunc(server *client.Client, replicaURL string) gitrepo.PostFunc {
	return func(ctx context.Context, service string, body io.Reader, consume func(io.Reader) error) error {
		return server.PostGit(ctx, replicaURL, service, body, consume)
	}
}

func (s *Session) getBaseRevision() string { return formatID(s.base) }

// formatID returns the API's form of a revision or content, which is empty for zero.
func formatID(id oid.ID) string {
	if id.IsZero() {
		return ""
	}
	return id.String()
}

// parseSelectors resolves path arguments, in the working copy, its base revision and otherCommits.
func (s *Session) parseSelectors(arguments []string, otherCommits ...oid.ID) ([]pathspec.Selector, error) {
	selectors, err := pathspec.ParseSelectors(s.repo, arguments, append([]oid.ID{s.base}, otherCommits...)...)
	if pathError, ok := errors.AsType[*pathspec.PathError](err); ok {
		return nil, refuse(CodeUsage, pathError.Error()+".")
	}
	return selectors, err
}

// parseFilter resolves path arguments, of which none means every path.
func (s *Session) parseFilter(arguments []string) (pathspec.Matcher, error) {
	selectors, err := s.parseSelectors(arguments)
	return newFilter(selectors), err
}

// newFilter returns a matcher for selectors, or for every path if there are none.
func newFilter(selectors []pathspec.Selector) pathspec.Matcher {
	if len(selectors) == 0 {
		selectors = []pathspec.Selector{{Kind: pathspec.KindDirectory}}
	}
	return pathspec.NewMatcher(selectors)
}

// parseUniqueSelectors is parseSelectors for a command that advice prints with paths from the root.
// It refuses an argument that names one file from there, and another from the current directory.
func (s *Session) parseUniqueSelectors(arguments []string, otherCommits ...oid.ID) ([]pathspec.Selector, error) {
	selectors, err := s.parseSelectors(arguments, otherCommits...)
	for _, selector := range selectors {
		if selector.AlternativePath == "" {
			continue
		}
		lines := []string{explain.FormatName(selector.AlternativePath) + " names two files in this directory. Nothing was changed."}
		for _, path := range []string{selector.AlternativePath, selector.Path} {
			lines = append(lines, "For "+explain.FormatName(path)+", repeat the command with the path "+explain.QuotePaths(s.repo.GetRelativePath(path)))
		}
		return nil, refuse(CodeUsage, lines...)
	}
	return selectors, err
}
