package artist

import (
	"cmp"
	"context"
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/dustin/go-humanize/english"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/chain/filekey"
	"causal.example/causal/internal/cli/user/workcopy"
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
}

func (o RestoreOptions) formatCommand() string {
	command := explain.FormatRestoreCommand(o.Revision, o.Paths...)
	if o.Destination != "" {
		command += " --to " + explain.QuotePaths(o.Destination)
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
	tracer := assetTracer{session: s, scope: branch.Scope}
	revisionName, err := s.expandLoggedRevision(ctx, branch.Scope, options)
	if err != nil {
		return result, err
	}
	tracer.revision, err = s.resolveRestoredRevision(ctx, revisionName)
	if err != nil {
		return result, err
	}
	result.Revision = tracer.revision.String()
	paths, err := s.parseRestoredPaths(options.Paths, tracer.revision)
	if err != nil {
		return result, err
	}
	tracer.destination, err = s.parseRestoreDestination(options.Destination, len(paths))
	if err != nil {
		return result, err
	}
	// Only the lock stops the chains from growing, so the plan is repeated until it is made under the lock.
	var lockedPaths []string
	for range maxAttempts {
		plan, err := s.planRestore(ctx, tracer, paths, options)
		if err != nil {
			return result, err
		}
		if slices.Equal(plan.listPaths(), lockedPaths) {
			result.Files, err = s.applyRestore(ctx, plan, options.Overwrite)
			return result, err
		}
		lockedPaths = plan.listPaths()
		lockOptions := LockOptions{
			Paths: mapSlice(lockedPaths, s.workingCopy.GetRelativePath), Sync: true, isForRestore: true,
		}
		locked, err := s.Lock(ctx, lockOptions)
		if err != nil {
			return result, err
		}
		result.Locks = locked.Locks
		tracer.lockedPaths = append(tracer.lockedPaths, lockedPaths...)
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
	if commit, err := s.workingCopy.ResolveCommit(ctx, name); err != nil || !commit.IsZero() {
		return name, err
	}
	paths, err := s.parseRestoredPaths(options.Paths, s.workingCopy.Head)
	for _, filePath := range paths {
		links, err := assetTracer{session: s, scope: scope}.listLinks(ctx, filePath)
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
	revision, err := s.workingCopy.ResolveCommit(ctx, name)
	if err != nil || !revision.IsZero() {
		return revision, err
	}
	branch, _, err := s.server.GetBranch(ctx, s.workingCopy.TrimBranchPrefix(name))
	code := api.GetCode(err)
	if code == api.CodeUnknownBranch || code == api.CodeInvalid || (err == nil && branch.Tip == "") {
		return oid.Zero, notFound
	}
	if err != nil {
		return oid.Zero, err
	}
	return s.fetchBranch(ctx, branch)
}

// parseRestoredPaths omits the sidecars of the other paths.
func (s *Session) parseRestoredPaths(arguments []string, revision oid.ID) ([]string, error) {
	selectors, err := s.parseUniqueSelectors(arguments, revision)
	if err != nil {
		return nil, err
	}
	paths := mapSlice(selectors, func(selector workcopy.Selector) string { return selector.Path })
	for index, selector := range selectors {
		if !selector.IsSingleFile() {
			return nil, refuse(CodeUsage, explain.FormatName(arguments[index])+" is not one file. Name each file.")
		}
	}
	isNamed := workcopy.MatchFiles(slices.Clone(paths))
	return slices.DeleteFunc(paths, func(filePath string) bool {
		owner, isSidecar := filekey.GetSidecarOwner(filekey.FromPath(filePath))
		return isSidecar && isNamed(string(owner))
	}), nil
}

// parseRestoreDestination returns "" for an empty argument.
func (s *Session) parseRestoreDestination(argument string, assetCount int) (string, error) {
	if argument == "" {
		return "", nil
	}
	if assetCount != 1 {
		return "", refuse(CodeUsage, "--to takes the version of one file. Restore each file with its own command.")
	}
	paths, err := s.parseRestoredPaths([]string{argument}, s.workingCopy.Head)
	if err != nil {
		return "", err
	}
	return paths[0], nil
}

// restorePlan has one trace for each unmergeable file that a restore writes, sidecars included.
type restorePlan []assetTrace

func (p restorePlan) listPaths() []string {
	return mapSlice(p, func(trace assetTrace) string { return trace.path })
}

// planRestore refuses a plan that would replace an uncommitted change, or an edit without options.Overwrite, or
// that may copy an asset without options.Destination.
func (s *Session) planRestore(
	ctx context.Context, tracer assetTracer, paths []string, options RestoreOptions,
) (restorePlan, error) {
	var plan restorePlan
	var namedPaths []string
	versionPaths := map[filekey.Key]string{}
	for index, namedCount := 0, len(paths); index < len(paths); index++ {
		destination := tracer.destination
		if destination != "" && index >= namedCount {
			destination += path.Ext(paths[index])
		}
		trace, err := tracer.traceAsset(ctx, paths[index], destination)
		if api.GetCode(err) == api.CodeMergeable && index >= namedCount {
			continue
		}
		if err != nil {
			return nil, err
		}
		if err := s.refuseConflictMarkers(ctx, tracer.revision, trace, paths[:namedCount], paths[index]); err != nil {
			return nil, err
		}
		if other, isPlanned := versionPaths[filekey.FromPath(trace.path)]; isPlanned {
			if other == trace.version.Path || index >= namedCount {
				continue
			}
			return nil, refuse(api.CodeConflict,
				describePaths([]string{other, trace.version.Path})+" of that revision both belong at "+
					explain.FormatName(trace.path)+". Nothing was restored.",
				"Restore the first:  "+explain.FormatRestoreCommand(options.Revision, other),
				"Or the second:  "+explain.FormatRestoreCommand(options.Revision, trace.version.Path))
		}
		versionPaths[filekey.FromPath(trace.path)] = trace.version.Path
		plan = append(plan, trace)
		if index < namedCount {
			namedPaths = append(namedPaths, paths[index])
		}
		paths = append(slices.Clip(paths), mapSlice(trace.sidecars, func(file workcopy.File) string { return file.Path })...)
	}
	files, _, err := s.listRestoredFiles(ctx, plan, options.Overwrite)
	if err != nil {
		return nil, err
	}
	if _, err := s.readReplacedVersions(ctx, files); err != nil {
		return nil, err
	}
	if tracer.destination == "" {
		if err := tracer.refuseSecondCopies(ctx, plan, namedPaths, options); err != nil {
			return nil, err
		}
	}
	if options.Overwrite {
		return plan, nil
	}
	return plan, refuseReplacedVersions(plan, options)
}

// findConflictMarkers returns the path of a sidecar or an off-chain version of trace that has conflict markers, or "".
func (s *Session) findConflictMarkers(ctx context.Context, revision oid.ID, trace assetTrace) (string, error) {
	files, err := s.workingCopy.ListSidecars(revision, trace.version.Path)
	if err != nil || trace.version.IsAbsent() {
		return "", err
	}
	if trace.originCommit != revision {
		files = slices.Insert(files, 0, trace.version)
	}
	for _, file := range files {
		if hasMarkers, err := s.workingCopy.HasCommittedMarkers(ctx, file); err != nil || hasMarkers {
			return file.Path, err
		}
	}
	return "", nil
}

// refuseConflictMarkers refuses a version of tracedPath that is a committed conflict, and names the one before it.
func (s *Session) refuseConflictMarkers(
	ctx context.Context, revision oid.ID, trace assetTrace, namedPaths []string, tracedPath string,
) error {
	conflictPath, err := s.findConflictMarkers(ctx, revision, trace)
	if err != nil || conflictPath == "" {
		return err
	}
	lastChange, err := s.workingCopy.FindLastChange(ctx, revision, conflictPath)
	if err != nil {
		return err
	}
	commit, err := s.workingCopy.ReadCommit(lastChange)
	if err != nil || len(commit.Parents) == 0 {
		return err
	}
	formatCommand := func(source oid.ID, paths ...string) string {
		return explain.FormatRestoreCommand(source.String(), mapSlice(paths, s.workingCopy.GetRelativePath)...)
	}
	lines := []string{
		"That version of " + explain.FormatName(conflictPath) + " has conflict markers. Nothing was restored.",
		"Restore the version before it:  " + formatCommand(commit.Parents[0], trace.version.Path),
	}
	otherPaths := slices.DeleteFunc(slices.Clone(namedPaths), workcopy.MatchFiles([]string{tracedPath}))
	if len(otherPaths) > 0 && len(otherPaths) < len(namedPaths) {
		lines = append(lines, "Restore the other files:  "+formatCommand(revision, otherPaths...))
	}
	return refuse(CodeMergeConflict, lines...)
}

// describeReplacedVersions names the latest edit that plan replaces, and counts the others. paths have those edits.
func describeReplacedVersions(plan restorePlan) (lines, paths []string, latest *api.Link) {
	var authors []string
	for _, trace := range plan {
		if links := trace.listReplacedLinks(); len(links) > 0 || trace.replacesLocalEdit {
			paths = append(paths, trace.path)
			for index, link := range links {
				latest, authors = &links[index], append(authors, cmp.Or(link.Author, "an earlier author"))
			}
		}
	}
	if len(paths) == 0 {
		return nil, nil, nil
	}
	lines = []string{"That version of " + describePaths(paths) + " lacks your unpushed edit."}
	if latest != nil {
		editCount := english.Plural(len(authors), "later edit", "")
		authors = slices.Compact(slices.Sorted(slices.Values(authors)))
		lines = []string{
			"That version of " + describePaths(paths) + " lacks " + editCount + " by " + explain.FormatList(authors) + ".",
			explain.DescribeLink(latest),
		}
	}
	return lines, paths, latest
}

func refuseReplacedVersions(plan restorePlan, options RestoreOptions) error {
	lines, paths, latest := describeReplacedVersions(plan)
	if len(paths) == 0 {
		return nil
	}
	lines[0] += " Nothing was restored."
	options.Overwrite = true
	command := options.formatCommand()
	refusal := refuse(api.CodeDiscardsEdit, append(lines, "To discard that work, and replace it:  "+command)...)
	refusal.Path, refusal.MissingLink = paths[0], latest
	return refusal
}

// listRestoredFiles returns the entries that plan writes, and the mergeable sidecars that keep their content because
// they conflict.
func (s *Session) listRestoredFiles(
	ctx context.Context, plan restorePlan, overwrites bool,
) (files []workcopy.File, conflicts []string, err error) {
	isUnmergeable := workcopy.MatchFiles(plan.listPaths())
	for _, trace := range plan {
		files = append(files, workcopy.File{Path: trace.path, Mode: trace.version.Mode, ID: trace.version.ID})
		sidecars := trace.sidecars
		if trace.version.IsAbsent() {
			sidecars, err = s.workingCopy.ListSidecars(s.workingCopy.Head, trace.path)
		}
		if err != nil {
			return nil, nil, err
		}
		missing, err := s.listFallbackSidecars(ctx, trace)
		if err != nil {
			return nil, nil, err
		}
		files = append(files, missing...)
		for _, sidecar := range sidecars {
			sidecar.Path = trace.path + path.Ext(sidecar.Path)
			isMerged := true
			switch {
			case trace.version.IsAbsent():
				sidecar = workcopy.File{Path: sidecar.Path}
			case isUnmergeable(sidecar.Path):
				continue
			case !overwrites:
				sidecar, isMerged, err = s.mergeRestoredSidecar(ctx, trace, sidecar)
			}
			if err != nil {
				return nil, nil, err
			}
			files = append(files, sidecar)
			if !isMerged {
				conflicts = append(conflicts, sidecar.Path)
			}
		}
	}
	files, err = s.workingCopy.MatchLFSAttributes(ctx, files)
	return files, conflicts, err
}

// listFallbackSidecars returns the fallback sidecars of trace, at their new paths, where HEAD has none of that asset.
func (s *Session) listFallbackSidecars(ctx context.Context, trace assetTrace) ([]workcopy.File, error) {
	var missing []workcopy.File
	for _, sidecar := range trace.fallbackSidecars {
		sidecar.Path = trace.path + path.Ext(sidecar.Path)
		current, err := s.workingCopy.LookUpFile(s.workingCopy.Head, sidecar.Path)
		if err != nil {
			return nil, err
		}
		if current.IsAbsent() || s.workingCopy.ReadGUID(ctx, current) != s.workingCopy.ReadGUID(ctx, sidecar) {
			missing = append(missing, sidecar)
		}
	}
	return missing, nil
}

// mergeRestoredSidecar applies the changes that theirs has since the origin to the current sidecar at its path.
func (s *Session) mergeRestoredSidecar(
	ctx context.Context, trace assetTrace, theirs workcopy.File,
) (_ workcopy.File, isMerged bool, _ error) {
	ours, err := s.workingCopy.LookUpFile(s.workingCopy.Head, theirs.Path)
	if err != nil || ours.IsAbsent() {
		return theirs, true, err
	}
	ancestor, err := s.workingCopy.LookUpFile(trace.originCommit, trace.originPath+path.Ext(theirs.Path))
	if err != nil {
		return theirs, false, err
	}
	return s.workingCopy.MergeFile(ctx, ancestor.ID, ours, theirs)
}

// readReplacedVersions returns what writing files would replace. It refuses if that includes an uncommitted change.
func (s *Session) readReplacedVersions(ctx context.Context, files []workcopy.File) (workcopy.Inventory, error) {
	changes := localFiles{}
	if err := changes.addUncommitted(ctx, s.workingCopy); err != nil {
		return workcopy.Inventory{}, err
	}
	inventory, err := s.workingCopy.ReadInventory(ctx, mapSlice(files, func(file workcopy.File) string { return file.Path }), false)
	var blocked workcopy.BlockedError
	for index, local := range inventory.Files {
		isLost := func(version workcopy.File) bool {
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

func (s *Session) applyRestore(ctx context.Context, plan restorePlan, overwrites bool) ([]RestoredFile, error) {
	files, conflicts, err := s.listRestoredFiles(ctx, plan, overwrites)
	if err != nil {
		return nil, err
	}
	replaced, err := s.readReplacedVersions(ctx, files)
	if err != nil {
		return nil, err
	}
	if err := s.workingCopy.WriteFiles(ctx, files, replaced); err != nil {
		return nil, err
	}
	if err := s.workingCopy.ConfirmReplacement(replaced); err != nil {
		return nil, err
	}
	if len(conflicts) > 0 {
		s.notifyInfo("Not restored, because it conflicts with later changes: " + describePaths(conflicts))
	}
	return mapSlice(plan, func(trace assetTrace) RestoredFile {
		return RestoredFile{trace.path, trace.version.Path, trace.version.IsAbsent(), trace.listReplacedLinks()}
	}), nil
}
