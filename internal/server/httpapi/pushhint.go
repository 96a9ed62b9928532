package httpapi

import (
	"causal.example/causal/api"
	"causal.example/causal/internal/git/gitproto"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
)

// advertiseHintedPush lists only the hint's ref and bases, which are all that Git needs for that push. If
// this replica lacks a base, it lists all refs: Git would otherwise send the whole history.
func (h *Handler) advertiseHintedPush(call *exchange, header string) error {
	hint, err := api.ParsePushHint(header)
	if err != nil {
		return err
	}
	bases := make([]oid.ID, len(hint.Bases))
	for index, text := range hint.Bases {
		if bases[index], err = oid.Parse(text); err != nil {
			return api.Refusef(api.CodeInvalid, "Base %.80q in the header %s is not a commit id.", text, api.PushHintHeader)
		}
	}
	return h.writeRefListing(call, gitproto.ReceivePack, nil, func(listing gitproto.Listing) gitproto.RefReply {
		if !h.hasCommits(call, bases) {
			return gitproto.NewAdvertisement(gitproto.ReceivePack, listing)
		}
		var refs []gitproto.Ref
		if ref, exists := listing.Refs.Get(hint.Ref); exists {
			refs = append(refs, ref)
		}
		return gitproto.NewPushAdvertisement(refs, bases)
	})
}

// hasCommits reports whether commits is not empty and this replica has all of them.
func (h *Handler) hasCommits(call *exchange, commits []oid.ID) bool {
	repository, err := h.config.Objects.Git.GetRepository(call.repository)
	if err != nil {
		return false
	}
	for _, commit := range commits {
		if objectType, err := repository.GetType(commit); err != nil || objectType != object.TypeCommit {
			return false
		}
	}
	return len(commits) > 0
}
