package localstate

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/cli/user/atomicfile"
)

// Ledger is the user's side of the lock state.
type Ledger struct {
	Version int `json:"version"`
	// Held maps an id to a lock that the user held at the last contact.
	Held map[string]api.Lock `json:"held"`
	// LastGrantAt is when Held last gained a lock, by the clock of Checkpoint.UpdatedAt. It is zero if unknown.
	LastGrantAt time.Time `json:"last_grant_at,omitzero"`
	// Releasing maps an id to a lock whose release the server has not confirmed.
	Releasing map[string]QueuedRelease `json:"releasing"`
	// Retracting maps a file to the head that a retract with an unknown outcome
	// was to void. The key is the scope, a colon and the file's key.
	Retracting map[string]string `json:"retracting"`
	// Scopes maps a branch to its scope.
	Scopes map[string]string `json:"scopes"`
	// SeenVersion is the server's version after this clone's last release. See api.LockRequest.
	SeenVersion uint64 `json:"seen_version,omitempty"`
	// SeenEpoch is at most the epoch of SeenVersion. Empty means api.FirstEpoch.
	SeenEpoch string `json:"seen_epoch,omitempty"`
	// WasOffline reports that the last command did not reach a majority, or could not yet report the edits that now conflict.
	WasOffline bool `json:"was_offline"`
	// ConfirmedMerge is the last merge commit in which the user chose to discard an edit.
	ConfirmedMerge string `json:"confirmed_merge,omitempty"`
	// MergedTips are the sources of the last runs of "git causal merge", oldest first.
	MergedTips []MergedTip `json:"merged_tips,omitempty"`
	// ReportedReplacements identifies the elements of the last api.LockList.Replacements, of which the user has been told.
	ReportedReplacements []string `json:"reported_replacements,omitempty"`
	// AdoptedLFSLocks has the ids in the cache of git-lfs as of the last contact. Held says which of them are live.
	AdoptedLFSLocks map[string]bool `json:"adopted_lfs_locks,omitempty"`
}

// MergedTip is a commit that the user chose to merge or squash into the local branch Branch.
type MergedTip struct {
	Branch string `json:"branch"`
	Tip    string `json:"tip"`
}

// maxMergedTips bounds Ledger.MergedTips. A submit asks about the edits of an older merge.
const maxMergedTips = 64

// AddMergedTip makes merged the last of MergedTips.
func (l *Ledger) AddMergedTip(merged MergedTip) {
	tips := append(slices.DeleteFunc(l.MergedTips, func(other MergedTip) bool { return other == merged }), merged)
	l.MergedTips = tips[max(0, len(tips)-maxMergedTips):]
}

// QueuedRelease is a lock that the user has unlocked.
type QueuedRelease struct {
	api.Lock
	// QueuedBy is the id of the working copy that sends the release, after it has
	// looked for new edits. If it is empty, any working copy does.
	QueuedBy string `json:"queued_by,omitempty"`
	// IgnoresEdits reports that the user forced the release of an edited file.
	IgnoresEdits bool `json:"ignores_edits,omitempty"`
	// IgnoredContent, if set, is the blob id that the working file had then. A later edit is not ignored.
	IgnoredContent string `json:"ignored_content,omitempty"`
	// IsUnsent reports that no request for this release can be in flight.
	IsUnsent bool `json:"is_unsent,omitempty"`
}

func (s *Store) getLedgerPath() string { return filepath.Join(s.directory, "ledger.json") }

func (l Ledger) clone() Ledger {
	l.Held, l.Releasing, l.Scopes = maps.Clone(l.Held), maps.Clone(l.Releasing), maps.Clone(l.Scopes)
	l.Retracting = maps.Clone(l.Retracting)
	l.MergedTips, l.ReportedReplacements = slices.Clone(l.MergedTips), slices.Clone(l.ReportedReplacements)
	l.AdoptedLFSLocks = maps.Clone(l.AdoptedLFSLocks)
	return l
}

// IsEqual compares locks by id and path.
func (l Ledger) IsEqual(other Ledger) bool {
	isSameLock := func(left, right api.Lock) bool { return left.ID == right.ID && left.Path == right.Path }
	return l.WasOffline == other.WasOffline &&
		l.ConfirmedMerge == other.ConfirmedMerge && l.SeenVersion == other.SeenVersion && l.SeenEpoch == other.SeenEpoch &&
		maps.Equal(l.Scopes, other.Scopes) && maps.Equal(l.Retracting, other.Retracting) &&
		maps.Equal(l.AdoptedLFSLocks, other.AdoptedLFSLocks) && slices.Equal(l.MergedTips, other.MergedTips) &&
		slices.Equal(l.ReportedReplacements, other.ReportedReplacements) &&
		maps.EqualFunc(l.Held, other.Held, isSameLock) && maps.Equal(l.Releasing, other.Releasing)
}

// decodedLedger saves decoding a file again, which dominates with 100,000 locks.
type decodedLedger struct {
	encoded []byte
	ledger  Ledger
}

// ReadLedger returns the ledger, which is empty in a new clone.
func (s *Store) ReadLedger() (Ledger, error) {
	path := s.getLedgerPath()
	ledger := Ledger{
		Version: formatVersion, Held: map[string]api.Lock{}, Releasing: map[string]QueuedRelease{},
		Retracting: map[string]string{}, Scopes: map[string]string{},
	}
	encoded, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return ledger, nil
	}
	if err != nil {
		return ledger, err
	}
	if last := s.lastLedger.Load(); last != nil && bytes.Equal(encoded, last.encoded) {
		return last.ledger.clone(), nil
	}
	err = api.UnmarshalJSON(encoded, &ledger)
	if ledger.Version > formatVersion {
		return ledger, fmt.Errorf("%s: %w", path, errNewerFormat)
	}
	if err != nil || ledger.Held == nil || ledger.Releasing == nil || ledger.Retracting == nil || ledger.Scopes == nil {
		return ledger, fmt.Errorf("%s is corrupt; delete it, and repeat any unlock that was made offline", path)
	}
	s.lastLedger.Store(&decodedLedger{encoded, ledger.clone()})
	return ledger, nil
}

// UpdateLedger applies modify to the stored ledger atomically.
func (s *Store) UpdateLedger(modify func(*Ledger)) error {
	return s.withFileLock(s.getLedgerPath(), func() error {
		original, err := s.ReadLedger()
		if err != nil {
			return err
		}
		ledger := original.clone()
		if modify(&ledger); ledger.IsEqual(original) {
			return nil
		}
		for lockID := range ledger.Held {
			if _, wasHeld := original.Held[lockID]; !wasHeld {
				ledger.LastGrantAt = time.Now().UTC()
				break
			}
		}
		encoded, err := api.MarshalJSON(ledger)
		if err != nil {
			return err
		}
		s.lastLedger.Store(&decodedLedger{encoded, ledger})
		return atomicfile.WriteFile(s.getLedgerPath(), encoded, 0o666)
	})
}
