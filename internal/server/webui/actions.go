package webui

import (
	"cmp"
	"encoding/hex"
	"net/url"
	"slices"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/server/repo"
	"causal.example/causal/internal/storage/state"
)

// Each action has a confirmation page. Its form names the lock id or the head
// that the page showed, so a form that is posted late cannot undo newer work.

var errLockGone = api.Refusef(api.CodeNotFound, "That lock has already been released.")

func (s *site) confirmRelease(v *visit) (err error) {
	lockID := v.getField("id")
	if lockID == "" {
		return api.Refusef(api.CodeInvalid, "Parameter id must name a lock.")
	}
	var lock *api.Lock
	v.page.IsStale, err = s.Repo.ListLocks(v.ctx, v.identity, api.LockFilter{ID: lockID}, func(listing repo.LockListing) error {
		for file := range listing.Files {
			lock = file.RenderLock(file.Scope)
			return nil
		}
		return errLockGone
	})
	if err != nil {
		return err
	}
	return v.render("release", "Release this lock?", struct {
		*api.Lock
		Filter, LocksLink string
	}{lock, v.getField("filter"), formatLink("locks", v.listFilterPairs()...)})
}

// listFilterPairs returns the query of the lock page from which a release began.
func (v *visit) listFilterPairs() (queryPairs []string) {
	filter, _ := url.ParseQuery(v.getField("filter")) // The valid parameters suffice.
	for _, name := range []string{"q", "user", "branch", "scope", "age", "order", "page"} {
		queryPairs = append(queryPairs, name, filter.Get(name))
	}
	return queryPairs
}

// getConfirmedRequest gives a form that is posted twice its first outcome.
func (v *visit) getConfirmedRequest() repo.Request {
	const maxRequestIDLength = 64
	request, id := v.identity, v.getField("request")
	request.RequestID = hex.EncodeToString([]byte(id[:min(len(id), maxRequestIDLength/2)]))
	return request
}

func (s *site) releaseLock(v *visit) error {
	request := api.ReleaseRequest{LockIDs: []string{v.getField("id")}, Force: true, Reason: strings.TrimSpace(v.getField("reason"))}
	reply, err := s.Repo.Release(v.ctx, v.getConfirmedRequest(), request)
	if err != nil {
		return err
	}
	if len(reply.Released) == 0 {
		return errLockGone
	}
	v.redirectTo("locks", append(v.listFilterPairs(), "done", "released")...)
	return nil
}

func (s *site) confirmRetract(v *visit) error {
	overview, err := s.getChainOverview(v)
	if err != nil {
		return err
	}
	links := slices.DeleteFunc(overview.Links, func(link api.Link) bool { return link.Void })
	firstIndex := slices.IndexFunc(links, func(link api.Link) bool { return link.Revision == v.getField("revision") })
	if firstIndex < 0 {
		return api.Refusef(api.CodeNotFound, "Revision %.80q is not an edit of this file, or was already retracted.", v.getField("revision"))
	}
	return v.render("retract", "Retract these edits?", struct {
		Scope, Path, FirstRevision, HeadRevision string
		Links                                    []api.Link
	}{overview.Scope, overview.Path, links[firstIndex].Revision, links[len(links)-1].Revision, links[firstIndex:]})
}

func (s *site) retractLinks(v *visit) error {
	request := api.RetractRequest{
		Scope: v.getField("scope"), Path: v.getField("path"), Revision: v.getField("revision"),
		ExpectedHead: cmp.Or(v.getField("head"), v.getField("revision")), Reason: strings.TrimSpace(v.getField("reason")),
	}
	if request.Reason == "" && v.page.role >= state.RoleWrite {
		return explain.RefuseBlankReason()
	}
	if _, err := s.Repo.Retract(v.ctx, v.getConfirmedRequest(), request); err != nil {
		return err
	}
	v.redirectTo("chain", "scope", request.Scope, "path", request.Path, "done", "retracted")
	return nil
}
