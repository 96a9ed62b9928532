package webui

import (
	"cmp"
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
	return v.render("release", "Release this lock?", lock)
}

func (s *site) releaseLock(v *visit) error {
	request := api.ReleaseRequest{LockIDs: []string{v.getField("id")}, Force: true, Reason: strings.TrimSpace(v.getField("reason"))}
	reply, err := s.Repo.Release(v.ctx, v.identity, request)
	if err != nil {
		return err
	}
	if len(reply.Released) == 0 {
		return errLockGone
	}
	v.redirectTo("locks", "done", "released")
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
	if _, err := s.Repo.Retract(v.ctx, v.identity, request); err != nil {
		return err
	}
	v.redirectTo("chain", "scope", request.Scope, "path", request.Path, "done", "retracted")
	return nil
}
