package artist

import (
	"cmp"
	"context"
	"path"
	"slices"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/evidence"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/chain/filekey"
	"causal.example/causal/internal/cli/user/workcopy"
	"causal.example/causal/internal/git/oid"
)

// maxTracedSteps bounds the versions and moves of one asset that a restore follows in one direction.
const maxTracedSteps = 1000

// assetTrace relates one version of an asset to what its scope has now.
type assetTrace struct {
	// version is the asset at the restored revision. It is absent if that revision has deleted it.
	version workcopy.File
	// originCommit is the nearest ancestor of that revision which is on a chain. It has the asset
	// at originPath, and is at originIndex there, which is api.OffChain if there is no such ancestor.
	originCommit oid.ID
	originPath   string
	originIndex  int
	// hasUnknownBase reports a version that may lack the origin too: it is from a conflict or an ambiguous
	// move, or took another asset's path.
	hasUnknownBase bool
	// removedBase is the content that a version from a conflict is based on, if its asset was then deleted or replaced,
	// and another asset has left that path. Otherwise it is "".
	removedBase string
	// hasNamesakeSource reports that the move to the path of version kept the file name, which may be its only evidence.
	hasNamesakeSource bool
	// isAncestor has the contents from version back to the origin.
	isAncestor map[oid.ID]bool
	// isOwnContent has the contents that chains record for the asset, up to the link that the trace has reached.
	isOwnContent map[string]bool
	// sidecars are those of version at the restored revision.
	sidecars []workcopy.File
	// fallbackSidecars are those of an earlier version, if a conflict has saved this one without any.
	fallbackSidecars []workcopy.File

	// path is where the asset is now.
	path string
	// isPathAmbiguous reports that a move on the way to path had another equally likely destination.
	isPathAmbiguous bool
	// replaced are the links after the origin that change the asset's content, oldest first.
	replaced []api.Link
	// replacesLocalEdit reports an unpushed edit that version does not descend from.
	replacesLocalEdit bool
}

// listReplacedLinks returns nothing if the later links end in the content of the version.
func (a assetTrace) listReplacedLinks() []api.Link {
	if count := len(a.replaced); count > 0 && a.replaced[count-1].Content == formatID(a.version.ID) {
		return nil
	}
	return a.replaced
}

// assetTracer follows assets through moves: those of chains as the server has stored them, and those of other
// commits as the detector finds them.
type assetTracer struct {
	session  *Session
	scope    string
	revision oid.ID
	// destination is the path that the user has chosen for the version, or "".
	destination string
	// lockedPaths are the files that the restore has locked. No further sync changes their versions in HEAD.
	lockedPaths []string
}

// traceAsset accepts the path that the asset has at the revision, or had before, or has now.
// A destination other than "" overrides the path that the trace ends at.
func (t assetTracer) traceAsset(ctx context.Context, filePath, destination string) (assetTrace, error) {
	trace := assetTrace{isAncestor: map[oid.ID]bool{}, isOwnContent: map[string]bool{}}
	var err error
	trace.version, err = t.findVersion(ctx, filePath)
	if err != nil {
		return trace, err
	}
	if err := t.findOrigin(ctx, &trace); err != nil {
		return trace, err
	}
	if err := t.findSidecars(ctx, &trace); err != nil {
		return trace, err
	}
	if err := t.followLinks(ctx, &trace, filePath); err != nil {
		return trace, err
	}
	if err := t.followLocalChanges(ctx, &trace); err != nil {
		return trace, err
	}
	if destination != "" && filekey.FromPath(destination) != filekey.FromPath(trace.path) {
		if err := t.setDestination(ctx, &trace, destination); err != nil {
			return trace, err
		}
	}
	// A change of spelling is no link.
	if trace.path, err = t.session.workingCopy.RespellPath(t.session.workingCopy.Head, trace.path); err != nil {
		return trace, err
	}
	if err := t.dropForeignSidecars(ctx, &trace); err != nil {
		return trace, err
	}
	return trace, t.addReplacedHead(ctx, &trace)
}

// dropForeignSidecars keeps the GUID at trace.path if that of the version still belongs to the file at its old path.
// A conflict can leave a version beside the sidecars of another asset.
func (t assetTracer) dropForeignSidecars(ctx context.Context, trace *assetTrace) error {
	head := t.session.workingCopy.Head
	if trace.path == trace.version.Path {
		return nil
	}
	oldPathGUID, err := t.readFileGUID(ctx, head, trace.version.Path)
	if err != nil || oldPathGUID == "" || oldPathGUID != t.readVersionGUID(ctx, trace) {
		return err
	}
	guid, err := t.readFileGUID(ctx, head, trace.path)
	if guid != "" && guid != oldPathGUID {
		trace.sidecars, trace.fallbackSidecars = nil, nil
	}
	return err
}

// setDestination ends trace at destination, and forgets the edits on the way to its previous path.
func (t assetTracer) setDestination(ctx context.Context, trace *assetTrace, destination string) error {
	workingCopy := t.session.workingCopy
	positions, err := t.findPosition(ctx, workingCopy.Head, destination)
	if err != nil {
		return err
	}
	current, err := workingCopy.LookUpFile(workingCopy.Head, destination)
	trace.path, trace.replaced = current.Path, nil
	trace.replacesLocalEdit = positions.Positions[0].IsEdit && !current.IsAbsent() && !trace.isAncestor[current.ID]
	return err
}

// addReplacedHead is the postcondition of a trace, whichever way it went: a head that has content counts as replaced
// unless the version descends from that content.
func (t assetTracer) addReplacedHead(ctx context.Context, trace *assetTrace) error {
	links, err := t.listLiveLinks(ctx, trace.path)
	if err != nil || len(trace.listReplacedLinks()) > 0 {
		return err
	}
	head := links[len(links)-1]
	if head.Content == "" {
		return nil
	}
	content, err := oid.Parse(head.Content)
	if err == nil && !trace.isAncestor[content] {
		trace.replaced = append(trace.replaced, head)
	}
	return err
}

func (t assetTracer) findVersion(ctx context.Context, filePath string) (workcopy.File, error) {
	for candidate, stepCount := filePath, 0; candidate != "" && stepCount < maxTracedSteps; stepCount++ {
		version, lastChange, err := t.followCommits(ctx, t.revision, candidate)
		if err != nil || !lastChange.IsZero() {
			return version, err
		}
		// The revision never had this path, so it may precede a move to it.
		chain, _, err := t.session.fetchChain(ctx, t.scope, candidate)
		if err != nil {
			return workcopy.File{}, err
		}
		candidate = ""
		for _, link := range chain.Links {
			if link.Void || link.Move == nil || len(link.Move.From) == 0 {
				continue
			}
			if isAmbiguousEnd(link.Move.From, link) {
				return workcopy.File{}, t.refuseAmbiguousSource(filePath, link)
			}
			candidate = choosePath(link.Move.From, link.Path)
			break
		}
	}
	return workcopy.File{}, refuse(CodeUsage,
		"Revision "+t.revision.String()+" has no version of "+explain.FormatName(filePath)+".",
		"List its versions:  git causal log "+explain.QuotePaths(filePath))
}

// followCommits returns the file that tip has of the asset which was last at filePath in its history, and the
// last commit that changed that file. The commit is zero if the history never had filePath.
func (t assetTracer) followCommits(ctx context.Context, tip oid.ID, filePath string) (workcopy.File, oid.ID, error) {
	workingCopy, isVisited := t.session.workingCopy, map[oid.ID]bool{oid.Zero: true}
	for {
		file, err := workingCopy.LookUpFile(tip, filePath)
		if err != nil {
			return file, oid.Zero, err
		}
		lastChange, err := workingCopy.FindLastChange(ctx, tip, file.Path)
		if err != nil || isVisited[lastChange] || workingCopy.HasAsset(ctx, file) {
			return file, lastChange, err
		}
		destination, err := t.session.workingCopy.FindMovedPath(ctx, lastChange, file.Path, true)
		if err == nil && destination == "" && !file.IsAbsent() {
			destination, err = t.findStoredDestination(ctx, file)
		}
		if err != nil || destination == "" {
			return file, lastChange, err
		}
		filePath, isVisited[lastChange] = destination, true
	}
}

// findPosition refuses a mergeable file.
func (t assetTracer) findPosition(ctx context.Context, commit oid.ID, filePath string) (api.FilePositions, error) {
	query := positionQuery{scope: t.scope, paths: []string{filePath}, commits: []oid.ID{commit}}
	files, err := t.session.findPositions(ctx, query)
	if err != nil {
		return api.FilePositions{}, err
	}
	if files[0].IsMergeable {
		return files[0], refuse(api.CodeMergeable, explain.FormatName(filePath)+" is mergeable, so it has no chain.",
			"Compare the versions:  git diff HEAD "+t.revision.String()+" -- "+explain.QuotePathspecs(filePath))
	}
	return files[0], nil
}

// findOrigin steps back through unpushed, retracted and rescued versions.
func (t assetTracer) findOrigin(ctx context.Context, trace *assetTrace) error {
	workingCopy := t.session.workingCopy
	trace.originCommit, trace.originPath, trace.originIndex = t.revision, trace.version.Path, api.OffChain
	for stepCount := range maxTracedSteps {
		file, err := workingCopy.LookUpFile(trace.originCommit, trace.originPath)
		if err != nil {
			return err
		}
		trace.isAncestor[file.ID] = trace.isAncestor[file.ID] || !trace.hasUnknownBase
		positions, err := t.findPosition(ctx, trace.originCommit, trace.originPath)
		if err != nil {
			return err
		}
		position := positions.Positions[0]
		// A delete that is no link has the content of a link 0 from before the file's creation.
		isUnrecordedDelete := stepCount == 0 && file.IsAbsent() && position.Index == 0
		if position.Index != api.OffChain && !position.IsEdit && !position.IsVoid && !isUnrecordedDelete {
			trace.originIndex = position.Index
			return nil
		}
		isOlder, err := t.isOlderThanChain(ctx, trace.originCommit, file.Path)
		if err != nil || (isOlder && !position.IsVoid) {
			return err
		}
		if hasParent, err := t.stepBack(ctx, trace, file.Path); err != nil || !hasParent {
			return err
		}
	}
	return nil
}

// isOlderThanChain reports whether commit is pushed and link 0 descends from its version of filePath. An edit of
// another scope that a merge has discarded is an ancestor of the branch too, but may be based on a link.
func (t assetTracer) isOlderThanChain(ctx context.Context, commit oid.ID, filePath string) (bool, error) {
	workingCopy := t.session.workingCopy
	if isShared, err := workingCopy.IsAncestor(ctx, commit, workingCopy.SharedBase); err != nil || !isShared {
		return false, err
	}
	lastChange, err := workingCopy.FindLastChange(ctx, commit, filePath)
	if err != nil || lastChange.IsZero() {
		return true, err
	}
	links, err := t.listLiveLinks(ctx, filePath)
	if err != nil || links[0].Revision == "" {
		return true, err
	}
	revisions, err := t.session.fetchRevisions(ctx, links[:1])
	if err != nil {
		return false, err
	}
	return workingCopy.IsAncestor(ctx, lastChange, revisions[links[0].Revision])
}

// stepBack moves the origin to the commit before the last change of filePath.
func (t assetTracer) stepBack(ctx context.Context, trace *assetTrace, filePath string) (hasParent bool, err error) {
	lastChange, err := t.session.workingCopy.FindLastChange(ctx, trace.originCommit, filePath)
	if err != nil || lastChange.IsZero() {
		return false, err
	}
	commit, err := t.session.workingCopy.ReadCommit(lastChange)
	if err != nil || len(commit.Parents) == 0 {
		return false, err
	}
	source, err := t.session.workingCopy.FindMovedPath(ctx, lastChange, filePath, false)
	if err == nil && source == "" {
		source, err = t.findStoredSource(ctx, commit.Parents[0], lastChange, filePath)
	}
	trace.originCommit, trace.originPath = commit.Parents[0], cmp.Or(source, filePath)
	isFromConflict := strings.HasPrefix(commit.Message, conflictRescueSubject)
	if err != nil {
		return true, err
	}
	if filePath == trace.version.Path && source != "" && path.Base(source) == path.Base(filePath) {
		trace.hasNamesakeSource = true
	}
	if source != "" && !isFromConflict {
		isAmbiguous, err := t.session.workingCopy.IsAmbiguousMove(ctx, lastChange, source, filePath)
		if err != nil || !isAmbiguous {
			return true, err
		}
		return true, t.resolveAmbiguousOrigin(ctx, trace, lastChange, filePath)
	}
	if len(commit.Parents) > 1 {
		if isFound, err := t.stepBackToMergedParent(ctx, trace, lastChange, commit.Parents); err != nil || isFound {
			return true, err
		}
	}
	if !isFromConflict {
		// If the previous asset has moved away, this one is not based on it.
		destination, err := t.session.workingCopy.FindMovedPath(ctx, lastChange, filePath, true)
		trace.hasUnknownBase = trace.hasUnknownBase || destination != ""
		return true, err
	}
	return true, t.findConflictOrigin(ctx, trace, lastChange, filePath)
}

// resolveAmbiguousOrigin moves the origin to the earlier live link of filePath that has the content of commit, as
// after a revert. Without such a link the source of the move is a guess, so the base is unknown.
func (t assetTracer) resolveAmbiguousOrigin(
	ctx context.Context, trace *assetTrace, commit oid.ID, filePath string,
) error {
	file, err := t.session.workingCopy.LookUpFile(commit, filePath)
	if err != nil {
		return err
	}
	links, err := t.listLiveLinks(ctx, filePath)
	index := findContentIndex(links, file.ID)
	if index < 0 || links[index].Revision == "" || links[index].Revision == commit.String() {
		trace.hasUnknownBase = true
		return err
	}
	revisions, err := t.session.fetchRevisions(ctx, links[index:index+1])
	trace.originCommit, trace.originPath = revisions[links[index].Revision], filePath
	return err
}

// stepBackToMergedParent moves the origin to the parent of merge that has the asset, if no parent has trace.originPath.
// Git has then followed a renamed directory.
func (t assetTracer) stepBackToMergedParent(
	ctx context.Context, trace *assetTrace, merge oid.ID, parents []oid.ID,
) (isFound bool, err error) {
	workingCopy := t.session.workingCopy
	versions, err := workingCopy.LookUpVersions(trace.originPath, parents...)
	if err != nil || slices.ContainsFunc(versions, func(file workcopy.File) bool { return !file.IsAbsent() }) {
		return false, err
	}
	source, err := workingCopy.FindEarlierPath(ctx, merge, trace.originPath)
	if err != nil || source == "" {
		return false, err
	}
	for _, parent := range parents {
		origin, err := workingCopy.LookUpFile(parent, source)
		// A redirector is no version of its target.
		if err == nil && (origin.IsAbsent() || origin.ID != trace.version.ID) {
			origin, _, err = t.followCommits(ctx, parent, source)
		}
		if err != nil {
			return false, err
		}
		if !origin.IsAbsent() {
			trace.originCommit, trace.originPath = parent, origin.Path
			return true, nil
		}
	}
	return false, nil
}

// findSidecars sets trace.sidecars or, without any, trace.fallbackSidecars. When an edit conflicts with a delete or a move,
// Git removes the unchanged sidecars, so no rescue saves them. The last fallback is the link that has the version's
// content or, if its base is unknown, the last one that has any.
func (t assetTracer) findSidecars(ctx context.Context, trace *assetTrace) (err error) {
	trace.sidecars, err = t.session.workingCopy.ListSidecars(t.revision, trace.version.Path)
	if err != nil || len(trace.sidecars) > 0 || trace.version.IsAbsent() {
		return err
	}
	trace.fallbackSidecars, err = t.listEarlierSidecars(ctx, trace.version)
	if err != nil || len(trace.fallbackSidecars) > 0 {
		return err
	}
	links, err := t.listLinks(ctx, trace.version.Path)
	links = slices.DeleteFunc(links, func(link api.Link) bool {
		return link.Content == "" || ((link.Void || !trace.hasUnknownBase) && link.Content != formatID(trace.version.ID))
	})
	if err != nil || len(links) == 0 {
		return err
	}
	source := links[len(links)-1]
	for _, link := range links {
		if link.Content == formatID(trace.version.ID) {
			source = link
		}
	}
	trace.fallbackSidecars, err = t.fetchSidecars(ctx, source)
	return err
}

// listEarlierSidecars returns the sidecars from another commit that has version at the same path: the parent
// of a conflict's rescue, the stash that a conflicted pop has kept, or the commit that wrote the version.
func (t assetTracer) listEarlierSidecars(ctx context.Context, version workcopy.File) ([]workcopy.File, error) {
	workingCopy := t.session.workingCopy
	commit, err := workingCopy.ReadCommit(t.revision)
	if err != nil || len(commit.Parents) == 0 {
		return nil, err
	}
	lastChange, err := workingCopy.FindLastChange(ctx, t.revision, version.Path)
	if err != nil {
		return nil, err
	}
	candidates := []oid.ID{lastChange}
	if strings.HasPrefix(commit.Message, conflictRescueSubject) {
		stash, err := workingCopy.ResolveCommit(ctx, "refs/stash")
		if err != nil {
			return nil, err
		}
		candidates = []oid.ID{commit.Parents[0], stash, lastChange}
	}
	for _, candidate := range slices.DeleteFunc(candidates, oid.ID.IsZero) {
		file, err := workingCopy.LookUpFile(candidate, version.Path)
		if err != nil {
			return nil, err
		}
		sidecars, err := workingCopy.ListSidecars(candidate, version.Path)
		if err != nil || (file.ID == version.ID && len(sidecars) > 0) {
			return sidecars, err
		}
	}
	return nil, nil
}

// followLinks visits the live links of the asset after the origin. namedPath is the user's argument.
func (t assetTracer) followLinks(ctx context.Context, trace *assetTrace, namedPath string) error {
	origin, err := t.session.workingCopy.LookUpFile(trace.originCommit, trace.originPath)
	if err != nil {
		return err
	}
	trace.path = trace.originPath
	content, isFirst := formatID(origin.ID), func(link api.Link) bool { return link.Index > trace.originIndex }
	// isAtArrival means that the first link gave the path this asset.
	isAtArrival := trace.hasUnknownBase && !origin.IsAbsent()
	if isAtArrival {
		content = formatID(trace.version.ID)
		isFirst = func(link api.Link) bool { return link.Index >= trace.originIndex }
	}
	for range maxTracedSteps {
		links, err := t.listLiveLinks(ctx, trace.path)
		start := slices.IndexFunc(links, isFirst)
		if err != nil || start < 0 {
			return err
		}
		if len(trace.isOwnContent) == 0 && !origin.IsAbsent() {
			trace.addOriginContents(formatID(origin.ID), links)
		}
		links = links[start:]
		if filekey.FromPath(trace.path) == filekey.FromPath(namedPath) {
			clearAmbiguousMoves(links)
		}
		departure, err := t.findDeparture(ctx, trace, links, isAtArrival)
		if err != nil {
			return err
		}
		for _, link := range links[:departure] {
			if link.Content != content {
				trace.replaced, content = append(trace.replaced, link), link.Content
			}
		}
		if departure == len(links) {
			break
		}
		link := links[departure]
		trace.path, isAtArrival = choosePath(link.Move.To, link.Path), true
		trace.isPathAmbiguous = trace.isPathAmbiguous || isAmbiguousEnd(link.Move.To, link)
		isFirst = func(other api.Link) bool { return other.Revision == link.Revision && !other.IsBase }
		if trace.version.Path != trace.originPath {
			content = formatID(trace.version.ID) // Two moves of one asset conflict, like two edits.
		}
	}
	return nil
}

// listLiveLinks is listLinks without the void links.
func (t assetTracer) listLiveLinks(ctx context.Context, filePath string) ([]api.Link, error) {
	links, err := t.listLinks(ctx, filePath)
	return slices.DeleteFunc(links, func(link api.Link) bool { return link.Void }), err
}

// listLinks starts with link 0, for which the shared base stands while the file has no record.
func (t assetTracer) listLinks(ctx context.Context, filePath string) ([]api.Link, error) {
	chain, _, err := t.session.fetchChain(ctx, t.scope, filePath)
	if err != nil {
		return nil, err
	}
	if workingCopy := t.session.workingCopy; chain.Base == nil {
		file, err := workingCopy.LookUpFile(workingCopy.SharedBase, filePath)
		return []api.Link{{
			Revision: formatID(workingCopy.SharedBase), Branch: workingCopy.Branch,
			Path: file.Path, Content: formatID(file.ID), IsBase: true,
		}}, err
	}
	return append([]api.Link{*chain.Base}, chain.Links...), nil
}

// clearAmbiguousMoves turns into edits the links whose old content went to another path while their own got a new
// asset. A backup copy beside an edit is stored in the same way, and must not receive the restored version.
func clearAmbiguousMoves(links []api.Link) {
	for index, link := range links {
		if link.Move != nil && len(link.Move.From) == 0 && link.Content != "" && !evidence.CanBeRedirector(link.Path) {
			links[index].Move = nil
		}
	}
}

// addOriginContents records originContent, and the contents of links back to the asset's arrival at originPath.
func (a *assetTrace) addOriginContents(originContent string, links []api.Link) {
	a.isOwnContent[originContent] = true
	for _, link := range slices.Backward(links) {
		if link.Index > a.originIndex {
			continue
		}
		if link.Content != "" && (link.Move == nil || len(link.Move.From) > 0) {
			a.isOwnContent[link.Content] = true
		}
		if link.Content == "" || link.Move != nil {
			return
		}
	}
}

// findDeparture returns the index of the link at which the asset of trace leaves its path for another, or len(links).
// The asset is at the path before links, or arrives with the first if isAtArrival is set, unless no chain has it.
func (t assetTracer) findDeparture(
	ctx context.Context, trace *assetTrace, links []api.Link, isAtArrival bool,
) (_ int, err error) {
	isPresent := len(trace.isOwnContent) > 0
	for index, link := range links {
		isFirstArrival := index == 0 && isAtArrival
		isDeparture := !isFirstArrival && link.Move != nil && len(link.Move.To) > 0
		if isDeparture && !isPresent && index > 0 {
			isPresent, err = t.hasSameGUID(ctx, trace, links[index-1])
		}
		if err != nil || (isDeparture && isPresent) {
			return index, err
		}
		if !isFirstArrival && (link.Content == "" || (link.Move != nil && len(link.Move.From) > 0)) {
			isPresent = false // Later moves are those of another asset, unless a version or the GUID of this one returns.
		}
		if link.Content != "" && (isPresent || trace.isOwnContent[link.Content]) {
			isPresent, trace.isOwnContent[link.Content] = true, true
		}
	}
	return len(links), nil
}

// hasSameGUID reports whether the file of link has a GUID, which the version of trace has too.
func (t assetTracer) hasSameGUID(ctx context.Context, trace *assetTrace, link api.Link) (bool, error) {
	guid := t.readVersionGUID(ctx, trace)
	if guid == "" {
		return false, nil
	}
	sidecars, err := t.fetchSidecars(ctx, link)
	return t.readGUID(ctx, sidecars) == guid, err
}

func (t assetTracer) readVersionGUID(ctx context.Context, trace *assetTrace) string {
	return t.readGUID(ctx, slices.Concat(trace.sidecars, trace.fallbackSidecars))
}

// readFileGUID returns the GUID of the asset at filePath in commit, or "".
func (t assetTracer) readFileGUID(ctx context.Context, commit oid.ID, filePath string) (string, error) {
	sidecars, err := t.session.workingCopy.ListSidecars(commit, filePath)
	return t.readGUID(ctx, sidecars), err
}

// readGUID returns the first GUID in sidecars, or "".
func (t assetTracer) readGUID(ctx context.Context, sidecars []workcopy.File) string {
	workingCopy := t.session.workingCopy
	return cmp.Or(mapSlice(sidecars, func(file workcopy.File) string { return workingCopy.ReadGUID(ctx, file) })...)
}

func (t assetTracer) fetchSidecars(ctx context.Context, link api.Link) ([]workcopy.File, error) {
	revisions, err := t.session.fetchRevisions(ctx, []api.Link{link})
	if err != nil {
		return nil, err
	}
	return t.session.workingCopy.ListSidecars(revisions[link.Revision], link.Path)
}

// followLocalChanges takes account of unpushed commits and of moves from before the chains began.
func (t assetTracer) followLocalChanges(ctx context.Context, trace *assetTrace) error {
	s := t.session
	positions, err := t.findPosition(ctx, s.workingCopy.Head, trace.path)
	if err != nil {
		return err
	}
	position := positions.Positions[0]
	switch {
	case position.IsVoid:
		// The lock replaces a void version with the head, unless an unpushed commit has it.
		if !slices.Contains(t.lockedPaths, trace.path) {
			return nil
		}
	case position.IsEdit:
	case position.Index < positions.HeadIndex:
		return nil // The lock replaces this version with the head.
	case positions.HasEdits || trace.originIndex != api.OffChain:
		return nil // A pushed move that followLinks has not followed is that of another asset.
	}
	current, _, err := t.followCommits(ctx, s.workingCopy.Head, trace.path)
	if err != nil {
		return err
	}
	trace.path = current.Path
	trace.replacesLocalEdit = position.IsEdit && !position.IsVoid && !trace.isAncestor[current.ID]
	return nil
}
