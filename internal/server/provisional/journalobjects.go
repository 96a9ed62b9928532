package provisional

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/overlay"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/git/pack"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/server/gitsync"
	"causal.example/causal/internal/server/push"
	"causal.example/causal/internal/sets"
	"causal.example/causal/internal/storage/blobstore"
	"causal.example/causal/internal/storage/gitstore"
	"causal.example/causal/internal/storage/pushjournal"
)

// packAttachmentName names the thin pack of a journal entry. The entry's LFS
// objects are attached under their ids.
const packAttachmentName = "objects.pack"

// provisionalPush is a checked push that is ready for the journal.
type provisionalPush struct {
	pushjournal.Entry
	// bases are commits that the cluster or an earlier entry has.
	bases []oid.ID
	// smallPack is the thin pack, or nil if it is too large to build in memory.
	smallPack []byte
	// generation is that of the journal when the push was ordered.
	generation uint64
	// plan is the result of its check, which relied on plans.
	plan  *chain.Plan
	plans *provisionalPlans
}

// buildJournalPack returns a thin pack of what tips add to the accepted commits and to
// earlierTips, or nil if it is large. Unlike "git pack-objects" it needs no flush of the store.
func buildJournalPack(objects *evaluation.History, rules chain.Rules, tips, earlierTips []oid.ID) ([]byte, error) {
	commits, err := objects.Git.ListCommits(objects.Context, tips, func(commit oid.ID) (bool, error) {
		if slices.Contains(earlierTips, commit) {
			return true, nil
		}
		return overlay.IsAccepted(rules, commit)
	})
	if err != nil || len(commits) == 0 {
		return new(pack.Builder).Finish(), err
	}
	smallPack, err := objects.Git.BuildThinPack(objects.Context, commits, push.SmallPackSize)
	if errors.Is(err, gitstore.ErrPackTooLarge) {
		return nil, nil
	}
	return smallPack, err
}

// storeProvisionalPush puts the objects in the stores, which serve this office, and in the
// journal, which needs nothing else of this disk for a replay. Only the journal is synced.
func (s *Service) storeProvisionalPush(
	ctx context.Context, attempt *push.Attempt, input provisionalPush,
) (waitUntilDurable func() error, err error) {
	repository, err := s.Objects.Git.GetRepository(input.Repository)
	if err != nil {
		return nil, err
	}
	if err := attempt.StoreObjects(); err != nil {
		return nil, err
	}
	attachments := []pushjournal.Attachment{{Name: packAttachmentName, Write: func(file io.Writer) error {
		if input.smallPack == nil {
			return repository.WritePack(ctx, push.ListNewTips(attempt.Commands), input.bases, file)
		}
		_, err := file.Write(input.smallPack)
		return err
	}}}
	for _, object := range input.LFSObjects {
		attachments = append(attachments, pushjournal.Attachment{Name: object.ID.String(), Write: func(file io.Writer) error {
			content, _, err := s.Objects.LFS.OpenLFS(ctx, input.Repository, object.ID)
			if err != nil {
				return err
			}
			defer content.Close()
			_, err = blobstore.CopyBuffered(file, content)
			return err
		}})
	}
	return s.Journal.Enqueue(input.Entry, input.generation, attachments...)
}

// RestoreJournaledCommits lets a replica that restarted while cut off serve its provisional
// pushes, whose objects the Git store may have had in memory only. With a majority, the replay does this.
func (s *Service) RestoreJournaledCommits(ctx context.Context, repository string) {
	if s.Evaluator.CanCommit() {
		return
	}
	for _, entry := range s.Journal.List() {
		if entry.Repository == repository && !s.hasCommits(entry) {
			// The entry stays unserved after a failure, and its replay reports the cause.
			_ = s.restorePack(ctx, entry)
		}
	}
}

// restoreObjects copies from the journal what the stores have lost of entry.
func (s *Service) restoreObjects(ctx context.Context, entry *pushjournal.Entry) error {
	if !s.hasCommits(entry) {
		if err := s.restorePack(ctx, entry); err != nil {
			return err
		}
	}
	absent, err := s.Objects.LFS.ConfirmLocalLFS(ctx, entry.Repository, entry.LFSObjects)
	if err != nil {
		return err
	}
	_, err = s.uploadAttachments(ctx, entry, absent)
	return err
}

// uploadAttachments stores the journal's copies of objects, and returns those that are absent there, corrupt or purged.
// Without such an object the replay is refused, and the commits are still kept.
func (s *Service) uploadAttachments(
	ctx context.Context, entry *pushjournal.Entry, objects []blobstore.Object,
) (lostObjects []blobstore.Object, _ error) {
	for _, object := range objects {
		content, err := s.Journal.OpenAttachment(entry, object.ID.String())
		if err == nil {
			err = errors.Join(s.Objects.LFS.UploadLFS(ctx, entry.Repository, "", object, content), content.Close())
		}
		if errors.Is(err, fs.ErrNotExist) || errors.Is(err, blobstore.ErrInvalidContent) || api.GetCode(err) == api.CodePurged {
			lostObjects = append(lostObjects, object)
		} else if err != nil {
			return nil, err
		}
	}
	return lostObjects, nil
}

// missingCopiesError has LFS objects of which the journal may have the only intact copy.
type missingCopiesError struct{ objects []blobstore.Object }

func (e *missingCopiesError) Error() string {
	return "no store has an intact copy of LFS object " + e.objects[0].ID.String()
}

// requireCopies returns a *missingCopiesError with the objects of entry that are in missingObjects and not in lostObjects.
func requireCopies(entry *pushjournal.Entry, missingObjects, lostObjects []blobstore.Object) error {
	isMissing, isLost := sets.FromSlice(missingObjects), sets.FromSlice(lostObjects)
	objects := slices.DeleteFunc(slices.Clone(entry.LFSObjects), func(object blobstore.Object) bool {
		return !isMissing[object] || isLost[object]
	})
	if len(objects) == 0 {
		return nil
	}
	return &missingCopiesError{objects}
}

func (s *Service) restorePack(ctx context.Context, entry *pushjournal.Entry) error {
	file, err := s.Journal.OpenAttachment(entry, packAttachmentName)
	if err != nil {
		return api.Refusef(api.CodeMissingObject, "The journal's pack is unreadable: %v.", err)
	}
	defer file.Close()
	incoming, _, err := s.Pushes.ReceivePack(ctx, entry.Repository, push.Input{Pack: file, IsJournaled: true})
	if err != nil {
		return err
	}
	defer incoming.Discard()
	return incoming.Commit()
}

// hasCommits reports whether the Git store has the new tips of entry.
func (s *Service) hasCommits(entry *pushjournal.Entry) bool {
	repository, err := s.Objects.Git.GetRepository(entry.Repository)
	return err == nil &&
		!slices.ContainsFunc(
			entry.Updates,
			func(update pushjournal.Update) bool { return !repository.HasObject(update.NewTip) },
		)
}

// ListServableEntries returns a repository's durable entries whose commits the Git store has.
func (s *Service) ListServableEntries(repository string) []*pushjournal.Entry {
	return s.selectServable(s.Journal.List(), repository)
}

// ListOrderedEntries is ListServableEntries with the entries that still wait for
// their sync. The next provisional push builds on these, and no fetch sees them.
func (s *Service) ListOrderedEntries(repository string) []*pushjournal.Entry {
	return s.selectServable(s.Journal.ListWithQueued(), repository)
}

func (s *Service) selectServable(entries []*pushjournal.Entry, repository string) []*pushjournal.Entry {
	return slices.DeleteFunc(entries, func(entry *pushjournal.Entry) bool {
		return entry.Repository != repository || !s.hasCommits(entry)
	})
}

// listProvisionalRoots tells garbage collection what this office is being served.
// It must not take journalMutex, whose holder may be waiting for the collection.
// A push that it misses for that reason is restored from the journal.
func (s *Service) listProvisionalRoots(repository string) (gitsync.Roots, error) {
	roots := gitsync.Roots{Tips: CollectTips(s.ListServableEntries(repository))}
	for _, entry := range s.ListOrderedEntries(repository) {
		for _, update := range entry.Updates {
			roots.Git = append(roots.Git, update.NewTip)
		}
		for _, object := range entry.LFSObjects {
			roots.LFS = append(roots.LFS, object.ID)
		}
	}
	return roots, nil
}
