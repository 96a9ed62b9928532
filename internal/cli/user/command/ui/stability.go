package ui

import (
	"maps"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/cli/user/changeset"
	"causal.example/causal/internal/cli/user/filestate"
	"causal.example/causal/internal/cli/user/gitrepo"
)

// This file keeps the intermediate steps of a save off the page. An editor can delete or rename a file before it writes
// the new one, and a status that reads the path in between reports a delete, or an interrupted checkout.
//
//  1. A status's warning about an uncommitted change, or its report of an absent file, is shown only if the
//     file had the same signature before and after that status.
//  2. A shown report is withdrawn when its absent file appears, or its uncommitted new file disappears.

// fileSignature identifies a version of a working file. It is the zero value for an absent file.
type fileSignature struct {
	isOnDisk               bool
	size, mtimeNanoseconds int64
}

// signaturesByPath has the paths of reports as its keys.
type signaturesByPath map[string]fileSignature

// workingFiles is the access to the working copy that the rules need. It takes the path of a report.
type workingFiles struct {
	readSignature func(path string) fileSignature
	isCommitted   func(path string) bool
}

func newWorkingFiles(repo *gitrepo.Repository) workingFiles {
	return workingFiles{
		readSignature: func(path string) fileSignature {
			info, err := repo.GetWorktree().Lstat(api.DecodePath(path))
			if err != nil || info.IsDir() {
				return fileSignature{}
			}
			return fileSignature{true, info.Size(), info.ModTime().UnixNano()}
		},
		isCommitted: func(path string) bool {
			file, err := repo.Trees.LookUpFile(repo.Head, api.DecodePath(path))
			return err != nil || !file.IsAbsent() // Status reports the error.
		},
	}
}

// listSignatures returns the last known signature of each uncommitted change.
func (s *pageState) listSignatures() signaturesByPath {
	signatures := signaturesByPath{}
	if s.Status != nil {
		maps.Copy(signatures, s.Status.signatures)
	}
	for _, save := range s.Saves {
		if save.Change == changeset.ChangeUncommitted {
			signatures[save.Path] = save.signature
		}
	}
	return signatures
}

// markUnstableReports sets r.signatures, and isUnstable of each report that fails rule 1. earlier was read before the status started.
func (r *statusResult) markUnstableReports(files workingFiles, earlier signaturesByPath) (hasUnstable bool) {
	r.signatures = signaturesByPath{}
	for index := range r.Files {
		report := &r.Files[index]
		if report.Change != changeset.ChangeUncommitted {
			continue
		}
		report.signature = files.readSignature(report.Path)
		r.signatures[report.Path] = report.signature
		earlierSignature, isKnown := earlier[report.Path]
		needsStableFile := !report.IsSafeToPush || report.IsDeleted || !report.signature.isOnDisk
		report.isUnstable = report.IsDeleted && report.signature.isOnDisk || needsStableFile && (!isKnown || earlierSignature != report.signature)
		hasUnstable = hasUnstable || report.isUnstable
	}
	return hasUnstable
}

// replaceUnstableReports replaces each unstable report by that of its path in shown, where an uncommitted change takes precedence, or removes it.
// It then also removes the notices, which can describe those reports. The next status repeats them.
func (r *statusResult) replaceUnstableReports(shown []fileReport) (hasReplaced bool) {
	shownByPath := map[string]fileReport{}
	for _, report := range shown {
		if shownByPath[report.Path].Change != changeset.ChangeUncommitted || report.Change == changeset.ChangeUncommitted {
			shownByPath[report.Path] = report
		}
	}
	for index, report := range r.Files {
		if report.isUnstable {
			r.Notices, hasReplaced = nil, true
			if replacement, isShown := shownByPath[report.Path]; isShown {
				r.Files[index] = replacement
			}
		}
	}
	r.Files = slices.DeleteFunc(r.Files, func(report fileReport) bool { return report.isUnstable })
	return hasReplaced
}

// withdrawOutdatedReports applies rule 2 to the reports whose paths isSelected accepts. A file that the user has locked stays
// listed, as unchanged. The status's notices go with the report of an absent file, because their remedy would overwrite the new file.
func (s *pageState) withdrawOutdatedReports(files workingFiles, isSelected func(path string) bool) (hasWithdrawn bool) {
	withdrawReports := func(reports []fileReport) (kept []fileReport) {
		kept = reports[:0]
		for _, report := range reports {
			wasOnDisk := report.signature.isOnDisk
			if report.Change != changeset.ChangeUncommitted || !isSelected(report.Path) ||
				files.readSignature(report.Path).isOnDisk == wasOnDisk || wasOnDisk && files.isCommitted(report.Path) {
				kept = append(kept, report)
				continue
			}
			if hasWithdrawn = true; !wasOnDisk && s.Status != nil {
				s.Status.Notices = nil
			}
			if report.State == filestate.StateLocked {
				kept = append(kept, newFileReport(filestate.FileReport{
					Path: report.Path, Change: changeset.ChangeNone, State: report.State, Lock: report.Lock, IsSafeToEdit: true, IsSafeToPush: true,
				}, nil))
			}
		}
		return kept
	}
	if s.Saves = withdrawReports(s.Saves); s.Status != nil {
		s.Status.Files = withdrawReports(s.Status.Files)
	}
	return hasWithdrawn
}
