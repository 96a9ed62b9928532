package submit

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/changeset"
	"causal.example/causal/internal/cli/user/checkout"
	"causal.example/causal/internal/cli/user/commandline"
	"causal.example/causal/internal/cli/user/connection"
	"causal.example/causal/internal/cli/user/filestate"
	"causal.example/causal/internal/cli/user/locking"
	"causal.example/causal/internal/cli/user/lockset"
	"causal.example/causal/internal/cli/user/refusal"
	"causal.example/causal/internal/cli/user/sliceutil"
	"causal.example/causal/internal/cli/user/submission"
	"causal.example/causal/internal/git/filekey"
)

func explainOfflineSubmit(err error, options commandline.SubmitOptions) error {
	if !connection.IsOffline(err) {
		return err
	}
	return advice.Refuse(api.GetCode(err), "You are offline, so nothing was pushed. Your commits and locks are kept.",
		"  "+err.Error(), advice.NewRemedy("Once you are connected", options.BuildCommand()))
}

// checkSubmission is CheckChanges without the unedited carried files that submitted omits.
func (s *submitter) checkSubmission(ctx context.Context, submitted submission.Submission) ([]filestate.FileReport, error) {
	reports, err := s.checker.CheckChanges(ctx)
	return slices.DeleteFunc(reports, func(report filestate.FileReport) bool {
		return report.Change != changeset.ChangeUncommitted && submitted.IsOmitted(filekey.FromPath(report.Path))
	}), err
}

// listUnpushableFiles adds the files to a refusal of the server, which Git relays
// only as text, and the one command that cures them all.
func (s *submitter) listUnpushableFiles(ctx context.Context, submitted submission.Submission, err error) error {
	result, isRefusal := errors.AsType[*api.Refusal](err)
	if !isRefusal || !submission.IsRefusedEdit(err) {
		return err
	}
	// The server's text is complete without these facts.
	reports, _ := s.checkSubmission(ctx, submitted)
	isUnpushed, _ := filestate.FindUnpushedFiles(ctx, s.repo, s.repo.Branch)
	var paths, unpushablePaths []string
	for _, report := range reports {
		// No lock makes a merge that discards an edit pushable, and --overwrite may have allowed it already.
		isOnlyDiscarding := report.DiscardsEdit && !report.IsUnpushableEdit() && lockset.IsOwnLock(s.server, report.Lock)
		if report.IsSafeToPush || isOnlyDiscarding || !isUnpushed[filekey.FromPath(report.Path)] {
			continue
		}
		file := &api.Refusal{Code: api.CodeNoLock, Path: report.Path, Message: explain.FormatName(report.Path) + " is not locked."}
		if report.IsUnpushableEdit() {
			file, unpushablePaths = report.RefuseUnpushableEdit(), append(unpushablePaths, report.Path)
		}
		result.Files, paths = append(result.Files, file), append(paths, report.Path)
	}
	if len(result.Files) > 0 {
		first := result.Files[0]
		result.Path, result.Lock, result.MissingRevision = first.Path, first.Lock, first.MissingRevision
	}
	if len(unpushablePaths) > 0 {
		return refusal.AddCommonRemedy(err, advice.NewRemedy("Save the edits that cannot land", buildRescueCommand(submitted, unpushablePaths)))
	}
	return refusal.AddCommonRemedy(err, advice.NewRemedy("Lock them all", advice.Run("git causal lock", paths...)))
}

// explainConflict tells conflicts in unmergeable files, which need a rescue,
// from those in text files.
func (s *submitter) explainConflict(ctx context.Context, submitted submission.Submission, err error) error {
	if !checkout.IsObstructed(err) {
		return err
	}
	reports, checkError := s.checkSubmission(ctx, submitted)
	reports = slices.DeleteFunc(reports, func(report filestate.FileReport) bool { return !report.IsUnpushableEdit() })
	command := buildRescueCommand(submitted, sliceutil.MapSlice(reports, func(report filestate.FileReport) string { return report.Path }))
	return cmp.Or(checkError, locking.RefuseUnpushableEdits(reports, "Nothing was pushed.", command), checkout.ExplainError(err))
}

// buildRescueCommand returns the rescue of unpushablePaths. It names them if submitted publishes a carry: a rescue
// without paths examines the changes since the last carry, so it selects no file that came with one.
func buildRescueCommand(submitted submission.Submission, unpushablePaths []string) advice.Script {
	if len(submitted.IsPublished) == 0 {
		return advice.Run("git causal rescue")
	}
	return advice.Run("git causal rescue", unpushablePaths...)
}
