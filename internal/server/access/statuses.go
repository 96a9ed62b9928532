package access

import (
	"context"
	"slices"
	"strings"
	"time"
	"unicode"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/server/access/policy"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/server/refname"
	"causal.example/causal/internal/storage/state"
)

const (
	// MaxStatusCount is the limit on the pairs of context and author of one commit.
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
		statuses, _ := current.Keys.Statuses(commit).Get(current.View)
		return api.CommitStatusList{Statuses: append([]api.CommitStatus{}, statuses...)}, nil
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
		key := current.Keys.Statuses(commit)
		statuses, _ := key.Get(current.Txn)
		statuses = slices.DeleteFunc(slices.Clone(statuses), func(earlier api.CommitStatus) bool {
			return earlier.Context == status.Context && earlier.Author == status.Author
		})
		if len(statuses) >= MaxStatusCount {
			return api.CommitStatus{}, api.Refusef(api.CodeTooLarge, "Revision %s has reached the limit of %d statuses.", commit, MaxStatusCount)
		}
		key.Put(current.Txn, append(statuses, status))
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

// readStatuses returns the statuses of commit whose authors can still write. It adds the statuses and the
// authors' accounts to the read set, so no push commits after a failure or after an approver's revocation.
func readStatuses(current *evaluation.Session, commit oid.ID) (statuses []policy.Status) {
	reader := current.Reader
	if current.Txn != nil {
		reader = current.Txn
	}
	stored, _ := current.Keys.Statuses(commit).Get(reader)
	for _, status := range stored {
		if author, _ := state.UserKey(status.Author).Get(reader); author.GetRole(current.Request.Repository) >= state.RoleWrite {
			statuses = append(statuses, policy.Status{Context: status.Context, State: status.State, Author: convertUser(author)})
		}
	}
	return statuses
}

// listPublishers returns the users who brought commit to a branch, or to a ref of policy.ListReviewRefs.
func listPublishers(current *evaluation.Session, commit oid.ID) (names []string) {
	if name, _ := current.Keys.CommitPusher(commit).Get(current.Reader); name != "" {
		names = append(names, name)
	}
	for _, refName := range policy.ListReviewRefs(commit) {
		if ref, _ := current.Keys.Ref(refName).Get(current.Reader); ref.Tip == commit && !refname.IsBranch(refName) {
			names = append(names, ref.Pusher)
		}
	}
	return names
}
