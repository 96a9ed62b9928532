package repo

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/server/objectsync"
	"causal.example/causal/internal/storage/blobstore"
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
}

// storeProvisionalPush puts the objects in the stores, which serve this office,
// and in the journal, which needs nothing else of this disk for a replay.
func (s *Service) storeProvisionalPush(ctx context.Context, attempt *pushAttempt, push provisionalPush) error {
	repository, err := s.objects.GetRepository(push.Repository)
	if err != nil {
		return err
	}
	if err := attempt.storeObjects(); err != nil {
		return err
	}
	if err := repository.Flush(); err != nil {
		return err
	}
	attachments := []pushjournal.Attachment{{Name: packAttachmentName, Write: func(file io.Writer) error {
		return repository.WritePack(ctx, listNewTips(attempt.commands), push.bases, file)
	}}}
	for _, object := range push.LFSObjects {
		attachments = append(attachments, pushjournal.Attachment{Name: object.ID.String(), Write: func(file io.Writer) error {
			content, _, err := s.objects.OpenLFS(ctx, push.Repository, object.ID)
			if err != nil {
				return err
			}
			defer content.Close()
			_, err = blobstore.CopyBuffered(file, content)
			return err
		}})
	}
	return s.journal.Append(push.Entry, attachments...)
}

// restoreObjects copies from the journal what the stores have lost of entry.
func (s *Service) restoreObjects(ctx context.Context, entry *pushjournal.Entry) error {
	if !s.hasCommits(entry) {
		if err := s.restorePack(ctx, entry); err != nil {
			return err
		}
	}
	absent, err := s.objects.ConfirmLocalLFS(ctx, entry.Repository, entry.LFSObjects)
	if err != nil {
		return err
	}
	for _, object := range absent {
		content, err := s.journal.OpenAttachment(entry, object.ID.String())
		if err == nil {
			err = errors.Join(s.objects.UploadLFS(ctx, entry.Repository, object, content), content.Close())
		}
		// Without the object the replay is refused, and the commits are still kept.
		if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, blobstore.ErrInvalidContent) {
			return err
		}
	}
	return nil
}

func (s *Service) restorePack(ctx context.Context, entry *pushjournal.Entry) error {
	pack, err := s.journal.OpenAttachment(entry, packAttachmentName)
	if err != nil {
		return api.Refusef(api.CodeMissingObject, "The journal's pack is unreadable: %v.", err)
	}
	defer pack.Close()
	incoming, _, err := s.receivePack(ctx, entry.Repository, Push{Pack: pack})
	if err != nil {
		return err
	}
	defer incoming.Discard()
	return incoming.Commit()
}

// hasCommits reports whether the Git store has the new tips of entry.
func (s *Service) hasCommits(entry *pushjournal.Entry) bool {
	repository, err := s.objects.GetRepository(entry.Repository)
	return err == nil && !slices.ContainsFunc(entry.Updates, func(update pushjournal.Update) bool { return !repository.HasObject(update.NewTip) })
}

// listServableEntries returns a repository's entries whose commits the Git store has.
func (s *Service) listServableEntries(repository string) []*pushjournal.Entry {
	return slices.DeleteFunc(s.journal.List(), func(entry *pushjournal.Entry) bool {
		return entry.Repository != repository || !s.hasCommits(entry)
	})
}

// listProvisionalRoots tells garbage collection what this office is being served.
// It must not take journalMutex, whose holder may be waiting for the collection.
// A push that it misses for that reason is restored from the journal.
func (s *Service) listProvisionalRoots(repository string) (objectsync.Roots, error) {
	var roots objectsync.Roots
	for _, entry := range s.listServableEntries(repository) {
		for _, update := range entry.Updates {
			roots.Git = append(roots.Git, update.NewTip)
		}
		for _, object := range entry.LFSObjects {
			roots.LFS = append(roots.LFS, object.ID)
		}
	}
	return roots, nil
}
