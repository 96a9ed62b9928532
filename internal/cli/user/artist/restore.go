package artist

import (
	"context"
	"regexp"
	"slices"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/checkout"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/oid"
)

// gitFatalExitCode is what Git exits with after a fetch of an unknown revision.
const gitFatalExitCode = 128

// RestoreOptions are the arguments of Restore.
type RestoreOptions struct {
	// Revision is a commit of the clone or of the server, or a branch of the server.
	Revision string
	// Paths name assets, each by its path at Revision or by its current one.
	Paths []string
	// Overwrite allows a version to replace edits that it does not descend from.
	Overwrite bool
	// Destination, if set, gets the version in place of the asset's current path. Paths must then name one asset.
	Destination string
	// KeepBoth allows Destination to get a GUID that another file has.
	KeepBoth bool
}

func (o RestoreOptions) formatCommand() string {
	command := explain.FormatRestoreCommand(o.Revision, o.Paths...)
	if o.Destination != "" {
		command += " --to " + explain.QuotePaths(o.Destination)
	}
	if o.KeepBoth {
		command += " --keep-both"
	}
	if o.Overwrite {
		command += " --overwrite"
	}
	return command
}

// RestoreResult is the result of Restore.
type RestoreResult struct {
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
func (s *Session) Restore(ctx context.Context, options RestoreOptions) (RestoreResult, error) {
	result := RestoreResult{Files: []RestoredFile{}, Locks: []api.Lock{}}
	if err := s.requireBranch(ctx, options.formatCommand()); err != nil {
		return result, err
	}
	if _, err := s.connect(ctx); err != nil {
		return result, err
	}
	branch, _, err := s.findBranch(ctx)
	if err != nil {
		return result, err
	}
	reader := versionReader{session: s, scope: branch.Scope, initialHead: s.repo.Head}
	revisionName, err := s.expandLoggedRevision(ctx, branch.Scope, options)
	if err != nil {
		return result, err
	}
	reader.revision, err = s.resolveRestoredRevision(ctx, revisionName)
	if err != nil {
		return result, err
	}
	result.Revision = reader.revision.String()
	paths, err := s.parseRestoredPaths(options.Paths, reader.revision)
	if err != nil {
		return result, err
	}
	destination, err := s.parseRestoreDestination(options.Destination, len(paths))
	if err != nil {
		return result, err
	}
	// Only the lock stops the chains from growing, so the plan is repeated until it is made under the lock.
	var lockedPaths []string
	for range maxAttempts {
		plan, err := reader.planRestore(ctx, paths, destination, lockedPaths, options)
		if err != nil {
			return result, err
		}
		if slices.Equal(plan.listPaths(), lockedPaths) {
			result.Files, err = s.applyRestore(ctx, plan)
			return result, err
		}
		lockedPaths = plan.listPaths()
		lockOptions := LockOptions{
			Paths: mapSlice(lockedPaths, s.repo.GetRelativePath), Sync: true, isForRestore: true,
		}
		locked, err := s.Lock(ctx, lockOptions)
		if err != nil {
			return result, err
		}
		result.Locks = locked.Locks
	}
	return result, refuse(api.CodeConflict, "The files kept moving. Nothing was restored. Run the command again.")
}

var abbreviatedIDPattern = regexp.MustCompile(`^[0-9a-f]{7,39}$`)

// expandLoggedRevision completes an abbreviated id that the clone lacks from the chains of options.Paths. It returns any other name unchanged.
func (s *Session) expandLoggedRevision(ctx context.Context, scope string, options RestoreOptions) (string, error) {
	name := options.Revision
	if !abbreviatedIDPattern.MatchString(name) {
		return name, nil
	}
	if commit, err := s.repo.ResolveCommit(ctx, name); err != nil || !commit.IsZero() {
		return name, err
	}
	paths, err := s.parseRestoredPaths(options.Paths, s.repo.Head)
	for _, filePath := range paths {
		links, err := versionReader{session: s, scope: scope}.listLinks(ctx, filePath)
		if err != nil {
			return "", err
		}
		if index := slices.IndexFunc(links, func(link api.Link) bool { return strings.HasPrefix(link.Revision, name) }); index >= 0 {
			return links[index].Revision, nil
		}
	}
	return name, err
}

func (s *Session) resolveRestoredRevision(ctx context.Context, name string) (oid.ID, error) {
	notFound := refuse(CodeUsage,
		explain.FormatName(name)+" is no revision or branch. git causal log lists the revisions of a file.")
	if id, err := oid.Parse(name); err == nil {
		_, err := s.fetchRevisions(ctx, []api.Link{{Revision: id.String()}})
		if gitcli.HasExitCode(err, gitFatalExitCode) {
			return oid.Zero, notFound
		}
		if err != nil {
			return oid.Zero, err
		}
	}
	revision, err := s.repo.ResolveCommit(ctx, name)
	if err != nil || !revision.IsZero() {
		return revision, err
	}
	branch, _, err := s.server.GetBranch(ctx, s.repo.TrimBranchPrefix(name))
	code := api.GetCode(err)
	if code == api.CodeUnknownBranch || code == api.CodeInvalid || (err == nil && branch.Tip == "") {
		return oid.Zero, notFound
	}
	if err != nil {
		return oid.Zero, err
	}
	return s.fetchBranch(ctx, branch)
}

// parseRestoredPaths replaces the sidecar of a file with that file.
func (s *Session) parseRestoredPaths(arguments []string, revision oid.ID) ([]string, error) {
	selectors, err := s.parseUniqueSelectors(arguments, revision)
	if err != nil {
		return nil, err
	}
	paths := make([]string, len(selectors))
	for index, selector := range selectors {
		if !selector.IsSingleFile() {
			return nil, refuse(CodeUsage, explain.FormatName(arguments[index])+" is not one file. Name each file.")
		}
		owners, err := s.repo.LookUpVersions(filekey.GetGroupPath(selector.Path), revision, s.repo.Head)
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
func (s *Session) parseRestoreDestination(argument string, assetCount int) (string, error) {
	if argument == "" {
		return "", nil
	}
	if assetCount != 1 {
		return "", refuse(CodeUsage, "--to takes the version of one file. Restore each file with its own command.")
	}
	paths, err := s.parseRestoredPaths([]string{argument}, s.repo.Head)
	if err != nil {
		return "", err
	}
	return paths[0], nil
}

// planRestore refuses a plan that would replace an uncommitted change, or an edit without options.Overwrite, or that
// may copy an asset without options.KeepBoth. lockedPaths are the files that the command has locked so far.
func (r versionReader) planRestore(
	ctx context.Context, paths []string, destination string, lockedPaths []string, options RestoreOptions,
) (restorePlan, error) {
	plan, err := r.planAssets(ctx, paths, destination, options.Revision)
	if err != nil {
		return nil, err
	}
	if _, _, err := r.session.prepareRestoredFiles(ctx, plan); err != nil {
		return nil, err
	}
	if !options.KeepBoth {
		if err := r.refuseSecondCopies(ctx, plan, options, slices.Equal(plan.listPaths(), lockedPaths)); err != nil {
			return nil, err
		}
	}
	if options.Overwrite {
		return plan, nil
	}
	return plan, refuseReplacedVersions(plan, options)
}

// prepareRestoredFiles returns the entries that plan writes, and the result of readReplacedVersions for them.
func (s *Session) prepareRestoredFiles(ctx context.Context, plan restorePlan) ([]gitrepo.File, snapshot.Inventory, error) {
	files, err := checkout.MatchLFSAttributes(ctx, s.repo, mapSlice(plan.listVersions(), func(file restoredVersion) gitrepo.File {
		return gitrepo.File{Path: file.path, Mode: file.version.Mode, ID: file.version.ID}
	}))
	if err != nil {
		return nil, snapshot.Inventory{}, err
	}
	replaced, err := s.readReplacedVersions(ctx, files)
	return files, replaced, err
}

// readReplacedVersions returns what writing files would replace. It refuses if that includes an uncommitted change.
func (s *Session) readReplacedVersions(ctx context.Context, files []gitrepo.File) (snapshot.Inventory, error) {
	changes := localFiles{}
	if err := changes.addUncommitted(ctx, s.repo); err != nil {
		return snapshot.Inventory{}, err
	}
	inventory, err := snapshot.ReadInventory(ctx, s.repo, mapSlice(files, func(file gitrepo.File) string { return file.Path }), false)
	var blocked checkout.BlockedError
	for index, local := range inventory.Files {
		isLost := func(version gitrepo.File) bool {
			return version.ID != files[index].ID && version.ID != local.Committed.ID
		}
		isOutsideCone := local.Working.IsAbsent() && !changes.hasPath(local.Working.Path)
		if (isLost(local.Working) && !isOutsideCone) || (local.HasStagedOnlyEdit() && isLost(local.Staged)) {
			blocked.Paths = append(blocked.Paths, files[index].Path)
		}
	}
	if err != nil || len(blocked.Paths) == 0 {
		return inventory, err
	}
	return inventory, explainObstruction(&blocked)
}

// applyRestore reports each asset, and each sidecar that replaces an edit.
func (s *Session) applyRestore(ctx context.Context, plan restorePlan) ([]RestoredFile, error) {
	files, replaced, err := s.prepareRestoredFiles(ctx, plan)
	if err != nil {
		return nil, err
	}
	if err := checkout.WriteFiles(ctx, s.repo, files, replaced); err != nil {
		return nil, err
	}
	if err := snapshot.ConfirmReplacement(s.repo, replaced); err != nil {
		return nil, err
	}
	var restored []RestoredFile
	isAsset := pathspec.MatchFiles(plan.listPaths())
	for _, file := range plan.listVersions() {
		if isAsset(file.path) || len(file.replaced) > 0 {
			restored = append(restored, RestoredFile{file.path, file.version.Path, file.version.IsAbsent(), file.replaced})
		}
	}
	return restored, nil
}
