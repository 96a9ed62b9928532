package artist

import (
	"context"
	"maps"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/workcopy"
	"causal.example/causal/internal/git/oid"
)

// fetchSourceBranches updates the other remote-tracking refs that have a commit of work. If the server has rebuilt that
// commit for their branch, it lacks the original, and a stale ref would make that count as pushed.
func (r *resender) fetchSourceBranches(ctx context.Context, work missingWork) error {
	// A ref that has any of the commits has one without a parent among them.
	isMissing := map[oid.ID]bool{}
	for _, commit := range work.commits {
		isMissing[commit.ID] = true
	}
	var oldestCommits []oid.ID
	for _, commit := range work.commits {
		if !slices.ContainsFunc(commit.Parents, func(parent oid.ID) bool { return isMissing[parent] }) {
			oldestCommits = append(oldestCommits, commit.ID)
		}
	}
	names, err := r.workingCopy.ListTrackedBranchesContaining(ctx, oldestCommits)
	for _, name := range names {
		branch, _, err := r.server.GetBranch(ctx, name)
		if isUnpushedBranch(branch, err) {
			continue
		}
		if err == nil {
			_, err = r.fetchBranch(ctx, branch)
		}
		if err != nil {
			return err
		}
	}
	return err
}

// omitAmendedCommits removes from work.own, and reports, each commit of which the branch
// has the user's newer version. Sending it would restore what the amend removed.
func (r *resender) omitAmendedCommits(ctx context.Context, work *missingWork) error {
	var remaining []workcopy.CommitSummary
	for _, commit := range work.own {
		amend, err := r.findAmend(ctx, work, commit)
		if err != nil {
			return err
		}
		if amend.IsZero() {
			remaining = append(remaining, commit)
		} else if !r.options.Discards {
			r.addRemaining("Commit %.12s was not sent, because %s has your newer version of it, %.12s. If you need both, on that branch:  git cherry-pick %.12s",
				commit.ID, explain.FormatName(work.Branch), amend, commit.ID)
		}
	}
	work.own = remaining
	return nil
}

// findAmend returns the newer version of original in work.branchCommits, or zero.
func (r *resender) findAmend(ctx context.Context, work *missingWork, original workcopy.CommitSummary) (oid.ID, error) {
	for _, candidate := range work.branchCommits {
		if candidate.Authorship != original.Authorship || candidate.CommitterEmail != original.CommitterEmail ||
			candidate.CommitTime <= original.CommitTime || len(candidate.Parents) > 1 {
			continue
		}
		if slices.Equal(candidate.Parents, original.Parents) {
			if isUnrelated, err := r.isUnrelatedCommit(ctx, work, original, candidate.ID); err != nil {
				return oid.Zero, err
			} else if isUnrelated {
				continue
			}
			return candidate.ID, nil
		}
		if candidate.Subject != original.Subject {
			continue
		}
		// A script can make several commits with one subject within a second, and candidate may be a rebase of another one.
		parents, err := r.workingCopy.SummarizeCommits(ctx, original.Parents, nil, 1)
		if err != nil {
			return oid.Zero, err
		}
		if len(parents) == 0 || parents[0].CopyKey != original.CopyKey {
			return candidate.ID, nil
		}
	}
	return oid.Zero, nil
}

// isUnrelatedCommit reports whether candidate changes no path of original, and may have its Authorship from another commit of work.
func (r *resender) isUnrelatedCommit(ctx context.Context, work *missingWork, original workcopy.CommitSummary, candidate oid.ID) (bool, error) {
	if !slices.ContainsFunc(work.commits, func(other workcopy.CommitSummary) bool {
		return other.ID != original.ID && other.Authorship == original.Authorship
	}) {
		return false, nil
	}
	originalChanges, err := r.workingCopy.DiffWithParent(ctx, original.ID)
	if err != nil {
		return false, err
	}
	isChanged := map[string]bool{}
	for _, change := range originalChanges {
		isChanged[change.New.Path] = true
	}
	candidateChanges, err := r.workingCopy.DiffWithParent(ctx, candidate)
	return !slices.ContainsFunc(candidateChanges, func(change workcopy.Difference) bool { return isChanged[change.New.Path] }), err
}

// findIncompleteCommits returns the commits of work that add a blob which neither this clone nor the server has.
// With IncludesOthers, an older version that the clone has the last version of goes to work.absentDrafts instead.
func (r *resender) findIncompleteCommits(ctx context.Context, work *missingWork) (map[oid.ID]bool, error) {
	versionsByCommit, err := r.workingCopy.FindAbsentVersions(ctx, work.Commit)
	if err != nil {
		return nil, err
	}
	versions := slices.Concat(slices.Collect(maps.Values(versionsByCommit))...)
	lastVersions, err := r.workingCopy.LookUpFiles(work.Commit, mapSlice(versions, func(version workcopy.File) string { return version.Path }))
	if err != nil {
		return nil, err
	}
	isAbsent, isLastPath, isLastBlob := map[oid.ID]bool{}, map[string]bool{}, map[oid.ID]bool{}
	for _, version := range versions {
		isAbsent[version.ID] = true
	}
	for _, last := range lastVersions {
		if isAbsent[last.ID] {
			isLastPath[last.Path], isLastBlob[last.ID] = true, true
		}
	}
	isIncomplete := map[oid.ID]bool{}
	for commit, added := range versionsByCommit {
		isIncomplete[commit] = !r.options.IncludesOthers ||
			slices.ContainsFunc(added, func(version workcopy.File) bool { return isLastPath[version.Path] || isLastBlob[version.ID] })
		if !isIncomplete[commit] {
			work.absentDrafts = append(work.absentDrafts, added...)
		}
	}
	return isIncomplete, nil
}

// refuseAbsentVersions explains a failed push of commit if it needs a blob that a restore has lost. It returns nil otherwise.
func (s *Session) refuseAbsentVersions(ctx context.Context, commit oid.ID) *api.Refusal {
	if epoch := s.remote.GetEpoch(); epoch == "" || epoch == api.FirstEpoch {
		return nil
	}
	versionsByCommit, _ := s.workingCopy.FindAbsentVersions(ctx, commit) // The caller reports the failed push.
	if len(versionsByCommit) == 0 {
		return nil
	}
	paths := mapSlice(slices.Concat(slices.Collect(maps.Values(versionsByCommit))...), func(version workcopy.File) string { return version.Path })
	slices.Sort(paths)
	return refuse(CodeLocalEdits,
		"The push needs a version of "+summarizePaths(slices.Compact(paths))+" that the server has lost and this clone never downloaded.",
		"Send the missing commits first, and follow its advice:  git causal resend")
}
