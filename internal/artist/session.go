// Package artist implements the commands of git-causal on a working copy, the
// server's API and the clone's lock view. It returns results and refusals, and
// prints nothing.
//
// Invariants:
//   - Only the server grants a lock. Offline, commands answer from the view.
//   - No command overwrites an uncommitted change, or drops a commit before its
//     content is on the server.
//   - Only submit and rescue publish the user's commits.
//   - A refusal names one command that cures it.
package artist

import (
	"cmp"
	"context"
	"errors"
	"io"
	"strings"

	"golang.org/x/sync/errgroup"

	"causal.example/causal/api"
	"causal.example/causal/client"
	"causal.example/causal/internal/gitcli"
	"causal.example/causal/internal/lockview"
	"causal.example/causal/internal/oid"
	"causal.example/causal/internal/remote"
	"causal.example/causal/internal/workcopy"
)

// Causes of a refusal that the client decides by itself.
const (
	// CodeUsage means that the arguments or the working copy do not suit the command.
	CodeUsage api.Code = "usage"
	// CodeLocalEdits means that the command would endanger work that is not on the server.
	CodeLocalEdits api.Code = "local_edits"
	// CodeMergeConflict means that the user must choose between two versions.
	CodeMergeConflict api.Code = "merge_conflict"
)

// Reporter receives what a command has to say before it ends. Its methods may be
// called concurrently.
type Reporter interface {
	// Notify reports an event that the user should know of.
	Notify(Notice)
	// StartProgress shows a progress bar for total steps until finish is called.
	StartProgress(label string, total int) (advance, finish func())
	// StartSpinner shows that one request for fileCount files is running, until finish is called.
	StartSpinner(label string, fileCount int) (finish func())
	// GetTerminal returns where Git may draw its progress meters, or nil.
	GetTerminal() io.Writer
}

// NoticeKind classifies a Notice.
type NoticeKind string

// Kinds of a Notice.
const (
	// NoticeForced means that an admin released one of the user's locks.
	NoticeForced NoticeKind = "forced"
	// NoticeConflict means that a local edit can no longer land.
	NoticeConflict NoticeKind = "conflict"
	// NoticeReleased means that a release queued offline was confirmed.
	NoticeReleased NoticeKind = "released"
	// NoticeInfo is anything else, such as a message from the server.
	NoticeInfo NoticeKind = "info"
)

// Notice is an event beside a command's result.
type Notice struct {
	Kind    NoticeKind `json:"kind"`
	Path    string     `json:"path,omitempty"`
	Message string     `json:"message"`
}

// Session runs commands in one working copy, one at a time.
type Session struct {
	workingCopy *workcopy.Copy
	remote      *remote.Remote
	credentials remote.Credentials
	server      *client.Client
	store       *lockview.Store
	reporter    Reporter

	// localGit is the working copy's runner without the settings of one replica.
	localGit gitcli.Runner
	// base is the newest pushed ancestor of HEAD, or zero.
	base oid.ID
}

// Open starts a session in the working copy that contains directory. The caller
// must close it.
func Open(ctx context.Context, directory string, reporter Reporter) (*Session, error) {
	return openAs(ctx, directory, remote.Credentials{}, reporter)
}

func openAs(ctx context.Context, directory string, given remote.Credentials, reporter Reporter) (*Session, error) {
	workingCopy, origin, err := openClone(ctx, directory)
	if err != nil {
		return nil, err
	}
	credentials, base, err := findCredentialsAndBase(ctx, workingCopy, origin, given, true)
	if err != nil {
		workingCopy.Close()
		return nil, explainMissingCredentials(err)
	}
	s := &Session{
		workingCopy: workingCopy, remote: origin, credentials: credentials, reporter: reporter,
		store: lockview.NewStore(workingCopy.CommonDirectory), localGit: workingCopy.Git, base: base,
	}
	for _, setting := range append(listMissingIdentity(workingCopy.Config, credentials.User), lfsSettings...) {
		s.localGit = s.localGit.WithSetting(setting.Key, setting.Value)
	}
	workingCopy.Progress = reporter.GetTerminal()
	if s.server, err = origin.NewClient(ctx, credentials); err != nil {
		workingCopy.Close()
		return nil, err
	}
	s.followReplica()
	return s, nil
}

// findCredentialsAndBase overlaps the two lookups, which both start processes.
func findCredentialsAndBase(ctx context.Context, workingCopy *workcopy.Copy, origin *remote.Remote, given remote.Credentials, canPrompt bool) (credentials remote.Credentials, base oid.ID, err error) {
	var lookups errgroup.Group
	lookups.Go(func() (err error) { base, err = workingCopy.FindBaseRevision(ctx); return err })
	credentials, err = origin.FindCredentials(ctx, given, canPrompt)
	err = cmp.Or(lookups.Wait(), err)
	return credentials, base, err
}

func openClone(ctx context.Context, directory string) (*workcopy.Copy, *remote.Remote, error) {
	workingCopy, err := workcopy.Open(ctx, directory)
	if errors.Is(err, workcopy.ErrNoWorkingCopy) {
		return nil, nil, refuse(CodeUsage, "Cannot use this directory: "+err.Error(), "Get a working copy:  git causal clone URL")
	}
	if err != nil {
		return nil, nil, err
	}
	origin, err := remote.New(ctx, workingCopy.Git, workingCopy.Config, workingCopy.Config.Get("remote."+workingCopy.Remote+".url"))
	if errors.Is(err, remote.ErrInvalidURL) {
		err = refuse(CodeUsage, "Remote "+workingCopy.Remote+" is not a lock server: "+err.Error()+".",
			"Point it at one:  git remote set-url "+workingCopy.Remote+" URL")
	}
	return workingCopy, origin, err
}

func explainMissingCredentials(err error) error {
	if !errors.Is(err, remote.ErrNoCredentials) {
		return err
	}
	return refuse(api.CodeUnauthenticated, "No user name and token were found for this server.",
		"In a script, pass --user and --token-stdin to setup or clone, or set "+remote.UserVariable+" and "+remote.TokenVariable+".")
}

// Close releases the session's processes.
func (s *Session) Close() { s.workingCopy.Close() }

// followReplica points git at the replica that last answered the API client.
// No other goroutine may use the working copy meanwhile.
func (s *Session) followReplica() { s.useReplica(s.server.GetReplicaURL()) }

func (s *Session) useReplica(replicaURL string) {
	s.workingCopy.Git = s.remote.ConfigureGit(s.localGit, s.workingCopy.Remote, replicaURL, s.credentials)
}

func (s *Session) getBaseRevision() string { return formatID(s.base) }

// formatID returns the API's form of a revision or content, which is empty for zero.
func formatID(id oid.ID) string {
	if id.IsZero() {
		return ""
	}
	return id.String()
}

func (s *Session) isOwnLock(lock *api.Lock) bool {
	return lock != nil && lock.Owner.Name == s.credentials.GetAccountName()
}

func (s *Session) notifyInfo(lines ...string) {
	if message := strings.Join(lines, "\n"); message != "" {
		s.reporter.Notify(Notice{Kind: NoticeInfo, Message: message})
	}
}

// refuse returns a refusal whose message has one line per argument.
func refuse(code api.Code, lines ...string) *api.Refusal {
	return &api.Refusal{Code: code, Message: strings.Join(lines, "\n")}
}

// addCommonCure puts the one command that cures all of a refusal's files before
// the commands for each. It leaves any other error as it is.
func addCommonCure(err error, cure string) error {
	if refusal, ok := errors.AsType[*api.Refusal](err); ok && len(refusal.Files) > 1 {
		firstLine, rest, _ := strings.Cut(refusal.Message, "\n")
		refusal.Message = firstLine + "\n" + cure + "\n" + rest
	}
	return err
}

// requireBranch refuses a detached HEAD and an unfinished Git operation.
// retryCommand is the command that the user is running.
func (s *Session) requireBranch(retryCommand string) error {
	if operation := s.workingCopy.GetOperationInProgress(); operation != "" {
		return refuse(CodeUsage, describeUnfinished(operation),
			"Cancel it, which discards what you have resolved, and try again:  git "+operation+" --abort && "+retryCommand,
			"Or, if only text files conflict, resolve them and finish it:  git add --update && git -c core.editor=true "+operation+" --continue")
	}
	if s.workingCopy.Branch == "" {
		return refuse(CodeUsage, "This working copy is not on a branch.", "Start one here:  git switch -c NAME")
	}
	return nil
}

func describeUnfinished(operation string) string {
	return "A git " + operation + " is unfinished in this working copy."
}

// findBranch returns the current branch as the server knows it. For a branch
// that it does not know, the result is the branch whose scope it would join.
func (s *Session) findBranch(ctx context.Context) (branch api.Branch, isStale bool, err error) {
	name := cmp.Or(s.workingCopy.Branch, api.DefaultBranch)
	branch, isStale, err = s.server.GetBranch(ctx, name)
	if api.GetCode(err) != api.CodeUnknownBranch {
		return branch, isStale, err
	}
	return s.findPushedParent(ctx, name)
}

// maxParentDepth bounds the search through branches that were created from
// other unpushed branches.
const maxParentDepth = 8

// findPushedParent returns the nearest branch that name descends from and that
// the server knows, or else the default branch.
func (s *Session) findPushedParent(ctx context.Context, name string) (branch api.Branch, isStale bool, err error) {
	for range maxParentDepth {
		if name, err = s.workingCopy.FindParentBranch(ctx, name); err != nil {
			return branch, false, err
		}
		if name == "" {
			break
		}
		if branch, isStale, err = s.server.GetBranch(ctx, name); api.GetCode(err) != api.CodeUnknownBranch {
			return branch, isStale, err
		}
	}
	// Without a known parent, the branches that contain the fork point decide.
	branch, isStale, err = s.server.GetBranch(ctx, api.DefaultBranch)
	branch.Name = ""
	return branch, isStale, err
}

// registerBranch makes the server know the current branch, and returns it.
func (s *Session) registerBranch(ctx context.Context) (api.Branch, error) {
	branch, _, err := s.findBranch(ctx)
	if err != nil || branch.Name == s.workingCopy.Branch {
		return branch, err
	}
	request := api.RegisterBranchRequest{Name: s.workingCopy.Branch, Parent: branch.Name, BaseRevision: s.getBaseRevision()}
	if branch, err = s.server.RegisterBranch(ctx, request); err == nil {
		s.notifyInfo("Branch " + branch.Name + " shares the locks of scope " + branch.Scope + ".")
	}
	return branch, err
}

// fetchBranch makes a pushed branch's tip available, and returns it. The result
// is newer than branch.Tip if the branch has moved since.
func (s *Session) fetchBranch(ctx context.Context, branch api.Branch) (oid.ID, error) {
	s.followReplica()
	if branch.Tip == "" {
		return oid.Zero, nil
	}
	trackingRef := s.workingCopy.GetTrackingRef(branch.Name)
	tip, err := s.workingCopy.ResolveCommit(ctx, trackingRef)
	if err != nil || tip.String() == branch.Tip {
		return tip, err
	}
	if err := s.workingCopy.Fetch(ctx, []string{branch.Name}, nil); err != nil {
		return oid.Zero, err
	}
	return s.workingCopy.ResolveCommit(ctx, trackingRef)
}

// moveBranch updates the working copy to target, and with it the base revision.
func (s *Session) moveBranch(ctx context.Context, target oid.ID) error {
	err := s.workingCopy.MoveBranch(ctx, target)
	if err == nil {
		s.base, err = s.workingCopy.FindBaseRevision(ctx)
	}
	return err
}

// parseSelectors resolves path arguments.
func (s *Session) parseSelectors(arguments []string) ([]workcopy.Selector, error) {
	selectors, err := s.workingCopy.ParseSelectors(arguments)
	if pathError, ok := errors.AsType[*workcopy.PathError](err); ok {
		return nil, refuse(CodeUsage, pathError.Error()+".")
	}
	return selectors, err
}

// parseFilter resolves path arguments, of which none means every path.
func (s *Session) parseFilter(arguments []string) (workcopy.Matcher, error) {
	if len(arguments) == 0 {
		return workcopy.NewMatcher([]workcopy.Selector{{Kind: workcopy.KindDirectory}}), nil
	}
	selectors, err := s.parseSelectors(arguments)
	return workcopy.NewMatcher(selectors), err
}
