package webui

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/storage/state"
)

// Each action has a confirmation page. Its form names the lock id or the head
// that the page showed, so a form that is posted late cannot undo newer work.

// confirmAgainOnRefusal answers a refused action with its confirmation page, which keeps the typed reason.
func confirmAgainOnRefusal(act, confirm func(*visit) error) func(*visit) error {
	return func(v *visit) error {
		err := act(v)
		if err == nil || v.showRefusal(err) == nil && confirm(v) == nil {
			return nil
		}
		return err
	}
}

// getConfirmedRequest gives a form that is posted twice its first outcome.
func (v *visit) getConfirmedRequest() evaluation.Request {
	const maxRequestIDLength = 64
	request, id := v.identity, v.getField("request")
	request.RequestID = hex.EncodeToString([]byte(id[:min(len(id), maxRequestIDLength/2)]))
	return request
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
	request := api.RetractRequest{
		Scope: overview.Scope, Path: overview.Path, Revision: links[firstIndex].Revision, ExpectedHead: links[len(links)-1].Revision,
	}
	voided, digest, err := s.previewRetract(v, request)
	if err != nil {
		return err
	}
	var rows []*editRow
	for _, link := range slices.Backward(links[firstIndex:min(firstIndex+rowsPerPage, len(links))]) {
		rows = append(rows, &editRow{Link: link, Scope: overview.Scope})
	}
	if err := s.describeEdits(v, rows); err != nil {
		return err
	}
	request.Reason = v.getField("reason")
	return v.render("retract", "Retract these edits?", struct {
		api.RetractRequest
		Rows   []*editRow
		Voided []api.VoidedEdits
		Digest string
	}{request, rows, voided, digest})
}

// previewRetract returns all edits that request voids, with those of sidecars and of the other halves of moves, and a digest of them.
func (s *site) previewRetract(v *visit, request api.RetractRequest) (voided []api.VoidedEdits, digest string, err error) {
	request.DryRun = true
	preview, err := s.Repo.Retracts.Retract(v.ctx, v.identity, request)
	hash := sha256.New()
	for _, edits := range preview.Voided {
		fmt.Fprintf(hash, "%s %q\n", edits.Revision, edits.Paths)
	}
	return preview.Voided, hex.EncodeToString(hash.Sum(nil)), err
}

func (s *site) retractLinks(v *visit) error {
	request := api.RetractRequest{
		Scope: v.getField("scope"), Path: v.getField("path"), Revision: v.getField("revision"),
		ExpectedHead: cmp.Or(v.getField("head"), v.getField("revision")), Reason: v.getTrimmedField("reason"),
	}
	if request.Reason == "" && v.page.role >= state.RoleWrite {
		return explain.RefuseBlankReason()
	}
	// After an error of the preview, the retract gives its own refusal, or the first outcome of a repeated form.
	if _, digest, err := s.previewRetract(v, request); err == nil && digest != cmp.Or(v.getField("digest"), digest) {
		return api.Refusef(api.CodeConflict, "This retract would now void other edits than its page showed. Look at the chain again.")
	}
	if _, err := s.Repo.Retracts.Retract(v.ctx, v.getConfirmedRequest(), request); err != nil {
		return err
	}
	v.setNotice("retracted")
	v.redirectTo("chain", "scope", request.Scope, "path", request.Path)
	return nil
}
