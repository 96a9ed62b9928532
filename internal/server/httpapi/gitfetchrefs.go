package httpapi

import (
	"errors"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/gitproto"
	"causal.example/causal/internal/server/refname"
	"causal.example/causal/internal/storage/gitstore"
)

// serveRefFetch answers a fetch by "want-ref", which "git causal" sends beside its first lock request, before it knows a tip.
// The server does not advertise that argument: it answers only a small fetch, from the tips whose objects it has, and without provisional pushes.
func (h *Handler) serveRefFetch(call *exchange, fetch *gitproto.FetchRequest) error {
	if !call.isGitVersion2() || len(fetch.Wants) > 0 || fetch.HasOtherArguments || fetch.HasDepthOne || !fetch.AcceptsThinPack || !fetch.AcceptsOffsetDeltas {
		return api.Refusef(api.CodeInvalid, "want-ref needs protocol version 2, thin-pack and ofs-delta, and allows only have lines and a blob filter.")
	}
	// The read barrier precedes the listing, so the tips are as new as those of a request that began at the same time.
	if err := h.config.Accounts.AuthorizeCurrent(call.ctx, call.caller, call.repository); err != nil {
		return err
	}
	refs, err := h.config.Objects.Git.ListLocalRefs(call.ctx, call.repository)
	if err != nil {
		return err
	}
	for _, name := range fetch.WantedRefNames {
		if ref, isFound := refs.Get(name); isFound && !refname.IsPrivate(name) {
			fetch.Wants, fetch.ResolvedRefs = append(fetch.Wants, ref.ID), append(fetch.ResolvedRefs, ref)
		}
	}
	if len(fetch.Wants) == 0 {
		return api.Refusef(api.CodeNotFound, "Repository %s has none of the wanted refs.", call.repository)
	}
	repository, err := h.config.Objects.Git.GetRepository(call.repository)
	if err != nil {
		return err
	}
	selection, err := h.selectObjects(call, fetch)
	if selection.IsSpeculative = true; err == nil {
		err = serveSmallFetch(call, repository, fetch, selection, flushingWriter{call})
	}
	if errors.Is(err, gitstore.ErrPackTooLarge) {
		return api.Refusef(api.CodeTooLarge, "The pack for want-ref is too large. Fetch the tips by id.")
	}
	return err
}
