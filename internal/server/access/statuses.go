package access

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"
	"unicode"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/server/access/policy"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/storage/state"
)

const (
	// MaxStatusCount is the limit on the contexts of one author on one commit. No limit is shared, so no author can block another.
	MaxStatusCount = 200
	// MaxDescriptionLength is in bytes.
	MaxDescriptionLength = 500
)

// ListStatuses returns the statuses of revision, oldest first.
func (s *Service) ListStatuses(ctx context.Context, request evaluation.Request, revision string) (list api.CommitStatusList, isStale bool, err error) {
	commit, err := parseRevision(revision)
	if err != nil {
		return list, false, err
	}
	return evaluation.Query(ctx, s.Evaluator, request, func(current *evaluation.Session) (api.CommitStatusList, error) {
		return api.CommitStatusList{Statuses: loadStatuses(current, current.View, commit)}, nil
	})
}

// SetStatus replaces the caller's status of revision in body.Context. The server need not have the commit yet.
func (s *Service) SetStatus(ctx context.Context, request evaluation.Request, revision string, body api.CommitStatus) (api.CommitStatus, error) {
	commit, err := parseRevision(revision)
	if err != nil {
		return api.CommitStatus{}, err
	}
	status, err := normalizeStatus(body)
	if err != nil {
		return api.CommitStatus{}, err
	}
	input := []any{commit, body}
	return evaluation.UpdateOnce(ctx, s.Evaluator, request, state.RoleWrite, input, func(current *evaluation.Session) (api.CommitStatus, error) {
		status.Author, status.Time = request.Caller.Name, time.Now().UTC().Truncate(time.Second)
		indexKey, key := current.Keys.StatusIndex(commit), current.Keys.Statuses(commit, status.Author)
		index, _ := indexKey.Get(current.Txn)
		statuses, hasStatuses := key.Get(current.Txn)
		statuses = slices.DeleteFunc(slices.Clone(statuses), func(earlier state.Status) bool { return earlier.Status.Context == status.Context })
		if len(statuses) >= MaxStatusCount {
			return api.CommitStatus{}, api.Refusef(api.CodeTooLarge,
				"%s has reached the limit of %d contexts on revision %s.", status.Author, MaxStatusCount, commit)
		}
		if index.LastOrdinal++; !hasStatuses {
			index.Authors = append(slices.Clip(index.Authors), status.Author)
		}
		indexKey.Put(current.Txn, index)
		key.Put(current.Txn, append(statuses, state.Status{Status: status, Ordinal: index.LastOrdinal}))
		return status, nil
	})
}

func parseRevision(revision string) (oid.ID, error) {
	commit, err := oid.Parse(revision)
	if err != nil {
		return commit, api.Refusef(api.CodeInvalid, "The revision must be a full commit id: %v.", err)
	}
	return commit, nil
}

func normalizeStatus(status api.CommitStatus) (_ api.CommitStatus, err error) {
	status.State = api.StatusState(strings.ToLower(string(status.State)))
	if !slices.Contains([]api.StatusState{api.StatusPending, api.StatusSuccess, api.StatusFailure}, status.State) {
		return status, api.Refusef(api.CodeInvalid, "State %.100q is not one of pending, success and failure.", status.State)
	}
	if len(status.Description) > MaxDescriptionLength || strings.ContainsFunc(status.Description, unicode.IsControl) {
		return status, api.Refusef(api.CodeInvalid, "A status's description has at most %d bytes and no control characters.", MaxDescriptionLength)
	}
	status.Context, err = policy.NormalizeContext(status.Context)
	return status, err
}

// loadStatuses returns the statuses of commit, oldest first. It reads only their index through reader.
func loadStatuses(current *evaluation.Session, reader state.Reader, commit oid.ID) []api.CommitStatus {
	var stored []state.Status
	index, _ := current.Keys.StatusIndex(commit).Get(reader)
	for _, author := range index.Authors {
		ofAuthor, _ := current.Keys.Statuses(commit, author).Get(current.Reader)
		stored = append(stored, ofAuthor...)
	}
	slices.SortFunc(stored, func(left, right state.Status) int { return cmp.Compare(left.Ordinal, right.Ordinal) })
	statuses := make([]api.CommitStatus, len(stored))
	for index := range stored {
		statuses[index] = stored[index].Status
	}
	return statuses
}

// readStatuses returns the statuses of commit whose authors can still write. It adds the statuses and the
// authors' accounts to the read set, so no push commits after a failure or after an approver's revocation.
func readStatuses(current *evaluation.Session, commit oid.ID) (statuses []policy.Status) {
	reader := current.Reader
	if current.Txn != nil {
		reader = current.Txn
	}
	for _, status := range loadStatuses(current, reader, commit) {
		if author, _ := state.UserKey(status.Author).Get(reader); author.GetRole(current.Request.Repository) >= state.RoleWrite {
			statuses = append(statuses, policy.Status{Context: status.Context, State: status.State, Author: convertUser(author)})
		}
	}
	return statuses
}
