package filestate

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"causal.example/causal/api"
	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/cli/user/carry"
	"causal.example/causal/internal/cli/user/changeset"
	"causal.example/causal/internal/cli/user/connection"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/localstate"
	"causal.example/causal/internal/cli/user/lockset"
	"causal.example/causal/internal/cli/user/positions"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
)

// Freshness says how current an answer is.
type Freshness struct {
	// IsOffline reports that no replica with a majority answered, so the answer
	// comes from the clone's view.
	IsOffline bool `json:"is_offline"`
	// UpdatedAt is when the view was last current. It is zero if it never was.
	UpdatedAt  time.Time `json:"updated_at,omitzero"`
	AgeSeconds int64     `json:"age_seconds"`
}

// NewFreshness returns the age of a view that was last updated at updatedAt.
func NewFreshness(updatedAt time.Time, isOffline bool) Freshness {
	freshness := Freshness{IsOffline: isOffline, UpdatedAt: updatedAt}
	if !updatedAt.IsZero() {
		freshness.AgeSeconds = max(0, int64(time.Since(updatedAt).Seconds()))
	}
	return freshness
}

// Describe returns one sentence with the age of the view.
func (f Freshness) Describe() string {
	age := humanize.Time(f.UpdatedAt)
	if f.AgeSeconds == 0 {
		age = "0 seconds ago"
	}
	switch {
	case !f.IsOffline:
		return "The lock view was updated " + age + "."
	case f.UpdatedAt.IsZero():
		return "You are offline, and this clone has never downloaded the lock view."
	default:
		return "You are offline. The lock view was updated " + age + ", and may be out of date."
	}
}

// LocalView is the clone's knowledge of one scope: the view, corrected by the ledger.
type LocalView struct {
	localstate.View
	Scope string
	// Locks are the live locks by file.
	Locks map[filekey.Key]api.Lock
	// privateBranch is set if the working copy has one in Scope.
	privateBranch localstate.PrivateBranch
}

// ReadLocalView reads the view of scope, or of the current branch if scope is empty.
func (c *Checker) ReadLocalView(ctx context.Context, scope string) (LocalView, error) {
	return c.ReadLocalViewWith(ctx, scope, c.store.ReadView)
}

// ReadLocalViewWith is ReadLocalView for a caller that has the records elsewhere than in the store.
func (c *Checker) ReadLocalViewWith(ctx context.Context, scope string, readView func(scope string) (localstate.View, error)) (LocalView, error) {
	ledger, err := c.store.ReadLedger()
	if err == nil && scope == "" {
		scope, err = GuessScope(ctx, c.repo, ledger)
	}
	if err != nil {
		return LocalView{}, err
	}
	view, err := readView(scope)
	local := LocalView{View: view, Scope: scope, Locks: mergeLocks(scope, c.server.Credentials.GetAccountName(), ledger, view)}
	if private := localstate.ReadPrivateBranch(c.repo); ledger.Scopes[private.LocalBranch] == scope {
		local.privateBranch = private
	}
	return local, err
}

// ConvertRecord returns the lock that record has.
func ConvertRecord(record api.Record) api.Lock {
	return api.Lock{
		ID: record.LockID, Path: record.Path, LockedAt: record.LockedAt,
		Owner: api.Owner{Name: record.Owner}, Scope: record.Scope, Branch: record.Branch,
	}
}

// CheckOffline reports files against view.
func CheckOffline(
	ctx context.Context, repo *gitrepo.Repository, server *connection.Connection, view LocalView, files changeset.LocalFiles,
) ([]FileReport, error) {
	statuses, err := checkFilesOffline(ctx, repo, view, files.ListPaths())
	if err != nil {
		return nil, err
	}
	return CheckWith(ctx, repo, server, files, statuses, func(changed []*CheckedFile) error { return LocateOffline(ctx, repo, changed, files) })
}

// checkFilesOffline is the offline form of the server's check. The view knows a file's
// head only if it changed while the clone followed the feed. The private branch has those that a lock has carried.
func checkFilesOffline(ctx context.Context, repo *gitrepo.Repository, view LocalView, paths []string) ([]api.FileStatus, error) {
	unmergeable, err := snapshot.FindUnmergeableOnDisk(ctx, repo, paths)
	if err != nil {
		return nil, err
	}
	carriedFiles, err := readCarriedFiles(ctx, repo, view.privateBranch)
	if err != nil {
		return nil, err
	}
	statuses := make([]api.FileStatus, len(paths))
	for index, path := range paths {
		baseFile, err := repo.Trees.LookUpFile(repo.BaseRevision, path)
		if err != nil {
			return nil, err
		}
		key := filekey.FromPath(path)
		record, hasRecord := view.Records[key]
		status := api.FileStatus{Path: path, IsMergeable: !unmergeable[path] && !hasRecord}
		if lock, isLocked := lockset.FindCoveringLock(view.Locks, path); isLocked {
			status.Lock, status.IsMergeable = &lock, false
		}
		if carried := carriedFiles[key]; record.HeadRevision == "" && !carried.IsMergeable {
			record.Path, record.HeadRevision, record.HeadContent = path, carried.Revision, connection.FormatID(carried.ID)
		}
		// The user's own push or a later fetch can be newer than the record.
		if record.HeadRevision != "" && record.HeadContent != connection.FormatID(baseFile.ID) {
			isContained, err := positions.ContainsRevision(repo, repo.BaseRevision, record.HeadRevision)
			if err != nil {
				return nil, err
			}
			if !isContained {
				status.Head = &api.Link{Path: record.Path, Revision: record.HeadRevision, Content: record.HeadContent}
				status.IsBaseBehind = true
			}
		}
		statuses[index] = status
	}
	return statuses, nil
}

// readCarriedFiles returns the files of private, which outlives a carry that was dropped offline.
func readCarriedFiles(ctx context.Context, repo *gitrepo.Repository, private localstate.PrivateBranch) (map[filekey.Key]carry.File, error) {
	if private.Tip.IsZero() || len(repo.Objects.ListMissing([]oid.ID{private.Tip})) > 0 {
		return nil, nil
	}
	history, err := carry.NewStore(repo).ReadHistory(ctx, private.Tip, private.Parent)
	if err != nil {
		return nil, err
	}
	return history.Files, nil
}

// GuessScope returns the scope of the current branch without asking the server: the remembered one of the branch or of
// its upstream, or else that of the remembered branches that contain the base revision. It asks if those have several,
// or if none contains it and the clone knows several scopes.
func GuessScope(ctx context.Context, repo *gitrepo.Repository, ledger localstate.Ledger) (string, error) {
	name := repo.GetOperationBranch()
	if scope := cmp.Or(ledger.Scopes[name], ledger.Scopes[repo.GetUpstream(name)]); scope != "" && name != "" {
		return scope, nil
	}
	var choices, knownScopes []api.Scope
	for _, branch := range slices.Sorted(maps.Keys(ledger.Scopes)) {
		scope := ledger.Scopes[branch]
		hasSameName := func(choice api.Scope) bool { return choice.Name == scope }
		if repo.SharedBase.IsZero() || slices.ContainsFunc(choices, hasSameName) {
			continue
		}
		tip, err := repo.ResolveCommit(ctx, repo.GetTrackingRef(branch))
		hasBase := false
		if err == nil && !tip.IsZero() {
			hasBase, err = repo.Ancestry.IsAncestor(repo.SharedBase, tip)
		}
		if err != nil {
			return "", err
		}
		if hasBase {
			choices = append(choices, api.Scope{Name: scope, Trunk: branch})
		}
		if !tip.IsZero() && !slices.ContainsFunc(knownScopes, hasSameName) {
			knownScopes = append(knownScopes, api.Scope{Name: scope, Trunk: branch})
		}
	}
	if len(choices) == 0 && len(knownScopes) > 1 {
		choices = knownScopes
	}
	switch len(choices) {
	case 0:
		return api.DefaultScope, nil
	case 1:
		return choices[0].Name, nil
	}
	lines := advice.Message{"You are offline, and this clone cannot tell the scope of this working copy."}
	for _, choice := range choices {
		command := []string{"git", "branch", "--set-upstream-to=" + repo.Remote + "/" + choice.Trunk}
		if name == "" {
			command = []string{"git", "switch", choice.Trunk}
		}
		lines = append(lines, advice.NewRemedy("For scope "+choice.Name, advice.Script{command}))
	}
	return "", advice.Refuse(api.CodeAmbiguousScope, lines)
}
