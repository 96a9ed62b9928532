package artist

import (
	"context"
	"errors"
	"time"

	"github.com/dustin/go-humanize"

	"causal.example/causal/api"
	"causal.example/causal/client"
	"causal.example/causal/internal/cli/user/localstate"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/git/filekey"
)

// Freshness says how current an answer is.
type Freshness struct {
	// IsOffline reports that no replica with a majority answered, so the answer
	// comes from the clone's view.
	IsOffline bool `json:"is_offline"`
	// UpdatedAt is when the view was last current. It is zero if it never was.
	UpdatedAt  time.Time `json:"updated_at,omitzero"`
	AgeSeconds int64     `json:"age_seconds"`
}

func newFreshness(updatedAt time.Time, isOffline bool) Freshness {
	freshness := Freshness{IsOffline: isOffline, UpdatedAt: updatedAt}
	if !updatedAt.IsZero() {
		freshness.AgeSeconds = max(0, int64(time.Since(updatedAt).Seconds()))
	}
	return freshness
}

// Describe returns one sentence with the age of the view.
func (f Freshness) Describe() string {
	age := humanize.Time(f.UpdatedAt)
	if f.AgeSeconds == 0 {
		age = "0 seconds ago"
	}
	switch {
	case !f.IsOffline:
		return "The lock view was updated " + age + "."
	case f.UpdatedAt.IsZero():
		return "You are offline, and this clone has never downloaded the lock view."
	default:
		return "You are offline. The lock view was updated " + age + ", and may be out of date."
	}
}

// isOffline reports whether err calls for an answer from the view. A replica that is overloaded or degraded, or whose
// certificate has expired, was reached, and the user needs to see that cause.
func isOffline(err error) bool {
	return client.IsRetryable(err) && api.GetRetryDelay(err) == 0 && !api.IsDegraded(err) && !client.IsCertificateExpired(err) &&
		!errors.Is(err, context.Canceled)
}

// localView is the clone's knowledge of one scope: the view, corrected by the ledger.
type localView struct {
	localstate.View
	scope string
	// locks are the live locks by file.
	locks map[filekey.Key]api.Lock
}

// readLocalView reads the view of scope, or of the current branch if scope is empty.
func (s *Session) readLocalView(ctx context.Context, scope string) (localView, error) {
	ledger, err := s.store.ReadLedger()
	if err == nil && scope == "" {
		scope, err = s.guessScope(ctx, ledger)
	}
	if err != nil {
		return localView{}, err
	}
	view, err := s.store.ReadView(scope)
	result := localView{View: view, scope: scope, locks: map[filekey.Key]api.Lock{}}
	// Most commands update only the ledger, and a watcher updates only the view.
	isViewNewer := !ledger.LastGrantAt.IsZero() && view.UpdatedAt.After(ledger.LastGrantAt)
	for _, lock := range ledger.Held {
		if key := filekey.FromPath(lock.Path); lock.Scope == scope && !isLockSuperseded(lock, view.Records[key], isViewNewer) {
			result.locks[key] = lock
		}
	}
	for key, record := range view.Records {
		if _, isOwn := result.locks[key]; record.State == api.StateHeld && record.Owner != s.credentials.GetAccountName() && !isOwn {
			result.locks[key] = convertRecord(record)
		}
	}
	return result, err
}

// isLockSuperseded reports whether record shows that lock has ended. isViewNewer means that record was current after the grant.
func isLockSuperseded(lock api.Lock, record api.Record, isViewNewer bool) bool {
	if record.LockID == lock.ID {
		return record.State == api.StateReleased
	}
	return record.LockID != "" && (isViewNewer || record.LockedAt.After(lock.LockedAt))
}

func convertRecord(record api.Record) api.Lock {
	return api.Lock{
		ID: record.LockID, Path: record.Path, LockedAt: record.LockedAt,
		Owner: api.Owner{Name: record.Owner}, Scope: record.Scope, Branch: record.Branch,
	}
}

// checkFilesOffline is the offline form of the server's check. The view knows a file's
// head only if it changed while the clone followed the feed.
func (s *Session) checkFilesOffline(ctx context.Context, view localView, paths []string) ([]api.FileStatus, error) {
	unmergeable, err := snapshot.FindUnmergeableOnDisk(ctx, s.repo, paths)
	if err != nil {
		return nil, err
	}
	statuses := make([]api.FileStatus, len(paths))
	for index, path := range paths {
		baseFile, err := s.repo.LookUpFile(s.base, path)
		if err != nil {
			return nil, err
		}
		key := filekey.FromPath(path)
		record, hasRecord := view.Records[key]
		status := api.FileStatus{Path: path, IsMergeable: !unmergeable[path] && !hasRecord}
		if lock, isLocked := findCoveringLock(view.locks, path); isLocked {
			status.Lock, status.IsMergeable = &lock, false
		}
		// The user's own push or a later fetch can be newer than the record.
		if record.HeadRevision != "" && record.HeadContent != formatID(baseFile.ID) {
			isContained, err := s.containsRevision(ctx, s.base, record.HeadRevision)
			if err != nil {
				return nil, err
			}
			if !isContained {
				status.Head = &api.Link{Path: record.Path, Revision: record.HeadRevision, Content: record.HeadContent}
				status.IsBaseBehind = true
			}
		}
		statuses[index] = status
	}
	return statuses, nil
}
