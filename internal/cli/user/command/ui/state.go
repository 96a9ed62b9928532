package ui

import (
	"cmp"
	"crypto/rand"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/cli/user/changeset"
	"causal.example/causal/internal/cli/user/filestate"
	"causal.example/causal/internal/cli/user/notice"
	"causal.example/causal/internal/git/filekey"
)

// maxStatusFiles bounds the files of the user that the page gets. It can submit or unlock all of them without their names.
const maxStatusFiles = 1000

// pageState is all that the page shows, except the project's files.
type pageState struct {
	Root string `json:"root"`
	User string `json:"user"`
	// LocalBranch is the branch of HEAD at the start of Status.
	LocalBranch string `json:"local_branch"`
	// Status is nil until the first one has been read.
	Status *statusResult `json:"status"`
	// Saves are the local reports of the files that were saved since Status started. An uncommitted change in Status takes precedence.
	Saves []fileReport `json:"saves"`
	// LastSavedPaths are those of the last saves, and SaveCount changes with it, so that the page can repeat a warning.
	LastSavedPaths []string `json:"last_saved_paths"`
	SaveCount      int      `json:"save_count"`
	// ListingVersion changes when a listed file may have changed its state.
	ListingVersion int    `json:"listing_version"`
	Jobs           []*job `json:"jobs"`
	// IsPolling reports that no file events arrive.
	IsPolling bool `json:"is_polling"`
}

// statusResult is the JSON of "git causal status".
type statusResult struct {
	messages
	filestate.Freshness
	Branch       string                `json:"branch"`
	Scope        string                `json:"scope"`
	Files        []fileReport          `json:"files"`
	OmittedCount int                   `json:"omitted_count"`
	Taken        []filestate.TakenFile `json:"taken"`
	Waiters      []api.WaitQueue       `json:"waiters"`
	// ChangesDigest is the result of digestChanges for all files. It is set only if some are omitted.
	ChangesDigest string `json:"changes_digest"`

	// signatures has the files of all uncommitted changes, also of the omitted ones. They were read after the status.
	signatures signaturesByPath
}

// fileReport has its next command as a remedy.
type fileReport struct {
	filestate.FileReport
	NextCommand string     `json:"next_command,omitempty"`
	Remedy      api.Remedy `json:"remedy,omitzero"`
	// Key and GroupKey differ for a sidecar. They are for comparisons only.
	Key      filekey.Key `json:"key"`
	GroupKey filekey.Key `json:"group_key"`

	// signature and isUnstable are set only for an uncommitted change. See stability.go.
	signature  fileSignature
	isUnstable bool
	// saveNumber is the SaveCount that added a report to Saves.
	saveNumber int
}

// newFileReport takes a report that was decoded or computed, with its next command.
func newFileReport(report filestate.FileReport, nextCommand advice.Script) fileReport {
	key := filekey.FromPath(api.DecodePath(report.Path))
	return fileReport{FileReport: report, Remedy: advice.NewRemedy("", nextCommand), Key: key, GroupKey: filekey.GetGroupKey(key)}
}

// limitFiles keeps maxStatusFiles files: first the changes that cannot be pushed, then other changes, then locks.
func (r *statusResult) limitFiles() {
	getRank := func(file fileReport) int {
		return slices.Index([]bool{!file.IsSafeToPush, file.Change != changeset.ChangeNone, true}, true)
	}
	slices.SortStableFunc(r.Files, func(left, right fileReport) int { return cmp.Compare(getRank(left), getRank(right)) })
	r.OmittedCount = max(0, len(r.Files)-maxStatusFiles)
	r.Files, r.Taken = slices.Clone(r.Files[:len(r.Files)-r.OmittedCount]), r.Taken[:min(len(r.Taken), maxStatusFiles)]
	for index, file := range r.Files {
		r.Files[index] = newFileReport(file.FileReport, file.NextArguments)
		r.Files[index].signature, r.Files[index].isUnstable = file.signature, file.isUnstable
	}
}

func (s *pageState) listFiles() []fileReport {
	if s.Status == nil {
		return s.Saves
	}
	return slices.Concat(s.Saves, s.Status.Files)
}

// listRemedies returns those that the page may run.
func (s *pageState) listRemedies() (remedies []api.Remedy) {
	if s.Status != nil {
		remedies = s.Status.listRemedies()
	}
	for _, file := range s.listFiles() {
		remedies = append(remedies, file.Remedy)
	}
	for _, job := range s.Jobs {
		remedies = append(remedies, job.Result.listRemedies()...)
	}
	return remedies
}

// addJob forgets the oldest finished jobs while there would be more than maxFinishedJobs jobs.
func (s *pageState) addJob(added *job) {
	excessCount := len(s.Jobs) + 1 - maxFinishedJobs
	s.Jobs = append(slices.DeleteFunc(s.Jobs, func(job *job) bool {
		if !job.IsRunning {
			excessCount--
		}
		return !job.IsRunning && excessCount >= 0
	}), added)
}

// keepNotices shows notices until the user dismisses them, because a command reports an event such as a forced release only once.
func (s *pageState) keepNotices(notices []notice.Notice) {
	notices = slices.DeleteFunc(slices.Clone(notices), func(added notice.Notice) bool {
		return slices.ContainsFunc(s.Jobs, func(job *job) bool {
			return slices.ContainsFunc(job.Result.Notices, func(kept notice.Notice) bool { return kept.Message == added.Message })
		})
	})
	if len(notices) > 0 {
		s.addJob(&job{ID: rand.Text(), Result: jobResult{messages: messages{Notices: notices}}})
	}
}
