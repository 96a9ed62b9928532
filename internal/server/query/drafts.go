package query

import (
	"cmp"
	"errors"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/plans"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/server/linkreport"
	"causal.example/causal/internal/server/scopes"
)

// draftSet is the unpushed work that a request describes.
type draftSet struct {
	plans.Unpushed
	// blobs has what the client reports about the contents in the drafts.
	blobs map[oid.ID]draftBlob
}

type draftBlob struct {
	isOpaque               bool
	redirectorTarget, guid string
}

func parseDrafts(request evaluation.Request, scope, oldTip string, bodies []api.Draft) (draftSet, error) {
	drafts := draftSet{blobs: map[oid.ID]draftBlob{}}
	drafts.Scope, drafts.Branch, drafts.User = cmp.Or(scope, chain.DefaultScope), "HEAD", request.Caller.Name
	changeCount := 0
	for _, body := range bodies {
		changeCount += len(body.Changes)
	}
	if len(bodies) > api.MaxDraftCount || changeCount > api.MaxDraftChangeCount {
		return drafts, api.Refusef(api.CodeTooLarge,
			"The %d unpushed commits have %d changes; the limits are %d and %d. Push some of them first.",
			len(bodies), changeCount, api.MaxDraftCount, api.MaxDraftChangeCount)
	}
	tips, err := parseIDs(oldTip)
	if err != nil {
		return drafts, err
	}
	drafts.OldTip = tips[0]
	for _, body := range bodies {
		if err := drafts.addDraft(body); err != nil {
			return drafts, err
		}
	}
	return drafts, nil
}

func (d *draftSet) addDraft(body api.Draft) error {
	ids, err := parseIDs(append([]string{body.ID}, body.Parents...)...)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(ids, oid.ID.IsZero) {
		return api.Refusef(api.CodeInvalid, "Draft %q has an empty id or parent.", body.ID)
	}
	if body.BaseParent < 0 || body.BaseParent >= max(1, len(body.Parents)) {
		return api.Refusef(api.CodeInvalid, "Draft %q has no parent with the index %d.", body.ID, body.BaseParent)
	}
	draft := plans.Draft{ID: ids[0], BaseParent: body.BaseParent}
	draft.Commit = evaluation.ParseCommit(ids[1:], body.Message)
	for _, change := range body.Changes {
		path, err := parseDraftPath(change.Path)
		if err != nil {
			return err
		}
		blobs, err := parseIDs(change.Content)
		if err != nil {
			return err
		}
		draft.Changes = append(draft.Changes, chain.Entry{Path: path, Blob: blobs[0], IsSymlink: change.IsSymlink})
		known := d.blobs[blobs[0]]
		d.blobs[blobs[0]] = draftBlob{
			isOpaque: known.isOpaque || change.IsOpaque, guid: cmp.Or(known.guid, change.GUID),
			redirectorTarget: cmp.Or(known.redirectorTarget, change.RedirectorTarget),
		}
	}
	d.Drafts = append(d.Drafts, draft)
	return nil
}

// parseDraftPath accepts every path that a commit can have, since the check of the draft judges its name.
func parseDraftPath(encoded string) (string, error) {
	if encoded == "" {
		return "", api.Refusef(api.CodeInvalid, "A change of a draft has an empty path.")
	}
	return api.DecodePath(encoded), nil
}

// openDraftRules refuses a request that names a commit which is neither an earlier draft nor on the server.
func openDraftRules(current *evaluation.Session, drafts draftSet, commits ...oid.ID) (chain.Rules, error) {
	if _, err := scopes.FindScope(current, drafts.Scope); err != nil {
		return chain.Rules{}, err
	}
	rules, objects, err := current.OpenRules(nil)
	if err != nil {
		return rules, err
	}
	rules.History = draftHistory{objects, drafts.blobs}
	isResolved := map[oid.ID]bool{oid.Zero: true}
	resolve := func(commits ...oid.ID) error {
		for _, commit := range commits {
			if isResolved[commit] {
				continue
			}
			if _, err := objects.ResolveBase(commit.String()); err != nil {
				return err
			}
			isResolved[commit] = true
		}
		return nil
	}
	for _, draft := range drafts.Drafts {
		if err := resolve(draft.Parents...); err != nil {
			return rules, err
		}
		if isResolved[draft.ID] {
			return rules, api.Refusef(api.CodeInvalid,
				"Draft %s is repeated, or follows a draft that has it as a parent.", draft.ID)
		}
		isResolved[draft.ID] = true
	}
	return rules, resolve(append(slices.Clone(commits), drafts.OldTip)...)
}

func explainDraftError(current *evaluation.Session, err error) error {
	if errors.Is(err, plans.ErrDraftsTooComplex) {
		return api.Refusef(api.CodeTooLarge,
			"The unpushed commits have too many merges to check. Push some of them first.")
	}
	return linkreport.ExplainViolations(current, err)
}

// draftHistory answers for the blobs that only drafts have.
type draftHistory struct {
	*evaluation.History
	blobs map[oid.ID]draftBlob
}

func (h draftHistory) IsOpaque(blob oid.ID) (bool, error) {
	if !h.Git.HasObject(blob) {
		return h.blobs[blob].isOpaque, nil
	}
	return h.History.IsOpaque(blob)
}

func (h draftHistory) ReadSmallContent(blob oid.ID, maxSize int64) ([]byte, error) {
	if !h.Git.HasObject(blob) {
		return nil, nil
	}
	return h.History.ReadSmallContent(blob, maxSize)
}

func (h draftHistory) ReadRedirectorTarget(blob oid.ID) (string, error) {
	if !h.Git.HasObject(blob) {
		return h.blobs[blob].redirectorTarget, nil
	}
	return h.History.ReadRedirectorTarget(blob)
}

func (h draftHistory) ReadGUID(blob oid.ID) (string, error) {
	if !h.Git.HasObject(blob) {
		return h.blobs[blob].guid, nil
	}
	return h.History.ReadGUID(blob)
}

func (h draftHistory) HasPointerConflict(blob oid.ID) (bool, error) {
	if !h.Git.HasObject(blob) {
		return false, nil
	}
	return h.History.HasPointerConflict(blob)
}

func (h draftHistory) IsNew(id oid.ID) (bool, error) {
	err := h.EnsureTrunks()
	return !h.Git.HasObject(id), err
}
