package evaluation

import (
	"errors"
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

// History implements chain.History. State can be ahead of the local Git store,
// so it requires each commit before reading it.
type History struct {
	*Session
	Repository *gitstore.Repository
	// Git also sees the quarantine of a push.
	Git *gitstore.Reader
	// finder makes the lookups of neighbouring files cheap. It is not safe for concurrent use.
	finder gitstore.Finder
	// SkipsLFSContent keeps a check from waiting for an LFS store or a peer.
	SkipsLFSContent bool
	// changedFileCount is the length of all diffs so far, for which memory is reserved.
	changedFileCount int64
	// Prepared is nil unless a push was prepared.
	Prepared *PreparedContent
}

// EnsureObjects returns nil if the local store has each of ids that is not zero. SupplyNeeds handles its error.
func (h *History) EnsureObjects(ids ...oid.ID) error {
	for _, id := range ids {
		if !id.IsZero() && !h.Git.HasObject(id) {
			if err := h.requireGitObject(id); err != nil {
				return err
			}
		}
	}
	return nil
}

// ReadCommit implements chain.History.
func (h *History) ReadCommit(id oid.ID) (chain.Commit, error) {
	if err := h.EnsureObjects(id); err != nil {
		return chain.Commit{}, err
	}
	commit, err := h.Git.ReadCommit(id)
	if err != nil {
		return chain.Commit{}, err
	}
	return ParseCommit(commit.Parents, commit.Message), nil
}

// ParseCommit ignores an indented api.SyncTrailer, which a squash has quoted from another commit.
func ParseCommit(parents []oid.ID, message string) chain.Commit {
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

// IsAncestor implements chain.History.
func (h *History) IsAncestor(ancestor, descendant oid.ID) (bool, error) {
	if err := h.EnsureObjects(descendant); err != nil {
		return false, err
	}
	// The store has the whole history of descendant, so an absent commit is not in it.
	if !h.Git.HasObject(ancestor) {
		return false, nil
	}
	return h.Git.IsAncestor(ancestor, descendant)
}

// FindMergeBases implements chain.History.
func (h *History) FindMergeBases(left, right oid.ID) ([]oid.ID, error) {
	if err := h.EnsureObjects(left, right); err != nil {
		return nil, err
	}
	return h.Git.FindMergeBases(left, right)
}

// FindFiles implements chain.History.
func (h *History) FindFiles(commit oid.ID, key filekey.Key) (_ []chain.Entry, err error) {
	if !h.finder.HasCommit(commit) {
		if commit, err = h.findStoredCommit(commit, key); err != nil {
			return nil, err
		}
	}
	var buffer [1]gitstore.File
	return convertFiles(h.finder.AppendEntries(buffer[:0], h.Git, commit, key))
}

// FindDirectory implements chain.History.
func (h *History) FindDirectory(commit oid.ID, key filekey.Key) (string, error) {
	if err := h.EnsureObjects(commit); err != nil {
		return "", err
	}
	entries, err := h.finder.AppendEntries(nil, h.Git, commit, key)
	for _, entry := range entries {
		if entry.Mode == object.ModeTree {
			return entry.Path, err
		}
	}
	return "", err
}

// ListAttributeFiles implements chain.History.
func (h *History) ListAttributeFiles(commit oid.ID) ([]chain.Entry, error) {
	if err := h.EnsureObjects(commit); err != nil {
		return nil, err
	}
	return convertFiles(h.Git.ListAttributeFiles(h.Context, commit))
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

// Diff implements chain.History.
func (h *History) Diff(oldCommit, newCommit oid.ID, visit func(chain.Change) error) error {
	if err := h.EnsureObjects(oldCommit, newCommit); err != nil {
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

func (h *History) classifyBlob(blob oid.ID) (gitstore.BlobClass, error) {
	if err := h.EnsureObjects(blob); err != nil {
		return gitstore.BlobClass{}, err
	}
	return h.Git.ClassifyBlob(blob)
}

// IsOpaque implements chain.History.
func (h *History) IsOpaque(blob oid.ID) (bool, error) {
	class, err := h.classifyBlob(blob)
	return class.Kind != gitstore.BlobText, err
}

// HasPointerConflict implements chain.History.
func (h *History) HasPointerConflict(blob oid.ID) (bool, error) {
	class, err := h.classifyBlob(blob)
	if err != nil || class.Kind != gitstore.BlobLFSPointer {
		return class.Kind == gitstore.BlobLFSConflict, err
	}
	if h.Prepared != nil {
		if hasMarkers, isRead := h.Prepared.HasConflictMarkers[class.Pointer.OID]; isRead {
			return hasMarkers, nil
		}
	}
	text, err := h.readSmallLFSObject(class.Pointer, lfspointer.MaxConflictSize)
	return lfspointer.HasConflictMarkers(text), err
}

// ReadSmallContent implements chain.History.
func (h *History) ReadSmallContent(blob oid.ID, maxSize int64) ([]byte, error) {
	class, err := h.classifyBlob(blob)
	if err != nil {
		return nil, err
	}
	if class.Kind == gitstore.BlobLFSPointer {
		return h.readSmallLFSObject(class.Pointer, maxSize)
	}
	size, err := h.Git.GetSize(blob)
	if err != nil || size > maxSize {
		return nil, err
	}
	return h.Git.ReadBlob(blob)
}

// ReadRedirectorTarget reads an LFS object once per push, however often the push is evaluated.
func (h *History) ReadRedirectorTarget(blob oid.ID) (string, error) {
	class, err := h.classifyBlob(blob)
	if err != nil {
		return "", err
	}
	var targets map[string]string
	if h.Prepared != nil && class.Kind == gitstore.BlobLFSPointer {
		targets = h.Prepared.RedirectorTargets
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

// ReadGUID implements chain.History.
func (h *History) ReadGUID(blob oid.ID) (string, error) {
	content, err := h.ReadSmallContent(blob, chain.MaxSidecarSize)
	guid, _ := evidence.ParseGUID(content)
	return guid, err
}

// readSmallLFSObject returns nil for an object that is larger than MaxSize or missing.
// The check of LFS objects refuses a push of a missing one.
func (h *History) readSmallLFSObject(pointer lfspointer.Pointer, maxSize int64) ([]byte, error) {
	if h.SkipsLFSContent || pointer.Size > maxSize {
		return nil, nil
	}
	id, err := blobstore.ParseID(pointer.OID)
	if err != nil {
		return nil, err
	}
	return h.readLFSContent(LFSContent{id, maxSize})
}

// ReadBlob implements chain.History.
func (h *History) ReadBlob(blob oid.ID, _ int) ([]byte, error) {
	if err := h.EnsureObjects(blob); err != nil {
		return nil, err
	}
	return h.Git.ReadBlob(blob)
}

// IsNew answers only for blobs. The store may lack an accepted commit that is
// still in the outbox, whereas the blobs that matter, those in the history of a
// link 0, arrive with the trunk's tip.
func (h *History) IsNew(id oid.ID) (bool, error) {
	if h.Prepared != nil && h.Prepared.NewBlobs[id] {
		return true, nil
	}
	if h.Repository.HasObject(id) || !h.Git.HasObject(id) {
		return false, nil
	}
	if err := h.EnsureTrunks(); err != nil || h.Repository.HasObject(id) {
		return false, err
	}
	objectType, err := h.Git.GetType(id)
	return objectType == object.TypeBlob, err
}

// PreparedContent is what the preparation of a push has found out about its blobs.
type PreparedContent struct {
	// HasConflictMarkers has the small LFS objects that were read, by lfspointer.Pointer.OID.
	HasConflictMarkers map[string]bool
	// RedirectorTargets has those objects too, and any that an evaluation has read as evidence of a move.
	RedirectorTargets map[string]string
	// NewBlobs are those that the repository lacked until their replication.
	NewBlobs map[oid.ID]bool
}

// ResolveBase returns the commit that a client named, or oid.Zero for "".
func (h *History) ResolveBase(revision string) (oid.ID, error) {
	if revision == "" {
		return oid.Zero, nil
	}
	base, err := oid.Parse(revision)
	if err != nil {
		return oid.Zero, api.Refusef(api.CodeInvalid, "The base revision is invalid: %v.", err)
	}
	isReceived, err := h.LocalObjects.HasReceivedObject(h.Context, h.Request.Repository, base)
	if err != nil {
		return oid.Zero, err
	}
	if !isReceived && !h.IsCurrent() {
		// A push at another replica is probably on its way, and a barrier costs the peers less than a pull.
		return oid.Zero, ErrNeedsCurrentView
	}
	if !isReceived {
		err = h.EnsureObjects(base)
	}
	var objectType object.Type
	if err == nil {
		objectType, err = h.Git.GetType(base)
	}
	if errors.Is(err, gitstore.ErrMissingObject) || err == nil && objectType != object.TypeCommit {
		return oid.Zero, api.Refusef(api.CodeInvalid,
			"Base revision %s is not a commit on the server.\nSend the newest pushed ancestor of the working copy, or run:  git fetch --prune", base)
	}
	return base, err
}
