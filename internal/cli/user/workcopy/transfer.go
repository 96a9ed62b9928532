package workcopy

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/oid"
)

func (c *Copy) withProgress() gitcli.Runner { return c.Git.WithProgress(c.Progress) }

func (c *Copy) getProgressOption() string {
	if c.Progress == nil {
		return "--no-progress"
	}
	return "--progress"
}

// Fetch updates the remote-tracking refs of branches and downloads revisions.
func (c *Copy) Fetch(ctx context.Context, branches []string, revisions []oid.ID) error {
	if len(branches) == 0 && len(revisions) > 0 && c.fetchCommitsDirectly(ctx, revisions) {
		return nil
	}
	err := c.runFetch(ctx, c.withProgress(), c.formatRefspecs("", branches), revisions)
	// Git exits with 1 if it has rejected an update.
	if len(branches) == 0 || !gitcli.HasExitCode(err, 1) {
		return err
	}
	var forced []string
	for _, branch := range branches {
		mayRewind := c.MayRewind == nil
		if !mayRewind {
			if mayRewind, err = c.MayRewind(ctx, branch); err != nil {
				return err
			}
		}
		if mayRewind {
			forced = append(forced, branch)
		}
	}
	return c.runFetch(ctx, c.withProgress(), c.formatRefspecs("+", forced), revisions)
}

// formatRefspecs returns the refspecs that update the remote-tracking refs of branches. prefix is "+" to force them.
func (c *Copy) formatRefspecs(prefix string, branches []string) (refspecs []string) {
	for _, branch := range branches {
		refspecs = append(refspecs, prefix+"refs/heads/"+branch+":"+c.GetTrackingRef(branch))
	}
	return refspecs
}

// FetchTip makes the remote-tracking ref of branch contain tip, which the server has just given as that branch's.
func (c *Copy) FetchTip(ctx context.Context, branch string, tip oid.ID) (trackingTip oid.ID, err error) {
	trackingRef := c.GetTrackingRef(branch)
	oldTip, err := c.ResolveCommit(ctx, trackingRef)
	if err != nil || oldTip == tip {
		return oldTip, err
	}
	// Only Git's own listing of the branch may move the ref backward: tip may be older than another process's fetch.
	if c.fetchCommitsDirectly(ctx, []oid.ID{tip}) &&
		(oldTip.IsZero() || c.Git.Run(ctx, "merge-base", "--is-ancestor", oldTip.String(), tip.String()) == nil) &&
		c.Git.Run(ctx, "update-ref", "-m", "fetch: fast-forward", trackingRef, tip.String(), oldTip.String()) == nil {
		return tip, nil
	}
	if err := c.Fetch(ctx, []string{branch}, nil); err != nil {
		return oid.Zero, err
	}
	return c.ResolveCommit(ctx, trackingRef)
}

func (c *Copy) runFetch(ctx context.Context, git gitcli.Runner, branchRefspecs []string, revisions []oid.ID) error {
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
	return git.Run(ctx, "fetch", c.getProgressOption(), "--stdin", "--no-tags", "--no-write-fetch-head",
		"--no-recurse-submodules", "--no-auto-maintenance", "--", c.Remote)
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
}

// PushResult is the server's or Git's decision about a push.
type PushResult struct {
	// Reason is the one-line cause of a refusal, or empty if the push was accepted.
	Reason string
	// Messages are the lines that the server printed.
	Messages []string
}

// getCode returns the code with which the server starts Reason.
func (r PushResult) getCode() api.Code {
	code, _, _ := strings.Cut(r.Reason, ": ")
	return api.Code(code)
}

// Push sends one commit, after UploadLFSObjects. An error means that no decision
// arrived, so the ref may or may not have been updated.
func (c *Copy) Push(ctx context.Context, request PushRequest) (PushResult, error) {
	bases, err := c.ListPushedBoundary(ctx, request.Commit)
	if err != nil {
		return PushResult{}, err
	}
	if c.canPushDirectly(request) {
		// After a restore or a failover the server may lack one of bases, and an older one knows no api.PushOptionVersion.
		result, err := c.submitDirectly(ctx, request, bases)
		needsGit := result.getCode() == api.CodeInvalid || result.getCode() == api.CodeMissingObject ||
			slices.ContainsFunc(result.Messages, func(message string) bool { return strings.HasPrefix(message, api.MissingBasePrefix) })
		if (err == nil && !needsGit) || api.GetCode(err) == api.CodeOutcomeUnknown {
			return result, err
		}
	}
	return c.runPush(ctx, request, bases)
}

func (c *Copy) runPush(ctx context.Context, request PushRequest, bases []oid.ID) (PushResult, error) {
	arguments := []string{"push", "--porcelain", c.getProgressOption(), "--no-follow-tags", "--no-recurse-submodules"}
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
	git := addPushHint(c.withProgress().WithEnvironment("GIT_LFS_SKIP_PUSH=1"), request.Ref, bases)
	if c.PushURL != "" {
		git = git.WithSetting("url."+c.PushURL+".pushInsteadOf", c.PushURL) // The longest match wins.
	}
	stdout, stderr, err := git.Capture(ctx, append(arguments, "--", cmp.Or(c.PushURL, c.Remote), refspec)...)
	if branch, isBranch := strings.CutPrefix(request.Ref, api.BranchRefPrefix); err == nil && isBranch && c.PushURL != "" {
		err = c.WriteTrackingRef(ctx, branch, request.Commit)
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
func (c *Copy) ReadServerRef(ctx context.Context, ref string) (oid.ID, error) {
	output, err := c.Git.Read(ctx, "ls-remote", "--", c.Remote, ref)
	for line := range strings.Lines(output) {
		if id, isMatch := strings.CutSuffix(strings.TrimSuffix(line, "\n"), "\t"+ref); isMatch {
			return oid.Parse(id)
		}
	}
	return oid.Zero, err
}

// HasObject reports whether the clone has the commit or tag id. It downloads nothing.
func (c *Copy) HasObject(ctx context.Context, id oid.ID) bool {
	return c.Git.Run(ctx, "rev-list", "--missing=allow-any", "--quiet", "--no-walk", id.String()+"^{object}", "--") == nil
}

// WriteTrackingRef updates the remote-tracking ref of branch as Git does after an accepted push of commit.
func (c *Copy) WriteTrackingRef(ctx context.Context, branch string, commit oid.ID) error {
	return c.Git.Run(ctx, "update-ref", "-m", pushReflogSubject, c.GetTrackingRef(branch), commit.String())
}

// RecordPush notes that the server's branch contains commit, and makes it the
// upstream of the local branch of that name, because git-lfs locks on the upstream.
func (c *Copy) RecordPush(ctx context.Context, branch string, commit oid.ID) error {
	if err := c.WriteTrackingRef(ctx, branch, commit); err != nil {
		return err
	}
	if c.GetUpstream(branch) == branch {
		return nil
	}
	if err := c.Git.WriteConfig(ctx, "branch."+branch+".remote", c.Remote); err != nil {
		return err
	}
	return c.Git.WriteConfig(ctx, "branch."+branch+".merge", "refs/heads/"+branch)
}
