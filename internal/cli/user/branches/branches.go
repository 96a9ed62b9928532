// Package branches finds the current branch on the server, registers and fetches it, and moves it locally.
package branches

import (
	"context"
	"maps"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/cli/user/checkout"
	"causal.example/causal/internal/cli/user/connection"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gittransfer"
	"causal.example/causal/internal/cli/user/history"
	"causal.example/causal/internal/cli/user/lockset"
	"causal.example/causal/internal/cli/user/notice"
	"causal.example/causal/internal/cli/user/refusal"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/git/oid"
)

// Tracker follows the server's branches.
type Tracker struct {
	repo     *gitrepo.Repository
	server   *connection.Connection
	reporter notice.Reporter
}

// NewTracker does no I/O.
func NewTracker(repo *gitrepo.Repository, server *connection.Connection, reporter notice.Reporter) *Tracker {
	return &Tracker{repo: repo, server: server, reporter: reporter}
}

// RequireBranch refuses a detached HEAD, and an unfinished clone or Git operation.
// retryCommand is the command that the user is running.
func RequireBranch(ctx context.Context, repo *gitrepo.Repository, retryCommand advice.Script) error {
	if operation := repo.GetOperationInProgress(); operation != "" {
		abortCommand, err := BuildAbortCommand(ctx, repo)
		if err != nil {
			return err
		}
		finishCommand, err := buildFinishCommand(ctx, repo, operation)
		if err != nil {
			return err
		}
		if finishCommand != nil {
			return advice.Refuse(refusal.CodeUsage, DescribeUnfinished(operation)+" Its conflicts are resolved.",
				advice.NewRemedy("Finish it, and try again", finishCommand, retryCommand),
				advice.NewRemedy("Or cancel it, which discards what you have resolved", abortCommand, retryCommand))
		}
		unmerged, err := snapshot.ListUnmerged(repo)
		if err != nil {
			return err
		}
		return advice.Refuse(refusal.CodeUsage, DescribeUnfinished(operation),
			advice.NewRemedy("Cancel it, which discards what you have resolved, and try again", abortCommand, retryCommand),
			advice.NewRemedy("Or, if only text files conflict, resolve them and finish it", BuildContinueCommand(operation, slices.Sorted(maps.Keys(unmerged)))))
	}
	if checkout.IsCheckoutUnfinished(ctx, repo) {
		return advice.Refuse(refusal.CodeUsage, "This clone's files were never checked out completely.", "Repeat your git causal clone command, which resumes it.")
	}
	if repo.Branch == "" {
		return advice.Refuse(refusal.CodeUsage, "This working copy is not on a branch.", advice.NewRemedy("Start one here", advice.Run("git switch -c NAME")))
	}
	return nil
}

// DescribeUnfinished is the first line of a refusal during the Git subcommand operation.
func DescribeUnfinished(operation string) string {
	return "A git " + operation + " is unfinished in this working copy."
}

// FindBranch returns the current branch as the server knows it. For a branch that it does not know,
// or whose name a branch of another scope has, the result is a pushed branch of the scope that it would join.
func FindBranch(ctx context.Context, repo *gitrepo.Repository, server *connection.Connection) (branch api.Branch, isStale bool, err error) {
	return findNamedBranch(ctx, repo, server, repo.Branch)
}

// findNamedBranch is FindBranch for the local branch name, on which HEAD is based. name is "" for a detached HEAD.
func findNamedBranch(ctx context.Context, repo *gitrepo.Repository, server *connection.Connection, name string) (branch api.Branch, isStale bool, err error) {
	unpushed := NewRegistration(repo, name)
	if name == "" {
		return findParentBranch(ctx, repo, server, &unpushed)
	}
	branch, isStale, err = server.Early.GetBranch(ctx, name)
	if err == nil && branch.Tip == "" && isRegisteredAs(branch, unpushed) {
		return branch, isStale, nil
	}
	if err == nil && branch.Tip != "" {
		if isConnected, err := lockset.IsConnectedBranch(ctx, repo, name, branch.Tip); err != nil || isConnected {
			return branch, isStale, err
		}
		// The base revision is only the merge base with that other branch.
		forkPoint, err := history.FindForkPoint(ctx, repo, repo.Head)
		if err != nil {
			return branch, isStale, err
		}
		unpushed.BaseRevision = connection.FormatID(forkPoint)
	} else if !IsUnpushedBranch(branch, err) {
		return branch, isStale, err
	}
	parent, isParentStale, err := findParentBranch(ctx, repo, server, &unpushed)
	if err == nil && branch.Tip != "" && parent.Scope == branch.Scope {
		return branch, isStale, nil
	}
	return parent, isParentStale, err
}

// findParentBranch completes unpushed.BranchesAtBase, and returns a pushed branch of the scope that it would join.
func findParentBranch(
	ctx context.Context, repo *gitrepo.Repository, server *connection.Connection, unpushed *api.RegisterBranchRequest,
) (parent api.Branch, isStale bool, err error) {
	if base, parseError := oid.Parse(unpushed.BaseRevision); parseError == nil && unpushed.Parent == "" {
		if unpushed.BranchesAtBase, err = history.ListBranchesAt(ctx, repo, base, unpushed.Name); err != nil {
			return parent, false, err
		}
	}
	return server.FindParentBranch(ctx, *unpushed)
}

// NewRegistration describes the local branch name to the server. It omits a private
// carry from the base revision, because the branch may be pushed without it.
func NewRegistration(repo *gitrepo.Repository, name string) api.RegisterBranchRequest {
	request := api.RegisterBranchRequest{Name: name, BaseRevision: connection.FormatID(repo.SharedBase)}
	if upstream := repo.GetUpstream(name); upstream != name {
		request.Parent = upstream
	}
	return request
}

// isRegisteredAs reports false if registered is outdated, or describes a deleted local branch of the same name.
func isRegisteredAs(registered api.Branch, request api.RegisterBranchRequest) bool {
	return request.BaseRevision == "" || request.Parent == registered.Parent && request.BaseRevision == registered.BaseRevision
}

// IsUnpushedBranch reports whether the result of GetBranch is an unknown branch or only a registration.
func IsUnpushedBranch(branch api.Branch, err error) bool {
	return api.GetCode(err) == api.CodeUnknownBranch || err == nil && branch.Tip == ""
}

// RegisterBranch makes the server know the current branch, and returns it.
func (t *Tracker) RegisterBranch(ctx context.Context) (api.Branch, error) {
	request := NewRegistration(t.repo, t.repo.Branch)
	known, _, err := t.server.Early.GetBranch(ctx, request.Name)
	switch {
	case IsUnpushedBranch(known, err):
		if err == nil && isRegisteredAs(known, request) {
			return known, nil
		}
	case err != nil:
		return known, err
	default:
		return known, RefuseNameCollision(ctx, t.repo, t.server, known)
	}
	// A replica without a majority refuses a registration only after a timeout. The registration repeats any other refusal.
	if parent, isStale, err := findParentBranch(ctx, t.repo, t.server, &request); err == nil && isStale {
		if parent.Scope == known.Scope {
			return known, nil
		}
		return parent, connection.ErrStale
	}
	branch, err := t.server.RegisterBranch(ctx, request)
	if err == nil && branch.Scope != known.Scope {
		reportScope(t.reporter, branch)
	}
	if err == nil {
		err = RefuseNameCollision(ctx, t.repo, t.server, branch) // Another user may have pushed that name meanwhile.
	}
	return branch, err
}

func reportScope(reporter notice.Reporter, branch api.Branch) {
	notice.NotifyInfo(reporter, "Branch "+branch.Name+" shares the locks of scope "+branch.Scope+".")
}

// FetchBranch makes a pushed branch's tip available, and returns it. The result
// is newer than branch.Tip if the branch has moved since.
func FetchBranch(ctx context.Context, repo *gitrepo.Repository, server *connection.Connection, branch api.Branch) (oid.ID, error) {
	server.FollowReplica()
	if branch.Tip == "" {
		return oid.Zero, nil
	}
	trackingRef := repo.GetTrackingRef(branch.Name)
	tip, err := repo.ResolveCommit(ctx, trackingRef)
	if err != nil || tip.String() == branch.Tip {
		return tip, err
	}
	if err := server.FetchCommits(ctx, []string{branch.Name}, nil); err != nil {
		return oid.Zero, err
	}
	return repo.ResolveCommit(ctx, trackingRef)
}

// FetchTip is FetchBranch without a round trip, for a revision of branch that the replica has just given.
// FetchBranch also finds the provisional pushes of a cut-off replica.
func FetchTip(
	ctx context.Context, repo *gitrepo.Repository, server *connection.Connection, branch, revision string, otherCommits ...oid.ID,
) (trackingTip oid.ID, err error) {
	server.FollowReplica()
	if revision == "" {
		return oid.Zero, nil
	}
	tip, err := oid.Parse(revision)
	if err != nil {
		return oid.Zero, err
	}
	err = server.RunWithFailover(ctx, func() (err error) {
		trackingTip, err = gittransfer.FetchTip(ctx, repo, branch, tip, otherCommits...)
		return err
	})
	return trackingTip, err
}

// MoveBranch updates the working copy to target, and with it the base revision.
func (t *Tracker) MoveBranch(ctx context.Context, target oid.ID) error {
	return t.MoveBranchDiscarding(ctx, target, snapshot.Inventory{})
}

// MoveBranchDiscarding is MoveBranch, except that it also replaces the versions in discarded.
func (t *Tracker) MoveBranchDiscarding(ctx context.Context, target oid.ID, discarded snapshot.Inventory) error {
	err := t.updateWorkingCopy(ctx, target, discarded)
	if err == nil {
		t.repo.BaseRevision, err = history.FindBaseRevision(ctx, t.repo)
	}
	return err
}

// MoveBranchOnto is MoveBranch for a caller who knows base, the newest ancestor of target on a shared branch.
func (t *Tracker) MoveBranchOnto(ctx context.Context, target, base oid.ID) error {
	err := t.updateWorkingCopy(ctx, target, snapshot.Inventory{})
	if err == nil {
		t.repo.BaseRevision, t.repo.SharedBase = base, base
	}
	return err
}

func (t *Tracker) updateWorkingCopy(ctx context.Context, target oid.ID, discarded snapshot.Inventory) error {
	_ = checkout.KeepRespelledDirectories(ctx, t.repo, t.repo.Head, target) // After an error, "git causal download" can add them.
	// A checkout downloads file contents.
	return t.server.RunWithFailover(ctx, func() error { return checkout.MoveBranchDiscarding(ctx, t.repo, target, discarded) })
}

// FetchVisibleTip is FetchBranch. A stale reply names the committed tip, and only a fetch
// shows the provisional one, on which that replica merges a submit.
func FetchVisibleTip(ctx context.Context, repo *gitrepo.Repository, server *connection.Connection, branch api.Branch, isStale bool) (oid.ID, error) {
	if !isStale || branch.Tip == "" {
		return FetchBranch(ctx, repo, server, branch)
	}
	if err := server.FetchCommits(ctx, []string{branch.Name}, nil); err != nil {
		return oid.Zero, err
	}
	return repo.ResolveCommit(ctx, repo.GetTrackingRef(branch.Name))
}

// FetchRevisions downloads the links' commits, and returns their ids by revision.
func FetchRevisions(ctx context.Context, repo *gitrepo.Repository, server *connection.Connection, links []api.Link) (map[string]oid.ID, error) {
	revisions := map[string]oid.ID{}
	for _, link := range links {
		var err error
		if revisions[link.Revision], err = oid.Parse(link.Revision); err != nil {
			return nil, err
		}
	}
	missing := repo.Objects.ListMissing(slices.Collect(maps.Values(revisions)))
	return revisions, server.FetchCommits(ctx, nil, missing)
}
