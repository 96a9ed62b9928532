package httpapi

import (
	"cmp"
	"encoding/base64"
	"errors"
	"iter"
	"net/http"
	"slices"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/server/lockjson"
	"causal.example/causal/internal/server/locks"
	"causal.example/causal/internal/storage/state"
)

// lfsForceReason is the reason of a forced release through the Git LFS API, which has no field for one.
const lfsForceReason = "Forced with git lfs unlock --force, which cannot give a reason."

// lfsRef is the client's upstream ref. It may also be an unpushed name or "HEAD".
type lfsRef struct {
	Name string `json:"name"`
}

type lfsLockRequest struct {
	Path         string `json:"path"`
	Ref          lfsRef `json:"ref"`
	BaseRevision string `json:"base_revision"`
}

type lfsUnlockRequest struct {
	Force bool   `json:"force"`
	Ref   lfsRef `json:"ref"`
}

type lfsVerifyRequest struct {
	Ref    lfsRef `json:"ref"`
	Cursor string `json:"cursor"`
	Limit  uint64 `json:"limit"`
}

// lfsLockReply has no message, because git-lfs takes any message for a failure.
type lfsLockReply struct {
	Lock *api.Lock
}

// AppendJSON implements lockjson.Appender.
func (r lfsLockReply) AppendJSON(text []byte) ([]byte, error) {
	text, err := lockjson.Append(append(text, `{"lock":`...), r.Lock)
	return append(text, '}'), err
}

// selectBranch prefers the branch that a configured clone is on to the upstream that git-lfs names.
func (e *exchange) selectBranch(refName string) string {
	if refName == "" {
		return ""
	}
	return cmp.Or(e.sender.Branch, refName)
}

func (h *Handler) createLFSLock(call *exchange, request lfsLockRequest) error {
	if err := h.challenges.requireSender(call); err != nil {
		return err
	}
	granted, err := h.lockFiles(call, api.LockRequest{
		Branch: call.selectBranch(request.Ref.Name), BaseRevision: request.BaseRevision, Paths: []string{request.Path},
	})
	if refusal, ok := errors.AsType[*api.Refusal](err); ok && call.sender.ID == "" {
		explain.AddUpstreamAdvice(refusal)
	}
	if err != nil {
		return err
	}
	return call.writeJSON(http.StatusCreated, lfsLockReply{&granted.Locks[0]})
}

func (h *Handler) releaseLFSLock(call *exchange, request lfsUnlockRequest) (lfsLockReply, error) {
	if err := h.challenges.requireSender(call); err != nil && !request.Force {
		return lfsLockReply{}, err
	}
	lockID := call.request.PathValue("id")
	release := api.ReleaseRequest{LockIDs: []string{lockID}, Force: request.Force, Reason: lfsForceReason}
	repoRequest := call.getRepoRequest()
	if call.sender.ID == "" && !request.Force {
		// Without a sender, version 3.3 has looked the path up in all scopes.
		repoRequest.ReleaseBranch = request.Ref.Name
	}
	reply, err := h.config.Repo.Locks.Release(call.ctx, repoRequest, release)
	switch {
	case err != nil:
		return lfsLockReply{}, err
	case len(reply.Released) > 0:
		return lfsLockReply{&reply.Released[0]}, nil
	case reply.Gone[0].ForcedBy != "":
		return lfsLockReply{}, api.Refusef(api.CodeNotFound, "Lock %.80q was released by admin %s. %s", lockID, reply.Gone[0].ForcedBy, reply.Gone[0].Reason)
	default:
		return lfsLockReply{}, api.Refusef(api.CodeNotFound, "Lock %.80q does not exist or was already released.", lockID)
	}
}

func (h *Handler) listLFSLocks(call *exchange) error {
	limit, err := call.getNumberParameter("limit")
	if err != nil {
		return err
	}
	page, err := parsePageQuery(call.getParameter("cursor"), limit)
	if err != nil {
		return err
	}
	filter := api.LockFilter{
		Branch: call.selectBranch(call.getParameter("refspec")),
		Path:   call.getParameter("path"), ID: call.getParameter("id"),
	}
	if filter.Path != "" {
		// "git lfs unlock" of version 3.3 names no ref, and must not find the lock of another scope.
		filter.Branch = cmp.Or(filter.Branch, call.sender.Branch, call.sender.Upstream)
	}
	if filter.Path != "" && call.sender.NewBranch != "" {
		if filter.Scope, err = h.config.Repo.Locks.FindSenderScope(call.ctx, call.getRepoRequest(), call.baseRevision, filter.Path); err != nil {
			return err
		}
	}
	var list lockList
	isStale, err := h.config.Repo.Locks.ListLocks(call.ctx, call.getRepoRequest(), filter, func(listing locks.LockListing) (err error) {
		if filter.Path != "" && listing.Scope == "" {
			listing.Files = preferOwnLock(listing.Files, call.caller.Name)
		}
		list, err = h.selectLocks(call, listing, page, filter.Path == "" && filter.ID == "")
		return err
	})
	call.markStale(isStale)
	if err != nil {
		return err
	}
	return h.writeLockList(call, list.nextCursor, lockArray{"locks", list.chunks})
}

// preferOwnLock narrows the locks of one path in all scopes to the user's, if
// there are any. git lfs unlock looks a path up without a ref, and fails if it
// finds two locks.
func preferOwnLock(files iter.Seq[*state.VersionedFile], user string) iter.Seq[*state.VersionedFile] {
	own := slices.Collect(filterFiles(files, func(file *state.VersionedFile) bool { return file.Lock.Holder == user }))
	if len(own) == 0 {
		return files
	}
	return slices.Values(own)
}

// verifyLFSLocks answers 200 without a majority too, and for any ref: an error
// would abort the push, or disable verification in that clone for good.
func (h *Handler) verifyLFSLocks(call *exchange, request lfsVerifyRequest) error {
	page, err := parsePageQuery(request.Cursor, request.Limit)
	if err != nil {
		return err
	}
	filter := api.LockFilter{Branch: strings.TrimPrefix(request.Ref.Name, api.SubmitRefPrefix)}
	var list lockList
	isStale, err := h.config.Repo.Locks.ListLocks(call.ctx, call.getRepoRequest(), filter, func(listing locks.LockListing) (err error) {
		if listing.Scope == "" { // The ref is a tag or a new branch.
			listing.Scope = api.DefaultScope
			listing.Files = filterFiles(listing.Files, func(file *state.VersionedFile) bool { return file.Scope == api.DefaultScope })
		}
		list, err = h.selectLocks(call, listing, page, true)
		return err
	})
	call.markStale(isStale)
	if err != nil {
		return err
	}
	ours, theirs := splitByHolder(list.chunks, call.caller.Name)
	return h.writeLockList(call, list.nextCursor, lockArray{"ours", ours}, lockArray{"theirs", theirs})
}

// lockList is one page of locks.
type lockList struct {
	chunks     []*lockChunk
	nextCursor string
}

// pageQuery selects up to limit locks, from the one at (scope, key). Stock
// clients send neither, and get all locks in one page.
type pageQuery struct {
	scope, key string
	limit      uint64
}

func parsePageQuery(cursor string, limit uint64) (pageQuery, error) {
	position, err := base64.RawURLEncoding.DecodeString(cursor)
	scope, key, hasSeparator := strings.Cut(string(position), "\x00")
	if cursor != "" && (err != nil || !hasSeparator) {
		return pageQuery{}, api.Refusef(api.CodeInvalid, "Cursor %.80q is not a next_cursor of this server.", cursor)
	}
	return pageQuery{scope, key, limit}, nil
}

// selectLocks returns a page of listing. isUnfiltered reports that listing has
// all locks of its scope.
func (h *Handler) selectLocks(call *exchange, listing locks.LockListing, page pageQuery, isUnfiltered bool) (list lockList, err error) {
	if isUnfiltered && page == (pageQuery{}) && !listing.MayOmitLocks {
		list.chunks, err = h.lockCaches.getChunks(lockCacheKey{call.repository, listing.Scope}, listing.Sequence)
		return list, err
	}
	var files []*state.VersionedFile
	for file := range listing.Files {
		if cmp.Or(cmp.Compare(file.Scope, page.scope), cmp.Compare(string(file.Key), page.key)) < 0 {
			continue
		}
		if page.limit > 0 && uint64(len(files)) == page.limit {
			list.nextCursor = base64.RawURLEncoding.EncodeToString([]byte(file.Scope + "\x00" + string(file.Key)))
			break
		}
		files = append(files, file)
	}
	list.chunks = appendChunks(nil, files)
	return list, nil
}

func filterFiles(files iter.Seq[*state.VersionedFile], isSelected func(*state.VersionedFile) bool) iter.Seq[*state.VersionedFile] {
	return func(yield func(*state.VersionedFile) bool) {
		for file := range files {
			if isSelected(file) && !yield(file) {
				return
			}
		}
	}
}
