package artist

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/cli/user/gittransfer"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/timing"
)

// refuseFailedUpload advises a repetition, unless the server's refusal in cause would only recur.
func refuseFailedUpload(cause error) *api.Refusal {
	const summary = "The upload did not finish, so nothing was pushed."
	if _, detail, isOverQuota := strings.Cut(cause.Error(), api.QuotaPrefix); isOverQuota {
		// Git LFS prints the refusal once for each batch.
		const refusalLineCount = 3
		lines := strings.Split(api.QuotaPrefix+detail, "\n")
		return refuse(api.CodeTooLarge, summary, strings.Join(lines[:min(len(lines), refusalLineCount)], "\n"))
	}
	return refuse(api.CodeUnavailable, summary, cause.Error(), "Run the command again to resume.")
}

// uploadObjects uploads the LFS objects that the next push, of commit, needs.
func (s *Session) uploadObjects(ctx context.Context, commit oid.ID) error {
	return s.runWithDiskFailover(ctx, func() error { return s.uploadToReplica(ctx, commit) })
}

// runWithDiskFailover repeats write at the next replica that has a majority, while it is refused by a full disk.
func (s *Session) runWithDiskFailover(ctx context.Context, write func() error) error {
	err := write()
	for _, replicaURL := range s.remote.ReplicaURLs {
		if !api.IsDiskFull(err) {
			break
		}
		fullURL := s.server.GetReplicaURL()
		s.fullReplicaURLs = append(s.fullReplicaURLs, fullURL)
		if slices.Contains(s.fullReplicaURLs, replicaURL) {
			continue
		}
		s.server.PreferReplica(replicaURL)
		if status, _ := s.server.GetStatus(ctx); !status.HasQuorum || slices.Contains(s.fullReplicaURLs, s.server.GetReplicaURL()) {
			s.server.PreferReplica(fullURL)
			continue
		}
		s.notifyInfo("The disk of " + fullURL + " is full, so this goes to " + s.server.GetReplicaURL() + ". Tell an admin.")
		err = write()
	}
	return err
}

func (s *Session) uploadToReplica(ctx context.Context, commit oid.ID) error {
	s.followReplica()
	defer s.followReplica()
	if err := s.getCache().Upload(ctx, commit); err != nil {
		return cmp.Or(s.refuseReadOnlyUser(ctx), refuseFailedUpload(err))
	}
	s.uploadedCommit = commit
	return nil
}

// push sends request to the replica that answered last, and returns the revision
// that the commit became.
func (s *Session) push(ctx context.Context, request gittransfer.PushRequest) (revision oid.ID, err error) {
	err = s.runWithDiskFailover(ctx, func() (err error) { revision, err = s.pushToReplica(ctx, request); return err })
	return revision, err
}

func (s *Session) pushToReplica(ctx context.Context, request gittransfer.PushRequest) (oid.ID, error) {
	s.followReplica()
	if !request.IsCarry && request.Commit != s.uploadedCommit {
		if err := s.uploadToReplica(ctx, request.Commit); err != nil {
			return oid.Zero, err
		}
	}
	s.uploadedCommit = oid.Zero // A repeated push may reach another replica.
	result, err := s.pushUntilAdmitted(ctx, request)
	if err != nil {
		return oid.Zero, cmp.Or(s.refuseReadOnlyUser(ctx), s.refuseAbsentVersions(ctx, request.Commit), refuse(api.CodeOutcomeUnknown,
			"The push did not finish, so it may or may not have arrived.", err.Error(), "Your work is unchanged, and it is safe to run the command again."))
	}
	if result.Reason != "" {
		return oid.Zero, parseRefusedPush(result)
	}
	reportRecordFailure(s.reporter, s.keepIfProvisional(ctx, request, result))
	revision := request.Commit
	// The command's own result names the released locks, and a scope that it asked for.
	reportedPrefixes := append(slices.Clone(request.ReportedPrefixes), api.ReleasedPrefix, api.VersionPrefix, api.AcknowledgedPrefix)
	if slices.Contains(request.Options, api.PushOptionUnlock) {
		s.pushRelease = parsePushRelease(result.Messages)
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
	s.recordAcceptedPush(ctx, request, result)
	s.notifyInfo(notices...)
	return revision, nil
}

// pushUntilAdmitted repeats a push that an overloaded replica refuses, after the retry time of each refusal.
func (s *Session) pushUntilAdmitted(ctx context.Context, request gittransfer.PushRequest) (gittransfer.PushResult, error) {
	for attempt := 1; ; attempt++ {
		result, err := gittransfer.Push(ctx, s.repo, request)
		if err != nil || result.Reason == "" || attempt == maxAttempts {
			return result, err
		}
		delay := api.GetRetryDelay(parseRefusedPush(result))
		if delay == 0 {
			return result, nil
		}
		s.notifyInfo(fmt.Sprintf("The server is busy. Pushing again in %v.", delay))
		if !timing.Sleep(ctx, delay) {
			return result, nil
		}
	}
}

// refuseReadOnlyUser returns nil unless the user is known to lack the write role.
// Git and git-lfs report that refusal like a failure of the network.
func (s *Session) refuseReadOnlyUser(ctx context.Context) *api.Refusal {
	account, _, _ := s.server.GetUserAccount(ctx, s.credentials.GetAccountName()) // A failure gives no role.
	if account.IsAdmin || account.Roles[s.remote.Repository] != api.RoleRead {
		return nil
	}
	return refuse(api.CodeForbidden, "Pushing needs the write role in repository "+s.remote.Repository+", and "+account.Name+" has the read role.",
		"Your commits are kept. Ask an admin for the write role, then run the command again.")
}

// parseRefusedPush decodes a reason of the form "code: text". Any other reason
// is Git's own, which refuses a push that is not a fast-forward.
func parseRefusedPush(result gittransfer.PushResult) *api.Refusal {
	code, text, hasCode := strings.Cut(result.Reason, ": ")
	if !hasCode {
		return refuse(api.CodeRefMoved, "The branch has moved on the server ("+result.Reason+").", retryCure+SubmitOptions{}.formatCommand())
	}
	refusal := refuse(api.Code(code), cmp.Or(strings.TrimSpace(strings.Join(result.Messages, "\n")), text))
	refusal.RetryAfterSeconds = api.ParseRetryAfterSeconds(text)
	return refusal
}

// pushToBranch submits request.Commit to branch, or creates the branch. After
// an accepted push the remote-tracking ref contains the resulting revision.
func (s *Session) pushToBranch(ctx context.Context, branch api.Branch, request gittransfer.PushRequest) (oid.ID, error) {
	request.Ref = api.SubmitRefPrefix + branch.Name
	if branch.Tip == "" {
		request.Ref = api.BranchRefPrefix + branch.Name
		if s.parentScope != "" {
			request.Options = append(slices.Clip(request.Options), api.PushOptionParentScope+"="+s.parentScope)
		}
		if err := s.refuseLostScope(ctx, branch); err != nil {
			return oid.Zero, err
		}
	}
	revision, err := s.push(ctx, request)
	if err != nil {
		return oid.Zero, err
	}
	if revision != request.Commit {
		if isEnabled, _ := s.repo.IsSigningEnabled(ctx); isEnabled { // The push has landed, so an error only omits the notice.
			s.notifyInfo(fmt.Sprintf("Your commits keep their signatures. The server's merge %.12s is not signed.", revision))
		}
		_, err := s.fetchTip(ctx, branch.Name, revision.String())
		return revision, s.reportFailedUpdate(ctx, revision.String(), err)
	}
	return revision, s.reportFailedUpdate(ctx, revision.String(), gittransfer.RecordPush(ctx, s.repo, branch.Name, revision))
}

// reportFailedUpdate handles err, a failure that followed the accepted push of revision. A local failure is only a
// notice, because a failed exit status would tell a script that nothing was published. It returns an interrupt, and a
// refusal, which has an exit status of its own.
func (s *Session) reportFailedUpdate(ctx context.Context, revision string, err error) error {
	const updateCure = "Once that is corrected, update it:  git causal merge"
	switch {
	case err == nil:
		return nil
	case ctx.Err() != nil || api.GetCode(err) != "":
		return fmt.Errorf("the push landed as %s, but the working copy was not updated: %w\n%s", revision, err, updateCure)
	}
	s.notifyInfo("The push landed as "+revision+". The working copy was not updated: "+err.Error(), updateCure)
	return nil
}
