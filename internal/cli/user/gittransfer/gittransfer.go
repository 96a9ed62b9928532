// Package gittransfer fetches and pushes Git objects, through Git or directly over the connection of the API
// client.
package gittransfer

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gitrepo/refdb"
	"causal.example/causal/internal/cli/user/history"
	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/oid"
)

// WithProgress returns the runner that shows its progress meters on repo.Progress.
func WithProgress(repo *gitrepo.Repository) gitcli.Runner {
	return repo.Git.WithProgress(repo.Progress)
}

// GetProgressOption returns the option that turns a transfer's meter on or off to match WithProgress.
func GetProgressOption(repo *gitrepo.Repository) string {
	if repo.Progress == nil {
		return "--no-progress"
	}
	return "--progress"
}

// Fetch updates the remote-tracking refs of branches and downloads revisions.
func Fetch(ctx context.Context, repo *gitrepo.Repository, branches []string, revisions []oid.ID) error {
	if len(branches) == 0 && len(revisions) > 0 && fetchCommitsDirectly(ctx, repo, revisions) {
		return nil
	}
	err := runFetch(ctx, repo, WithProgress(repo), formatRefspecs(repo, "", branches), revisions)
	// Git exits with 1 if it has rejected an update.
	if len(branches) == 0 || !gitcli.HasExitCode(err, 1) {
		return err
	}
	var forced []string
	for _, branch := range branches {
		mayRewind := repo.MayRewind == nil
		if !mayRewind {
			if mayRewind, err = repo.MayRewind(ctx, branch); err != nil {
				return err
			}
		}
		if mayRewind {
			forced = append(forced, branch)
		}
	}
	return runFetch(ctx, repo, WithProgress(repo), formatRefspecs(repo, "+", forced), revisions)
}

// formatRefspecs returns the refspecs that update the remote-tracking refs of branches. prefix is "+" to force them.
func formatRefspecs(repo *gitrepo.Repository, prefix string, branches []string) (refspecs []string) {
	for _, branch := range branches {
		refspecs = append(refspecs, prefix+"refs/heads/"+branch+":"+repo.GetTrackingRef(branch))
	}
	return refspecs
}

// FetchTip makes the remote-tracking ref of branch contain tip, which the server has just given as that branch's.
// If it needs a request, that may also get otherCommits.
func FetchTip(ctx context.Context, repo *gitrepo.Repository, branch string, tip oid.ID, otherCommits ...oid.ID) (trackingTip oid.ID, err error) {
	trackingRef := repo.GetTrackingRef(branch)
	oldTip, err := repo.ResolveCommit(ctx, trackingRef)
	if err != nil || oldTip == tip {
		return oldTip, err
	}
	// Only Git's own listing of the branch may move the ref backward: tip may be older than another process's fetch.
	if fetchCommitsDirectly(ctx, repo, append(slices.Clone(otherCommits), tip)) {
		isFastForward, _ := repo.Ancestry.IsAncestor(oldTip, tip) // After an error Git decides.
		update := refdb.Update{Name: trackingRef, New: tip, Old: &oldTip}
		if (isFastForward || oldTip.IsZero()) && refdb.Apply(ctx, repo.Git, "fetch: fast-forward", update) == nil {
			return tip, nil
		}
	}
	if err := Fetch(ctx, repo, []string{branch}, nil); err != nil {
		return oid.Zero, err
	}
	return repo.ResolveCommit(ctx, trackingRef)
}

func runFetch(ctx context.Context, repo *gitrepo.Repository, git gitcli.Runner, branchRefspecs []string, revisions []oid.ID) error {
	var refspecs strings.Builder
	for _, refspec := range branchRefspecs {
		refspecs.WriteString(refspec + "\n")
	}
	for _, revision := range revisions {
		refspecs.WriteString(revision.String() + "\n")
	}
	if refspecs.Len() == 0 {
		return nil
	}
	// Only protocol version 2 can fetch a revision that is not a branch's tip.
	git = git.WithSetting("protocol.version", "2").WithInput(refspecs.String())
	// ListRemovedCommits needs the old tip after a forced push.
	git = git.WithSetting("core.logAllRefUpdates", "true")
	return git.Run(ctx, "fetch", GetProgressOption(repo), "--stdin", "--no-tags", "--no-write-fetch-head",
		"--no-recurse-submodules", "--no-auto-maintenance", "--", repo.Remote)
}

// PushRequest describes the update of one ref.
type PushRequest struct {
	Commit oid.ID
	// Ref is the full name of the ref on the server.
	Ref     string
	Options []string
	// KnownTip, if set, is the tip that a majority has just given for the branch that Ref submits to.
	KnownTip oid.ID
	// ReplacedTip, if set, makes the push a forced update, on the condition that Ref still has that value.
	ReplacedTip oid.ID
	// IsCarry marks a commit with nothing of the user's: it has no LFS objects to
	// upload, and skips the pre-push hook.
	IsCarry bool
	// ReportedPrefixes start the lines of the server whose facts the caller reports itself.
	ReportedPrefixes []string
	// StartOverlappedWork, if set, runs before each direct push, which uses no hook, index or working file. finish runs after it.
	StartOverlappedWork func() (finish func(isAccepted bool))
}

// PushResult is the server's or Git's decision about a push.
type PushResult struct {
	// Reason is the one-line cause of a refusal, or empty if the push was accepted.
	Reason string
	// Messages are the lines that the server printed.
	Messages []string
	// OldTip is set if a submit was sent as a plain push, whose reply does not name the tip that it replaced.
	OldTip oid.ID
}

// getCode returns the code with which the server starts Reason.
func (r PushResult) getCode() api.Code {
	code, _, _ := strings.Cut(r.Reason, ": ")
	return api.Code(code)
}

// Push sends one commit, after UploadLFSObjects. An error means that no decision
// arrived, so the ref may or may not have been updated.
func Push(ctx context.Context, repo *gitrepo.Repository, request PushRequest) (PushResult, error) {
	bases, err := ListPushedBoundary(ctx, repo, request.Commit)
	if err != nil {
		return PushResult{}, err
	}
	if canPushDirectly(repo, request) {
		// After a restore or a failover the server may lack one of bases, and an older one knows no api.PushOptionVersion.
		result, err := submitDirectly(ctx, repo, request, bases)
		needsGit := result.getCode() == api.CodeInvalid || result.getCode() == api.CodeMissingObject ||
			slices.ContainsFunc(result.Messages, func(message string) bool { return strings.HasPrefix(message, api.MissingBasePrefix) })
		if (err == nil && !needsGit) || api.GetCode(err) == api.CodeOutcomeUnknown {
			return result, err
		}
	}
	return runPush(ctx, repo, request, bases)
}

func runPush(ctx context.Context, repo *gitrepo.Repository, request PushRequest, bases []oid.ID) (PushResult, error) {
	arguments := []string{"push", "--porcelain", GetProgressOption(repo), "--no-follow-tags", "--no-recurse-submodules"}
	for _, option := range request.Options {
		arguments = append(arguments, "--push-option="+option)
	}
	if request.IsCarry {
		arguments = append(arguments, "--no-verify")
	}
	if !request.ReplacedTip.IsZero() {
		arguments = append(arguments, "--force-with-lease="+request.Ref+":"+request.ReplacedTip.String())
	}
	refspec := request.Commit.String() + ":" + request.Ref
	git := addPushHint(WithProgress(repo).WithEnvironment("GIT_LFS_SKIP_PUSH=1"), request.Ref, bases)
	if repo.PushURL != "" {
		git = git.WithSetting("url."+repo.PushURL+".pushInsteadOf", repo.PushURL) // The longest match wins.
	}
	stdout, stderr, err := git.Capture(ctx, append(arguments, "--", cmp.Or(repo.PushURL, repo.Remote), refspec)...)
	if branch, isBranch := strings.CutPrefix(request.Ref, api.BranchRefPrefix); err == nil && isBranch && repo.PushURL != "" {
		err = WriteTrackingRef(ctx, repo, branch, request.Commit)
	}
	var result PushResult
	for line := range strings.Lines(stderr) {
		if message, ok := strings.CutPrefix(line, "remote: "); ok {
			result.Messages = append(result.Messages, strings.TrimRight(strings.TrimSuffix(message, "\n"), " \r"))
		}
	}
	// A refusal is reported as "!<tab>refspec<tab>[summary] (reason)".
	_, report, isRefused := strings.Cut(stdout, "!\t"+refspec+"\t")
	report, _, _ = strings.Cut(report, "\n")
	summary, reason, _ := strings.Cut(report, " (")
	if !isRefused || summary == "[remote failure]" {
		return result, err
	}
	result.Reason = strings.TrimSuffix(reason, ")")
	return result, nil
}

// ReadServerRef returns the value of a ref on the server, or zero if it has none.
func ReadServerRef(ctx context.Context, repo *gitrepo.Repository, ref string) (oid.ID, error) {
	output, err := repo.Git.Read(ctx, "ls-remote", "--", repo.Remote, ref)
	for line := range strings.Lines(output) {
		if id, isMatch := strings.CutSuffix(strings.TrimSuffix(line, "\n"), "\t"+ref); isMatch {
			return oid.Parse(id)
		}
	}
	return oid.Zero, err
}

// WriteTrackingRef updates the remote-tracking ref of branch as Git does after an accepted push of commit.
func WriteTrackingRef(ctx context.Context, repo *gitrepo.Repository, branch string, commit oid.ID) error {
	return repo.Git.Run(ctx, "update-ref", "-m", history.PushReflogSubject, repo.GetTrackingRef(branch), commit.String())
}

// RecordPush notes that the server's branch contains commit, and makes it the
// upstream of the local branch of that name, because git-lfs locks on the upstream.
func RecordPush(ctx context.Context, repo *gitrepo.Repository, branch string, commit oid.ID) error {
	if err := WriteTrackingRef(ctx, repo, branch, commit); err != nil {
		return err
	}
	if repo.GetUpstream(branch) == branch {
		return nil
	}
	if err := repo.Git.WriteConfig(ctx, "branch."+branch+".remote", repo.Remote); err != nil {
		return err
	}
	return repo.Git.WriteConfig(ctx, "branch."+branch+".merge", "refs/heads/"+branch)
}
