package webui

import (
	"net/url"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/server/locks"
	"causal.example/causal/internal/sets"
	"causal.example/causal/internal/storage/state"
)

// maxReleaseCount is the number of locks that one confirmation lists. Their ids must fit in maxFormSize.
const maxReleaseCount = 1000

var errLockGone = api.Refusef(api.CodeNotFound, "That lock has already been released.")

// releasePage confirms the release of the locks with parameter id or, with parameter all, of those that match parameter filter.
type releasePage struct {
	// Locks are those that the user may release. OmittedCount counts the ones past maxReleaseCount.
	Locks                        []*api.Lock
	OmittedCount, ForbiddenCount int
	// NeedsReason reports a lock of another user.
	NeedsReason               bool
	Filter, LocksLink, Reason string
}

func (s *site) confirmRelease(v *visit) error {
	filter, isSelected, err := v.parseLockSelection()
	if err != nil {
		return err
	}
	var content releasePage
	v.page.IsStale, err = s.Repo.Locks.ListLocks(v.ctx, v.identity, filter, func(listing locks.LockListing) error {
		content = releasePage{}
		for file := range listing.Files {
			if isSelected(file) {
				content.addLock(v.page, file)
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	if len(content.Locks)+content.ForbiddenCount == 0 && len(v.request.Form["id"]) > 0 {
		return errLockGone
	}
	content.Filter, content.LocksLink, content.Reason = v.getField("filter"), formatLink("locks", v.listFilterPairs()...), v.getField("reason")
	return v.render("release", "Release "+formatLockCount(len(content.Locks))+"?", content)
}

// parseLockSelection returns the locks that a request for releasePage names: those of filter that satisfy isSelected.
func (v *visit) parseLockSelection() (filter api.LockFilter, isSelected func(*state.VersionedFile) bool, err error) {
	if v.getField("all") != "" {
		query, _ := url.ParseQuery(v.getField("filter")) // The valid parameters suffice.
		search := parseSearch(query)
		matcher, err := search.newMatcher(time.Now())
		return api.LockFilter{Scope: search.Scope, Owner: search.User}, matcher.matchLock, err
	}
	isNamed := sets.FromSlice(v.request.Form["id"])
	if len(isNamed) <= 1 {
		filter.ID = v.getField("id")
	}
	return filter, func(file *state.VersionedFile) bool { return isNamed[file.Lock.ID] }, nil
}

func (p *releasePage) addLock(viewer page, file *state.VersionedFile) {
	switch {
	case !viewer.hasRoleToUndo(file.Lock.Holder):
		p.ForbiddenCount++
	case len(p.Locks) == maxReleaseCount:
		p.OmittedCount++
	default:
		p.Locks = append(p.Locks, file.RenderLock(file.Scope))
		p.NeedsReason = p.NeedsReason || file.Lock.Holder != viewer.User
	}
}

// listFilterPairs returns the query of the lock page from which a release began.
func (v *visit) listFilterPairs() (queryPairs []string) {
	filter, _ := url.ParseQuery(v.getField("filter")) // The valid parameters suffice.
	for _, name := range []string{"q", "user", "branch", "scope", "age", "order", "page"} {
		queryPairs = append(queryPairs, name, filter.Get(name))
	}
	return queryPairs
}

func (s *site) releaseLocks(v *visit) error {
	lockIDs := v.request.Form["id"]
	if len(lockIDs) == 0 || len(lockIDs) > maxReleaseCount {
		return api.Refusef(api.CodeInvalid, "The form names %d locks; expected 1 to %d.", len(lockIDs), maxReleaseCount)
	}
	reply, err := s.Repo.Locks.Release(v.ctx, v.getConfirmedRequest(), api.ReleaseRequest{LockIDs: lockIDs, Force: true, Reason: v.getTrimmedField("reason")})
	if err != nil {
		return err
	}
	switch {
	case len(reply.Released) == 0:
		return errLockGone
	case len(reply.Gone) > 0:
		v.setNotice("released-rest")
	case len(reply.Released) > 1:
		v.setNotice("released-many")
	default:
		v.setNotice("released")
	}
	v.redirectTo("locks", v.listFilterPairs()...)
	return nil
}
