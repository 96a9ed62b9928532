package artist

import (
	"context"
	"maps"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/lockview"
	"causal.example/causal/internal/cli/user/workcopy"
	"causal.example/causal/internal/git/oid"
)

// markLostRetracts marks the recorded retracts that a restore has undone: their edits are missing, or live again.
func (s *Session) markLostRetracts(ctx context.Context, retracts []lockview.Retract) error {
	for _, retract := range retracts {
		isLost, err := s.isRetractLost(ctx, retract)
		if isLost {
			err = s.store.UpdatePushRecord(func(record *lockview.PushRecord) {
				if index := slices.IndexFunc(record.Retracts, retract.IsSame); index >= 0 {
					record.Retracts[index].IsLost = true
				}
			})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *Session) isRetractLost(ctx context.Context, retract lockview.Retract) (bool, error) {
	// A retract is atomic, so one of its links stands for all.
	edits := retract.Voided[len(retract.Voided)-1]
	chain, isStale, err := s.fetchChain(ctx, edits.Scope, edits.Paths[0])
	if err != nil && api.GetCode(err) != "" && !isOffline(err) {
		return true, nil // The scope or the file is lost too.
	}
	if err := requireCurrent(isStale, err); err != nil {
		return false, err
	}
	return !slices.ContainsFunc(chain.Links, func(link api.Link) bool { return link.Revision == edits.Revision && link.Void }), nil
}

// listRetractsIn returns the lost retracts whose newest edit is in one of commits.
func (r *resender) listRetractsIn(commits []workcopy.CommitSummary) []lockview.Retract {
	return slices.DeleteFunc(slices.Clone(r.record.Retracts), func(retract lockview.Retract) bool {
		return !retract.IsLost || !slices.ContainsFunc(commits, func(commit workcopy.CommitSummary) bool {
			return commit.ID.String() == retract.Voided[len(retract.Voided)-1].Revision
		})
	})
}

// findRetractedCopy returns the index in commits of the commit that has edits, or of its copy, or -1.
func (r *resender) findRetractedCopy(ctx context.Context, edits api.VoidedEdits, commits []workcopy.CommitSummary) (int, error) {
	original, err := oid.Parse(edits.Revision)
	if err != nil || len(commits) == 0 || !r.workingCopy.HasObject(ctx, original) {
		return -1, err
	}
	summaries, err := r.workingCopy.SummarizeCommits(ctx, []oid.ID{original}, nil, 1)
	if err != nil {
		return -1, err
	}
	// A later commit with the same content has published the version again, so the oldest match is the copy.
	for index, commit := range slices.Backward(commits) {
		if commit.CopyKey != summaries[0].CopyKey {
			continue
		}
		versions, err := r.workingCopy.LookUpVersions(edits.Paths[0], original, commit.ID)
		if err != nil || versions[0] == versions[1] {
			return index, err
		}
	}
	return -1, nil
}

// groupRetracts returns retracts by the commit in base..tip that has their newest edit. base may be zero.
func (r *resender) groupRetracts(ctx context.Context, retracts []lockview.Retract, base, tip oid.ID) (map[oid.ID][]lockview.Retract, error) {
	retractsByCommit := map[oid.ID][]lockview.Retract{}
	if len(retracts) == 0 {
		return retractsByCommit, nil
	}
	commits, err := r.summarizeRange(ctx, base, tip)
	if err != nil {
		return nil, err
	}
	for _, retract := range retracts {
		index, err := r.findRetractedCopy(ctx, retract.Voided[len(retract.Voided)-1], commits)
		if err != nil {
			return nil, err
		}
		if index >= 0 {
			retractsByCommit[commits[index].ID] = append(retractsByCommit[commits[index].ID], retract)
		}
	}
	return retractsByCommit, nil
}

func (r *resender) summarizeRange(ctx context.Context, base, tip oid.ID) ([]workcopy.CommitSummary, error) {
	return r.workingCopy.SummarizeCommits(ctx,
		slices.DeleteFunc([]oid.ID{tip}, oid.ID.IsZero), slices.DeleteFunc([]oid.ID{base}, oid.ID.IsZero), -1)
}

// repeatRetractsOn repeats retracts, whose edits may have copies in base..tip.
func (r *resender) repeatRetractsOn(ctx context.Context, retracts []lockview.Retract, tip, base oid.ID) error {
	if len(retracts) == 0 {
		return nil
	}
	commits, err := r.summarizeRange(ctx, base, tip)
	for _, retract := range retracts {
		if err == nil {
			err = r.repeatRetract(ctx, retract, commits)
		}
	}
	return err
}

// repeatRetract voids the live links of retract, or of their copies in resentCommits, and deletes it from the record.
func (r *resender) repeatRetract(ctx context.Context, retract lockview.Retract, resentCommits []workcopy.CommitSummary) error {
	if !r.options.Discards {
		for _, edits := range slices.Backward(retract.Voided) {
			index, err := r.findRetractedCopy(ctx, edits, resentCommits)
			if err != nil {
				return err
			}
			if index >= 0 {
				edits.Revision = resentCommits[index].ID.String()
			}
			if err := r.voidEdits(ctx, edits, retract.Reason); err != nil {
				return err
			}
		}
	}
	r.record.Retracts = slices.DeleteFunc(r.record.Retracts, retract.IsSame)
	return r.store.UpdatePushRecord(func(record *lockview.PushRecord) {
		record.Retracts = slices.DeleteFunc(record.Retracts, retract.IsSame)
	})
}

// voidEdits retracts those of edits that are the head of their file, and reports the other live ones.
func (r *resender) voidEdits(ctx context.Context, edits api.VoidedEdits, reason string) error {
	var voided []api.VoidedEdits
	var voidedPaths, livePaths, absentPaths, candidatePaths []string
	defer func() { r.recordRetract(voided, RetractOptions{Reason: reason}) }()
	for _, path := range edits.Paths {
		chain, isStale, err := r.fetchChain(ctx, edits.Scope, path)
		if err := requireCurrent(isStale, err); err != nil && (api.GetCode(err) == "" || isOffline(err)) {
			return err
		}
		index := slices.IndexFunc(chain.Links, func(link api.Link) bool { return link.Revision == edits.Revision })
		if index < 0 {
			absentPaths = append(absentPaths, path)
		}
		if index >= 0 && !chain.Links[index].Void {
			candidatePaths = append(candidatePaths, path)
		}
	}
	// A retract also voids sidecars and the other half of a move, so one shared file stops them all.
	otherBranch, err := r.findOtherBranchWithHead(ctx, edits, candidatePaths)
	if err != nil {
		return err
	}
	if otherBranch != "" {
		r.addRemaining("The edit of %s that you had retracted is live again. It stays, because branch %s has it and may have "+
			"published it again. If it is still not needed:  %s", summarizePaths(candidatePaths), explain.FormatName(otherBranch),
			explain.FormatRetractCommand(explain.RetractCommand{Branch: edits.Branch, Paths: candidatePaths}))
		candidatePaths = nil
	}
	for _, path := range candidatePaths {
		chain, err := r.server.Retract(ctx, api.RetractRequest{Scope: edits.Scope, Path: path, ExpectedHead: edits.Revision, Reason: reason})
		switch {
		case err == nil:
			voided, voidedPaths = append(voided, chain.Voided...), append(voidedPaths, path)
		case api.GetCode(err) == "" || isOffline(err):
			return err
		default:
			livePaths = append(livePaths, path)
		}
	}
	if len(voidedPaths) > 0 {
		r.result.Repeated = append(r.result.Repeated, "Retracted the edit of "+summarizePaths(voidedPaths)+" again.")
	}
	if len(livePaths) > 0 {
		r.addRemaining("The edit of %s that you had retracted is live again, and the server refuses to void it. See why:  %s",
			summarizePaths(livePaths), explain.FormatRetractCommand(explain.RetractCommand{Branch: edits.Branch, Paths: livePaths})+" --dry-run")
	}
	if len(absentPaths) > 0 && edits.Author != r.credentials.GetAccountName() {
		r.addRemaining("The server has lost the edit of %s by %s that you had retracted. Retract it again if they resend it.",
			summarizePaths(absentPaths), explain.FormatName(edits.Author))
	}
	return nil
}

// findOtherBranchWithHead returns a branch in edits.Scope, other than edits.Branch, that has the head of one of paths, or "".
// A resent commit that had published a retracted version again adds no link while that version is live.
func (r *resender) findOtherBranchWithHead(ctx context.Context, edits api.VoidedEdits, paths []string) (string, error) {
	if len(paths) == 0 {
		return "", nil
	}
	r.followReplica()
	names, err := r.workingCopy.ListServerBranches(ctx)
	if err != nil {
		return "", err
	}
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return name == edits.Branch }) {
		for batch := range slices.Chunk(paths, api.MaxBatchSize) {
			reply, isStale, err := r.server.CheckFiles(ctx, api.CheckRequest{Branch: name, Paths: batch})
			if api.GetCode(err) == api.CodeUnknownBranch || (err == nil && reply.Scope != edits.Scope) {
				break
			}
			if err := requireCurrent(isStale, err); err != nil {
				return "", err
			}
			if slices.ContainsFunc(reply.Files, func(status api.FileStatus) bool { return !status.IsMergeable && !status.IsBranchBehind }) {
				return name, nil
			}
		}
	}
	return "", nil
}

// listRetractedVersions returns the file versions that retracts have voided, as far as the clone has their commits.
func (r *resender) listRetractedVersions(ctx context.Context, retracts []lockview.Retract) ([]workcopy.File, error) {
	isRetracted := map[workcopy.File]bool{}
	for _, retract := range retracts {
		for _, edits := range retract.Voided {
			revision, err := oid.Parse(edits.Revision)
			if err != nil || !r.workingCopy.HasObject(ctx, revision) {
				continue
			}
			files, err := r.workingCopy.LookUpFiles(revision, edits.Paths)
			if err != nil {
				return nil, err
			}
			for _, file := range files {
				isRetracted[file] = true
			}
		}
	}
	return slices.Collect(maps.Keys(isRetracted)), nil
}
