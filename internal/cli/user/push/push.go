// Package push uploads and pushes commits, and records what the server has acknowledged.
package push

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/cli/user/branches"
	"causal.example/causal/internal/cli/user/commandline"
	"causal.example/causal/internal/cli/user/connection"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gittransfer"
	"causal.example/causal/internal/cli/user/lfscache"
	"causal.example/causal/internal/cli/user/lfsfiles"
	"causal.example/causal/internal/cli/user/lfsstore"
	"causal.example/causal/internal/cli/user/localstate"
	"causal.example/causal/internal/cli/user/lostwork"
	"causal.example/causal/internal/cli/user/notice"
	"causal.example/causal/internal/cli/user/refusal"
	"causal.example/causal/internal/cli/user/sliceutil"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/timing"
)

// Pusher pushes to the replica that answered last.
type Pusher struct {
	// ParentScope is set if a submit could not register its new branch. It is the argument of api.PushOptionParentScope.
	ParentScope string
	// UploadedCommit is the commit whose LFS objects were uploaded for the next push.
	UploadedCommit oid.ID
	// ReleaseMessages are the server's messages for the last push with api.PushOptionUnlock.
	ReleaseMessages []string
	// fullReplicaURLs have refused a write because of their disks.
	fullReplicaURLs []string
	// earlyUpload is nil unless StartEarlyUpload has begun one that no push has waited for.
	earlyUpload *earlyUpload

	repo     *gitrepo.Repository
	server   *connection.Connection
	store    *localstate.Store
	reporter notice.Reporter

	detector *lostwork.Detector
}

// NewPusher does no I/O.
func NewPusher(repo *gitrepo.Repository, server *connection.Connection, store *localstate.Store, reporter notice.Reporter) *Pusher {
	return &Pusher{
		repo: repo, server: server, store: store, reporter: reporter,
		detector: lostwork.NewDetector(repo, server, store, reporter),
	}
}

// refuseFailedUpload advises a repetition, unless the server's refusal in cause would only recur.
func refuseFailedUpload(cause error) *api.Refusal {
	const summary = "The upload did not finish, so nothing was pushed."
	if _, detail, isOverQuota := strings.Cut(cause.Error(), api.QuotaPrefix); isOverQuota {
		// Git LFS prints the refusal once for each batch.
		const refusalLineCount = 3
		lines := strings.Split(api.QuotaPrefix+detail, "\n")
		return advice.Refuse(api.CodeTooLarge, summary, strings.Join(lines[:min(len(lines), refusalLineCount)], "\n"))
	}
	if errors.Is(cause, object.ErrOversizedBlob) {
		return advice.Refuse(refusal.CodeLocalEdits, summary, cause.Error(), "Remove that file from your unpushed commits, or convert it with git lfs migrate import.")
	}
	if errors.Is(cause, lfsstore.ErrCorruptObject) {
		return advice.Refuse(refusal.CodeLocalEdits, summary, cause.Error(), "Put that version of the file back, or remove it from your unpushed commits.")
	}
	return advice.Refuse(api.CodeUnavailable, summary, cause.Error(), "Run the command again to resume.")
}

// UploadObjects uploads the LFS objects that the next push, of commit, needs.
func (p *Pusher) UploadObjects(ctx context.Context, commit oid.ID) error {
	return p.runWithDiskFailover(ctx, func() error { return p.uploadToReplica(ctx, commit) })
}

// runWithDiskFailover repeats write at the next replica that has a majority, while it is refused by a full disk.
func (p *Pusher) runWithDiskFailover(ctx context.Context, write func() error) error {
	server, err := p.server, write()
	for _, replicaURL := range server.Remote.ReplicaURLs {
		if !api.IsDiskFull(err) {
			break
		}
		fullURL := server.GetReplicaURL()
		p.fullReplicaURLs = append(p.fullReplicaURLs, fullURL)
		if slices.Contains(p.fullReplicaURLs, replicaURL) {
			continue
		}
		server.PreferReplica(replicaURL)
		if status, _ := server.GetStatus(ctx); !status.HasQuorum || slices.Contains(p.fullReplicaURLs, server.GetReplicaURL()) {
			server.PreferReplica(fullURL)
			continue
		}
		notice.NotifyInfo(p.reporter, "The disk of "+fullURL+" is full, so this goes to "+server.GetReplicaURL()+". Tell an admin.")
		err = write()
	}
	return err
}

func (p *Pusher) uploadToReplica(ctx context.Context, commit oid.ID) error {
	uploaded, err := p.finishEarlyUpload()
	p.server.FollowReplica()
	defer p.server.FollowReplica()
	if err == nil {
		err = lfscache.New(p.repo, p.server).Upload(ctx, uploaded, commit)
	}
	if err != nil {
		return cmp.Or(refuseReadOnlyUser(ctx, p.server), refuseFailedUpload(err))
	}
	p.UploadedCommit = commit
	return nil
}

// Push sends request to the replica that answered last, and returns the revision
// that the commit became.
func (p *Pusher) Push(ctx context.Context, request gittransfer.PushRequest) (revision oid.ID, err error) {
	err = p.runWithDiskFailover(ctx, func() (err error) { revision, err = p.pushToReplica(ctx, request); return err })
	return revision, err
}

func (p *Pusher) pushToReplica(ctx context.Context, request gittransfer.PushRequest) (oid.ID, error) {
	p.server.FollowReplica()
	if !request.IsCarry && request.Commit != p.UploadedCommit {
		if err := p.uploadToReplica(ctx, request.Commit); err != nil {
			return oid.Zero, err
		}
	}
	p.UploadedCommit = oid.Zero // A repeated push may reach another replica.
	result, err := pushUntilAdmitted(ctx, p.repo, p.reporter, request)
	if err != nil {
		return oid.Zero, cmp.Or(refuseReadOnlyUser(ctx, p.server), refuseAbsentVersions(ctx, p.repo, p.server, request.Commit), advice.Refuse(api.CodeOutcomeUnknown,
			"The push did not finish, so it may or may not have arrived.", err.Error(), "Your work is unchanged, and it is safe to run the command again."))
	}
	if result.Reason != "" {
		return oid.Zero, parseRefusedPush(result)
	}
	ReportRecordFailure(p.reporter, lostwork.KeepIfProvisional(ctx, p.server, request, result))
	revision := request.Commit
	// The command's own result names the released locks, and a scope that it asked for.
	reportedPrefixes := append(slices.Clone(request.ReportedPrefixes), api.ReleasedPrefix, api.VersionPrefix, api.AcknowledgedPrefix)
	if slices.Contains(request.Options, api.PushOptionUnlock) {
		p.ReleaseMessages = result.Messages
	}
	if slices.ContainsFunc(request.Options, func(option string) bool { return strings.HasPrefix(option, api.PushOptionScope+"=") }) {
		reportedPrefixes = append(reportedPrefixes, api.CreatedScopePrefix)
	}
	var notices []string
	for _, message := range result.Messages {
		if submitted, isRevision := strings.CutPrefix(message, api.SubmittedPrefix); isRevision {
			if revision, err = oid.Parse(submitted); err != nil {
				return oid.Zero, err
			}
		} else if !slices.ContainsFunc(reportedPrefixes, func(prefix string) bool { return strings.HasPrefix(message, prefix) }) {
			notices = append(notices, message)
		}
	}
	p.recordAcceptedPush(request, result)
	notice.NotifyInfo(p.reporter, notices)
	return revision, nil
}

// pushUntilAdmitted repeats a push that an overloaded replica refuses, after the retry time of each refusal.
func pushUntilAdmitted(ctx context.Context, repo *gitrepo.Repository, reporter notice.Reporter, request gittransfer.PushRequest) (gittransfer.PushResult, error) {
	for attempt := 1; ; attempt++ {
		result, err := gittransfer.Push(ctx, repo, request)
		if err != nil || result.Reason == "" || attempt == connection.MaxAttempts {
			return result, err
		}
		delay := api.GetRetryDelay(parseRefusedPush(result))
		if delay == 0 {
			return result, nil
		}
		notice.NotifyInfo(reporter, fmt.Sprintf("The server is busy. Pushing again in %v.", delay))
		if !timing.Sleep(ctx, delay) {
			return result, nil
		}
	}
}

// refuseReadOnlyUser returns nil unless the user is known to lack the write role.
// Git and git-lfs report that refusal like a failure of the network.
func refuseReadOnlyUser(ctx context.Context, server *connection.Connection) *api.Refusal {
	account, _, _ := server.GetUserAccount(ctx, server.Credentials.GetAccountName()) // A failure gives no role.
	if account.IsAdmin || account.Roles[server.Remote.Repository] != api.RoleRead {
		return nil
	}
	return advice.Refuse(api.CodeForbidden, "Pushing needs the write role in repository "+server.Remote.Repository+", and "+account.Name+" has the read role.",
		"Your commits are kept. Ask an admin for the write role, then run the command again.")
}

// parseRefusedPush decodes a reason of the form "code: text". Any other reason
// is Git's own, which refuses a push that is not a fast-forward.
func parseRefusedPush(result gittransfer.PushResult) *api.Refusal {
	code, text, hasCode := strings.Cut(result.Reason, ": ")
	if !hasCode {
		return advice.Refuse(api.CodeRefMoved, "The branch has moved on the server ("+result.Reason+").", commandline.SubmitOptions{}.NewRetryRemedy())
	}
	message, remedies := api.CutRemedies(result.Messages)
	refusal := &api.Refusal{Code: api.Code(code), Message: cmp.Or(message, text), Remedies: remedies}
	refusal.RetryAfterSeconds = api.ParseRetryAfterSeconds(text)
	return refusal
}

// PushToBranch submits request.Commit to branch, or creates the branch. After
// an accepted push the remote-tracking ref contains the resulting revision.
func (p *Pusher) PushToBranch(ctx context.Context, branch api.Branch, request gittransfer.PushRequest) (oid.ID, error) {
	request.Ref = api.SubmitRefPrefix + branch.Name
	if branch.Tip == "" {
		request.Ref = api.BranchRefPrefix + branch.Name
		if p.ParentScope != "" {
			request.Options = append(slices.Clip(request.Options), api.PushOptionParentScope+"="+p.ParentScope)
		}
		if err := p.detector.RefuseLostScope(ctx, branch); err != nil {
			return oid.Zero, err
		}
	}
	revision, err := p.Push(ctx, request)
	if err != nil {
		return oid.Zero, err
	}
	if revision != request.Commit {
		if p.repo.GetCommitWriter().IsSigningEnabled() {
			notice.NotifyInfo(p.reporter, fmt.Sprintf("Your commits keep their signatures. The server's merge %.12s is not signed.", revision))
		}
		_, err := branches.FetchTip(ctx, p.repo, p.server, branch.Name, revision.String())
		return revision, ReportFailedUpdate(ctx, p.reporter, revision.String(), err)
	}
	return revision, ReportFailedUpdate(ctx, p.reporter, revision.String(), gittransfer.RecordPush(ctx, p.repo, branch.Name, revision))
}

// ReportFailedUpdate handles err, a failure that followed the accepted push of revision. A local failure is only a
// notice, because a failed exit status would tell a script that nothing was published. It returns an interrupt, and a
// refusal, which has an exit status of its own.
func ReportFailedUpdate(ctx context.Context, reporter notice.Reporter, revision string, err error) error {
	remedy := advice.NewRemedy("Once that is corrected, update it", advice.Run("git causal merge"))
	switch {
	case err == nil:
		return nil
	case ctx.Err() != nil || api.GetCode(err) != "":
		return advice.AddRemedy(fmt.Errorf("the push landed as %s, but the working copy was not updated: %w", revision, err), remedy)
	}
	notice.NotifyInfo(reporter, "The push landed as "+revision+". The working copy was not updated: "+err.Error(), remedy)
	return nil
}

// refuseAbsentVersions explains a failed push of commit if it needs a blob that a restore has lost. It returns nil otherwise.
func refuseAbsentVersions(ctx context.Context, repo *gitrepo.Repository, server *connection.Connection, commit oid.ID) *api.Refusal {
	if epoch := server.Remote.GetEpoch(); epoch == "" || epoch == api.FirstEpoch {
		return nil
	}
	absent, _ := lfsfiles.ListAbsentVersions(ctx, repo, commit) // The caller reports the failed push.
	if len(absent) == 0 {
		return nil
	}
	paths := sliceutil.ListDistinct(snapshot.ListFilePaths(absent))
	return advice.Refuse(refusal.CodeLocalEdits,
		"The push needs a version of "+refusal.SummarizePaths(paths)+" that the server has lost and this clone never downloaded.",
		advice.NewRemedy("Its author can send it again. For the missing commits of this clone, follow the advice of", advice.Run("git causal resend")))
}
