package repo

import (
	"cmp"
	"errors"
	"strconv"
	"unicode/utf8"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/storage/gitstore"
	"causal.example/causal/internal/storage/state"
)

// workingCopy is the branch and base revision from which a user asks for locks.
type workingCopy struct {
	*session
	rules   chain.Rules
	history *history
	branch  string
	scope   string
	tip     oid.ID
	// base is oid.Zero if the client did not supply it.
	base oid.ID
	// mergedRevisions is api.LockRequest.MergedRevisions.
	mergedRevisions []oid.ID
	// registeredBase is state.Branch.Base.
	registeredBase oid.ID
	// movesLocks is api.LockRequest.Move.
	movesLocks bool
	late       lateCheck
}

// getBranchRef accepts a branch name or its full ref name. A client that sends
// neither is taken to be on the default branch.
func getBranchRef(name string) string {
	if name == "" {
		return defaultBranchRef
	}
	return state.BranchPrefix + state.GetBranchName(name)
}

// findBranch adds the branch to the read set of a write, since a re-created branch may be in another scope.
func (s *session) findBranch(refName string) (state.Branch, error) {
	reader := s.reader
	if s.txn != nil {
		reader = s.txn
	}
	branch, exists := s.readBranchRecord(reader, refName, s.request.Caller.Name)
	if !exists {
		return branch, explain.RefuseUnknownBranch(state.GetBranchName(refName))
	}
	return branch, nil
}

func (s *session) openWorkingCopy(branchName, baseRevision string) (*workingCopy, error) {
	refName := getBranchRef(branchName)
	branch, err := s.findBranch(refName)
	if err != nil {
		return nil, err
	}
	rules, objects, err := s.openRules(nil)
	if err != nil {
		return nil, err
	}
	base, err := objects.resolveBase(baseRevision)
	if err != nil {
		return nil, err
	}
	ref, _ := s.keys.Ref(refName).Get(s.reader)
	return &workingCopy{
		session: s, rules: rules, history: objects, branch: state.GetBranchName(refName), scope: branch.Scope,
		tip: cmp.Or(ref.Tip, base, branch.Base), base: base, registeredBase: branch.Base,
	}, nil
}

// checkRegistration refuses a working copy whose unpushed branch only has the name of the registered one.
func (w *workingCopy) checkRegistration() error {
	if w.registeredBase.IsZero() {
		return nil
	}
	isMatch, err := w.rules.MatchesRegistration(chain.Branch{Scope: w.scope, Base: w.registeredBase}, w.tip)
	if err == nil && !isMatch {
		return explain.RefuseUnknownBranch(w.branch)
	}
	return err
}

// resolveBase returns the commit that a client named, or oid.Zero for "".
func (h *history) resolveBase(revision string) (oid.ID, error) {
	if revision == "" {
		return oid.Zero, nil
	}
	base, err := oid.Parse(revision)
	if err != nil {
		return oid.Zero, api.Refusef(api.CodeInvalid, "The base revision is invalid: %v.", err)
	}
	isReceived, err := h.localObjects.HasReceivedObject(h.ctx, h.request.Repository, base)
	if err != nil {
		return oid.Zero, err
	}
	if !isReceived && !h.isCurrent() {
		// A push at another replica is probably on its way, and a barrier costs the peers less than a pull.
		return oid.Zero, errNeedsCurrentView
	}
	if !isReceived {
		err = h.ensureObjects(base)
	}
	var objectType object.Type
	if err == nil {
		objectType, err = h.git.GetType(base)
	}
	if errors.Is(err, gitstore.ErrMissingObject) || err == nil && objectType != object.TypeCommit {
		return oid.Zero, api.Refusef(api.CodeInvalid,
			"Base revision %s is not a commit on the server.\nSend the newest pushed ancestor of the working copy, or run:  git fetch --prune", base)
	}
	return base, err
}

// resolveMergedRevisions sets mergedRevisions. A group has at most one other file per sidecar suffix.
func (w *workingCopy) resolveMergedRevisions(revisions []string) error {
	if limit := len(filekey.SidecarSuffixes); len(revisions) > limit {
		return api.Refusef(api.CodeTooLarge, "The request has %d merged_revisions; the limit is %d.", len(revisions), limit)
	}
	for _, revision := range revisions {
		commit, err := w.history.resolveBase(revision)
		if err != nil {
			return err
		}
		if commit.IsZero() {
			return api.Refusef(api.CodeInvalid, "The request has an empty element in merged_revisions.")
		}
		w.mergedRevisions = append(w.mergedRevisions, commit)
	}
	return nil
}

// checkFile returns the check of the file that has the lock of cleanPath.
func (w *workingCopy) checkFile(cleanPath string) (chain.LockCheck, error) {
	return w.runCheck(w.rules.CheckLock, cleanPath)
}

func (w *workingCopy) runCheck(checkQuery func(chain.LockQuery) (chain.LockCheck, error), cleanPath string) (chain.LockCheck, error) {
	// Matching one path against .gitattributes can take long, and reads no object.
	if err := w.ctx.Err(); err != nil {
		return chain.LockCheck{}, err
	}
	check, err := checkQuery(chain.LockQuery{Scope: w.scope, Path: cleanPath, Tip: w.tip, Base: w.base, MergedRevisions: w.mergedRevisions})
	w.applyPrivateTip(&check)
	for index := range check.Sidecars {
		w.applyPrivateTip(&check.Sidecars[index])
	}
	return check, err
}

// applyPrivateTip lets a working copy at the tip of its private branch ask from that branch.
func (w *workingCopy) applyPrivateTip(check *chain.LockCheck) {
	if !check.TipContainsHead && check.BaseContainsHead && !w.base.IsZero() {
		check.TipContainsHead = w.isPrivateTip(w.base, w.scope)
	}
}

// isBehind reports whether the branch or the working copy lacks the head.
func (w *workingCopy) isBehind(check chain.LockCheck) bool {
	return !check.TipContainsHead || w.isBaseBehind(check)
}

// isBaseBehind reports whether the working copy lacks the head. Without a base
// revision it can only tell that the user's last contact preceded the edit. A user
// without any recorded contact may have cloned from a cut-off replica, so they count as behind.
func (w *workingCopy) isBaseBehind(check chain.LockCheck) bool {
	head := check.Record.Head
	if !w.base.IsZero() || head.IsBase() || head.Author == w.request.Caller.Name {
		return !check.BaseContainsHead
	}
	editSequence := w.getFileID(check.File).Link(head.Index).GetVersion(w.reader)
	contactSequence := w.keys.LastContact(w.request.Caller.Name).GetVersion(w.reader)
	return contactSequence < editSequence
}

// renderHead says where a deleted file went only if the working copy lacks the
// delete, because that reads the delete's commit.
func (w *workingCopy) renderHead(check chain.LockCheck) (*api.Link, error) {
	head := state.Link{Link: check.Record.Head, Path: check.Record.Path}
	if check.HasRecord {
		file, _ := w.getFileID(check.File).Record().Get(w.reader)
		head.Path = file.Head.Path
	}
	if check.TipContainsHead && !w.isBaseBehind(check) {
		return head.Render(), nil
	}
	if !check.Record.HasMoves {
		return w.renderLink(check.File, head)
	}
	return w.renderLinkFor(cmp.Or(w.base, w.tip), check.File, head)
}

// cleanPaths validates the paths of one request.
func cleanPaths(typedPaths []string) ([]string, error) {
	if err := checkBatchSize(len(typedPaths), "paths"); err != nil {
		return nil, err
	}
	paths := make([]string, len(typedPaths))
	for index, typedPath := range typedPaths {
		var err error
		if paths[index], err = cleanPath(typedPath); err != nil {
			return nil, err
		}
	}
	return paths, nil
}

// cleanPath also reads the quoted form of a path that is not UTF-8, which JSON
// cannot carry in any other way.
func cleanPath(typedPath string) (string, error) {
	if unquoted, err := strconv.Unquote(typedPath); err == nil && !utf8.ValidString(unquoted) {
		typedPath = unquoted
	}
	path, err := filekey.CleanPath(typedPath)
	if err != nil {
		return "", api.Refusef(api.CodeInvalid, "The %v.", err)
	}
	return path, nil
}

func checkBatchSize(count int, noun string) error {
	switch {
	case count == 0:
		return api.Refusef(api.CodeInvalid, "The request has no %s.", noun)
	case count > api.MaxBatchSize:
		return api.Refusef(api.CodeTooLarge, "The request has %d %s; the limit is %d.", count, noun, api.MaxBatchSize)
	}
	return nil
}
