package repo

import (
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/evidence"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/lfspointer"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/storage/blobstore"
	"causal.example/causal/internal/storage/gitstore"
)

// carryTrailer is the lower-case key of the trailer that names a carried revision.
const carryTrailer = "causal-carry"

// history implements chain.History. State can be ahead of the local Git store,
// so it requires each commit before reading it.
type history struct {
	*session
	repository *gitstore.Repository
	// git also sees the quarantine of a push.
	git *gitstore.Reader
	// finder makes the lookups of neighbouring files cheap. It is not safe for concurrent use.
	finder gitstore.Finder
	// skipsLFSContent keeps a check from waiting for an LFS store or a peer.
	skipsLFSContent bool
	// changedFileCount is the length of all diffs so far, for which memory is reserved.
	changedFileCount int64
	// prepared is nil unless a push was prepared.
	prepared *preparedObjects
}

func (h *history) ensureObjects(ids ...oid.ID) error {
	for _, id := range ids {
		if !id.IsZero() && !h.git.HasObject(id) {
			if err := h.requireGitObject(id); err != nil {
				return err
			}
		}
	}
	return nil
}

func (h *history) ReadCommit(id oid.ID) (chain.Commit, error) {
	if err := h.ensureObjects(id); err != nil {
		return chain.Commit{}, err
	}
	commit, err := h.git.ReadCommit(id)
	if err != nil {
		return chain.Commit{}, err
	}
	return parseCommit(commit.Parents, commit.Message), nil
}

// parseCommit ignores an indented api.SyncTrailer, which a squash has quoted from another commit.
func parseCommit(parents []oid.ID, message string) chain.Commit {
	return chain.Commit{Parents: parents, CarriedRevisions: parseCarryTrailers(message), IsSync: strings.Contains(message, "\n"+api.SyncTrailer)}
}

// parseCarryTrailers accepts the trailer on any line, indented or not, because
// a squash moves the trailers of the squashed commits into the message's body.
func parseCarryTrailers(message string) []oid.ID {
	var revisions []oid.ID
	for line := range strings.Lines(message) {
		key, value, _ := strings.Cut(line, ":")
		if !strings.EqualFold(strings.TrimSpace(key), carryTrailer) {
			continue
		}
		if revision, err := oid.Parse(strings.TrimSpace(value)); err == nil {
			revisions = append(revisions, revision)
		}
	}
	return revisions
}

func (h *history) IsAncestor(ancestor, descendant oid.ID) (bool, error) {
	if err := h.ensureObjects(descendant); err != nil {
		return false, err
	}
	// The store has the whole history of descendant, so an absent commit is not in it.
	if !h.git.HasObject(ancestor) {
		return false, nil
	}
	return h.git.IsAncestor(ancestor, descendant)
}

func (h *history) FindMergeBases(left, right oid.ID) ([]oid.ID, error) {
	if err := h.ensureObjects(left, right); err != nil {
		return nil, err
	}
	return h.git.FindMergeBases(left, right)
}

func (h *history) FindFiles(commit oid.ID, key filekey.Key) (_ []chain.Entry, err error) {
	if !h.finder.HasCommit(commit) {
		if commit, err = h.findStoredCommit(commit, key); err != nil {
			return nil, err
		}
	}
	var buffer [1]gitstore.File
	return convertFiles(h.finder.AppendEntries(buffer[:0], h.git, commit, key))
}

func (h *history) FindDirectory(commit oid.ID, key filekey.Key) (string, error) {
	if err := h.ensureObjects(commit); err != nil {
		return "", err
	}
	entries, err := h.finder.AppendEntries(nil, h.git, commit, key)
	for _, entry := range entries {
		if entry.Mode == object.ModeTree {
			return entry.Path, err
		}
	}
	return "", err
}

func (h *history) ListAttributeFiles(commit oid.ID) ([]chain.Entry, error) {
	if err := h.ensureObjects(commit); err != nil {
		return nil, err
	}
	return convertFiles(h.git.ListAttributeFiles(h.ctx, commit))
}

func convertFiles(files []gitstore.File, err error) ([]chain.Entry, error) {
	var entries []chain.Entry
	for _, file := range files {
		if file.Mode.IsBlob() {
			isSymlink := file.Mode == object.ModeSymlink
			entries = append(entries, chain.Entry{Path: file.Path, Blob: file.ID, IsSymlink: isSymlink})
		}
	}
	return entries, err
}

func (h *history) Diff(oldCommit, newCommit oid.ID, visit func(chain.Change) error) error {
	if err := h.ensureObjects(oldCommit, newCommit); err != nil {
		return err
	}
	return h.diffWithinBudget(oldCommit, newCommit, func(change gitstore.Change) error {
		oldBlob, newBlob := getBlob(change.Old), getBlob(change.New)
		if oldBlob.IsZero() && newBlob.IsZero() {
			return nil
		}
		wasSymlink := change.Old.Mode == object.ModeSymlink
		return visit(chain.Change{Path: change.Path, OldBlob: oldBlob, NewBlob: newBlob, WasSymlink: wasSymlink})
	})
}

func getBlob(entry gitstore.Entry) oid.ID {
	if entry.Mode.IsBlob() {
		return entry.ID
	}
	return oid.Zero
}

func (h *history) classifyBlob(blob oid.ID) (gitstore.BlobClass, error) {
	if err := h.ensureObjects(blob); err != nil {
		return gitstore.BlobClass{}, err
	}
	return h.git.ClassifyBlob(blob)
}

func (h *history) IsOpaque(blob oid.ID) (bool, error) {
	class, err := h.classifyBlob(blob)
	return class.Kind != gitstore.BlobText, err
}

func (h *history) HasPointerConflict(blob oid.ID) (bool, error) {
	class, err := h.classifyBlob(blob)
	if err != nil || class.Kind != gitstore.BlobLFSPointer {
		return class.Kind == gitstore.BlobLFSConflict, err
	}
	if h.prepared != nil {
		if hasMarkers, isRead := h.prepared.hasConflictMarkers[class.Pointer.OID]; isRead {
			return hasMarkers, nil
		}
	}
	text, err := h.readSmallLFSObject(class.Pointer, lfspointer.MaxConflictSize)
	return lfspointer.HasConflictMarkers(text), err
}

func (h *history) ReadSmallContent(blob oid.ID, maxSize int64) ([]byte, error) {
	class, err := h.classifyBlob(blob)
	if err != nil {
		return nil, err
	}
	if class.Kind == gitstore.BlobLFSPointer {
		return h.readSmallLFSObject(class.Pointer, maxSize)
	}
	size, err := h.git.GetSize(blob)
	if err != nil || size > maxSize {
		return nil, err
	}
	return h.git.ReadBlob(blob)
}

// ReadRedirectorTarget reads an LFS object once per push, however often the push is evaluated.
func (h *history) ReadRedirectorTarget(blob oid.ID) (string, error) {
	class, err := h.classifyBlob(blob)
	if err != nil {
		return "", err
	}
	var targets map[string]string
	if h.prepared != nil && class.Kind == gitstore.BlobLFSPointer {
		targets = h.prepared.redirectorTargets
	}
	if targetPackage, isRead := targets[class.Pointer.OID]; isRead {
		return targetPackage, nil
	}
	content, err := h.ReadSmallContent(blob, evidence.MaxRedirectorSize)
	targetPackage, _ := evidence.ParseRedirector(content)
	if targets != nil && content != nil && err == nil {
		targets[class.Pointer.OID] = targetPackage
	}
	return targetPackage, err
}

func (h *history) ReadGUID(blob oid.ID) (string, error) {
	content, err := h.ReadSmallContent(blob, chain.MaxSidecarSize)
	guid, _ := evidence.ParseGUID(content)
	return guid, err
}

// readSmallLFSObject returns nil for an object that is larger than maxSize or missing.
// The check of LFS objects refuses a push of a missing one.
func (h *history) readSmallLFSObject(pointer lfspointer.Pointer, maxSize int64) ([]byte, error) {
	if h.skipsLFSContent || pointer.Size > maxSize {
		return nil, nil
	}
	id, err := blobstore.ParseID(pointer.OID)
	if err != nil {
		return nil, err
	}
	return h.readLFSContent(lfsContent{id, maxSize})
}

func (h *history) ReadBlob(blob oid.ID, _ int) ([]byte, error) {
	if err := h.ensureObjects(blob); err != nil {
		return nil, err
	}
	return h.git.ReadBlob(blob)
}

// IsNew answers only for blobs. The store may lack an accepted commit that is
// still in the outbox, whereas the blobs that matter, those in the history of a
// link 0, arrive with the trunk's tip.
func (h *history) IsNew(id oid.ID) (bool, error) {
	if h.prepared != nil && h.prepared.newBlobs[id] {
		return true, nil
	}
	if h.repository.HasObject(id) || !h.git.HasObject(id) {
		return false, nil
	}
	if err := h.ensureTrunks(); err != nil || h.repository.HasObject(id) {
		return false, err
	}
	objectType, err := h.git.GetType(id)
	return objectType == object.TypeBlob, err
}
