// Package restore is "git causal restore".
package restore

import (
	"context"
	"regexp"
	"slices"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/branches"
	"causal.example/causal/internal/cli/user/checkout"
	"causal.example/causal/internal/cli/user/commandline"
	"causal.example/causal/internal/cli/user/connection"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/localstate"
	"causal.example/causal/internal/cli/user/locking"
	"causal.example/causal/internal/cli/user/lockledger"
	"causal.example/causal/internal/cli/user/notice"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/cli/user/plan/restore"
	"causal.example/causal/internal/cli/user/refusal"
	"causal.example/causal/internal/cli/user/restoreplan"
	"causal.example/causal/internal/cli/user/sliceutil"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/oid"
)

// restorer commits earlier versions again.
type restorer struct {
	repo     *gitrepo.Repository
	server   *connection.Connection
	reporter notice.Reporter

	locker     *locking.Locker
	reconciler *lockledger.Reconciler
	sources    *restoreplan.Sources
}

func newRestorer(repo *gitrepo.Repository, server *connection.Connection, store *localstate.Store, reporter notice.Reporter) *restorer {
	return &restorer{
		repo: repo, server: server, reporter: reporter,
		locker:     locking.NewLocker(repo, server, store, reporter),
		reconciler: lockledger.NewReconciler(repo, server, store, reporter),
		sources:    restoreplan.NewSources(repo, server, reporter),
	}
}

// gitFatalExitCode is what Git exits with after a fetch of an unknown revision.
const gitFatalExitCode = 128

// Result is the result of Restore.
type Result struct {
	Revision string         `json:"revision"`
	Files    []RestoredFile `json:"files"`
	Locks    []api.Lock     `json:"locks"`
}

// RestoredFile is a file that Restore has given another version.
type RestoredFile struct {
	Path string `json:"path"`
	// SourcePath is the file's path at the restored revision.
	SourcePath string `json:"source_path"`
	IsDeleted  bool   `json:"is_deleted,omitempty"`
	// Replaced are the edits that the version lacks, oldest first.
	Replaced []api.Link `json:"replaced,omitempty"`
}

// Restore locks assets at their current paths, and gives them and their sidecars the versions of a revision, as
// uncommitted changes. It changes no file unless it can change all.
func (r *restorer) Restore(ctx context.Context, options restore.Options) (Result, error) {
	result := Result{Files: []RestoredFile{}, Locks: []api.Lock{}}
	if err := branches.RequireBranch(ctx, r.repo, options.BuildCommand()); err != nil {
		return result, err
	}
	if _, err := r.reconciler.Connect(ctx); err != nil {
		return result, err
	}
	branch, _, err := branches.FindBranch(ctx, r.repo, r.server)
	if err != nil {
		return result, err
	}
	reader := restoreplan.VersionReader{Sources: r.sources, Scope: branch.Scope, InitialHead: r.repo.Head}
	revisionName, err := r.expandLoggedRevision(ctx, branch.Scope, options)
	if err != nil {
		return result, err
	}
	reader.Revision, err = resolveRestoredRevision(ctx, r.repo, r.server, r.reporter, revisionName)
	if err != nil {
		return result, err
	}
	result.Revision = reader.Revision.String()
	paths, err := parseRestoredPaths(r.repo, options.Paths, reader.Revision)
	if err != nil {
		return result, err
	}
	destination, err := parseRestoreDestination(r.repo, options.Destination, len(paths))
	if err != nil {
		return result, err
	}
	// Only the lock stops the chains from growing, so the plan is repeated until it is made under the lock.
	var lockedPaths []string
	for range connection.MaxAttempts {
		plan, err := reader.PlanRestore(ctx, paths, destination, lockedPaths, options)
		if err != nil {
			return result, err
		}
		if slices.Equal(plan.ListPaths(), lockedPaths) {
			result.Files, err = applyRestore(ctx, r.repo, plan)
			return result, err
		}
		lockedPaths = plan.ListPaths()
		lockOptions := commandline.LockOptions{
			Paths: sliceutil.MapSlice(lockedPaths, r.repo.GetRelativePath), Sync: true, IsForRestore: true,
		}
		locked, err := r.locker.Lock(ctx, lockOptions)
		if err != nil {
			return result, err
		}
		result.Locks = locked.Locks
	}
	return result, advice.Refuse(api.CodeConflict, "The files kept moving. Nothing was restored. Run the command again.")
}

var abbreviatedIDPattern = regexp.MustCompile(`^[0-9a-f]{7,39}$`)

// expandLoggedRevision completes an abbreviated id that the clone lacks from the chains of options.Paths. It returns any other name unchanged.
func (r *restorer) expandLoggedRevision(ctx context.Context, scope string, options restore.Options) (string, error) {
	name := options.Revision
	if !abbreviatedIDPattern.MatchString(name) {
		return name, nil
	}
	if commit, err := r.repo.ResolveCommit(ctx, name); err != nil || !commit.IsZero() {
		return name, err
	}
	paths, err := parseRestoredPaths(r.repo, options.Paths, r.repo.Head)
	for _, filePath := range paths {
		links, err := restoreplan.VersionReader{Sources: r.sources, Scope: scope}.ListLinks(ctx, filePath)
		if err != nil {
			return "", err
		}
		if index := slices.IndexFunc(links, func(link api.Link) bool { return strings.HasPrefix(link.Revision, name) }); index >= 0 {
			return links[index].Revision, nil
		}
	}
	return name, err
}

func resolveRestoredRevision(ctx context.Context, repo *gitrepo.Repository, server *connection.Connection, reporter notice.Reporter, name string) (oid.ID, error) {
	notFound := advice.Refuse(refusal.CodeUsage,
		explain.FormatName(name)+" is no revision or branch. git causal log lists the revisions of a file.")
	if id, err := oid.Parse(name); err == nil {
		_, err := branches.FetchRevisions(ctx, repo, server, []api.Link{{Revision: id.String()}})
		if gitcli.HasExitCode(err, gitFatalExitCode) {
			return oid.Zero, notFound
		}
		if err != nil {
			return oid.Zero, err
		}
	}
	revision, err := branches.ResolveRevision(ctx, repo, server, reporter, name)
	if err == nil && revision.IsZero() {
		return oid.Zero, notFound
	}
	return revision, err
}

// parseRestoredPaths replaces the sidecar of a file with that file.
func parseRestoredPaths(repo *gitrepo.Repository, arguments []string, revision oid.ID) ([]string, error) {
	selectors, err := pathspec.ParseUniqueSelectors(repo, arguments, revision)
	if err != nil {
		return nil, err
	}
	paths := make([]string, len(selectors))
	for index, selector := range selectors {
		if !selector.IsSingleFile() {
			return nil, advice.Refuse(refusal.CodeUsage, explain.FormatName(arguments[index])+" is not one file. Name each file.")
		}
		owners, err := repo.Trees.LookUpVersions(filekey.GetGroupPath(selector.Path), revision, repo.Head)
		if err != nil {
			return nil, err
		}
		if paths[index] = selector.Path; owners[0].Mode.IsBlob() || owners[1].Mode.IsBlob() {
			paths[index] = filekey.GetGroupPath(selector.Path)
		}
	}
	// The owner of a sidecar that the user names with it need not be in either commit.
	isNamed := pathspec.MatchFiles(slices.Clone(paths))
	return slices.Compact(slices.DeleteFunc(paths, func(filePath string) bool {
		owner := filekey.GetGroupPath(filePath)
		return owner != filePath && isNamed(owner)
	})), nil
}

// parseRestoreDestination returns "" for an empty argument.
func parseRestoreDestination(repo *gitrepo.Repository, argument string, assetCount int) (string, error) {
	if argument == "" {
		return "", nil
	}
	if assetCount != 1 {
		return "", advice.Refuse(refusal.CodeUsage, "--to takes the version of one file. Restore each file with its own command.")
	}
	paths, err := parseRestoredPaths(repo, []string{argument}, repo.Head)
	if err != nil {
		return "", err
	}
	return paths[0], nil
}

// applyRestore reports each asset, and each sidecar that replaces an edit.
func applyRestore(ctx context.Context, repo *gitrepo.Repository, plan restore.Plan) ([]RestoredFile, error) {
	files, replaced, err := restoreplan.PrepareRestoredFiles(ctx, repo, plan)
	if err != nil {
		return nil, err
	}
	if err := checkout.WriteFiles(ctx, repo, files); err != nil {
		return nil, err
	}
	if err := snapshot.ConfirmReplacement(repo, replaced); err != nil {
		return nil, err
	}
	var restored []RestoredFile
	isAsset := pathspec.MatchFiles(plan.ListPaths())
	for _, file := range plan.ListVersions() {
		if isAsset(file.Path) || len(file.Replaced) > 0 {
			restored = append(restored, RestoredFile{file.Path, file.Version.Path, file.Version.IsAbsent(), file.Replaced})
		}
	}
	return restored, nil
}
