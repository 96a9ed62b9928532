package artist

import (
	"context"
	"maps"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/chain/filekey"
	"causal.example/causal/internal/cli/user/workcopy"
	"causal.example/causal/internal/git/oid"
)

// This file checks that a restore leaves no asset at two paths. A trace picks one path from incomplete evidence. The
// check instead over-approximates the files that can be the asset, so its only result is a question.

// refuseSecondCopies refuses a plan that writes a version beside a file which may be the same asset.
// namedPaths has the argument for each of the first traces of plan; the other traces are sidecars.
func (t assetTracer) refuseSecondCopies(
	ctx context.Context, plan restorePlan, namedPaths []string, options RestoreOptions,
) error {
	isWritten := workcopy.MatchFiles(plan.listPaths())
	var unbasedBlobs []oid.ID
	for _, trace := range plan[:len(namedPaths)] {
		if trace.hasUnknownBase && !trace.version.IsAbsent() {
			unbasedBlobs = append(unbasedBlobs, trace.version.ID)
		}
	}
	sources, err := t.session.workingCopy.FindBlobSources(ctx, unbasedBlobs, conflictRescueSubject)
	if err != nil {
		return err
	}
	for index, trace := range plan[:len(namedPaths)] {
		otherPaths, err := t.listPossibleCopies(ctx, trace, sources[trace.version.ID])
		if err != nil {
			return err
		}
		if otherPaths = slices.DeleteFunc(otherPaths, isWritten); len(otherPaths) > 0 {
			return t.explainSecondCopy(plan, namedPaths, index, otherPaths, options.Revision)
		}
	}
	return nil
}

// explainSecondCopy offers each of otherPaths, and the traced path, as the destination of plan[index].
func (t assetTracer) explainSecondCopy(
	plan restorePlan, namedPaths []string, index int, otherPaths []string, revision string,
) error {
	getRelativePath := t.session.workingCopy.GetRelativePath
	trace, arguments := plan[index], mapSlice(namedPaths, getRelativePath)
	formatCommand := func(destination string, overwrites bool) string {
		return RestoreOptions{revision, arguments[index : index+1], overwrites, getRelativePath(destination)}.formatCommand()
	}
	subject := "That version of " + explain.FormatName(trace.version.Path)
	if trace.path != trace.version.Path {
		subject += " would go to " + explain.FormatName(trace.path) + ", but"
	}
	lines := []string{subject + " may be the same asset as " + describePaths(otherPaths) + ". Nothing was restored."}
	for _, otherPath := range otherPaths {
		lines = append(lines, "Restore it there (asks before it replaces an edit):  "+formatCommand(otherPath, false))
	}
	if replaced, _, _ := describeReplacedVersions(restorePlan{trace}); len(replaced) > 0 {
		lines = append(append(lines, replaced...),
			"Or discard that work, and keep both files:  "+formatCommand(trace.path, true))
	} else {
		lines = append(lines, "Or keep both files:  "+formatCommand(trace.path, false))
	}
	if len(arguments) > 1 {
		otherArguments := slices.Concat(arguments[:index], arguments[index+1:])
		lines = append(lines, "Restore the other files:  "+explain.FormatRestoreCommand(revision, otherArguments...))
	}
	refusal := refuse(api.CodeConflict, lines...)
	refusal.Path = trace.path
	return refusal
}

// listPossibleCopies returns the paths of HEAD that may have the asset of trace. It returns none if the version is
// known to replace its own asset, since that adds no copy. source, unless zero, is another commit with that version.
func (t assetTracer) listPossibleCopies(
	ctx context.Context, trace assetTrace, source workcopy.BlobSource,
) ([]string, error) {
	workingCopy := t.session.workingCopy
	replaced, err := workingCopy.LookUpFile(workingCopy.Head, trace.path)
	if err != nil {
		return nil, err
	}
	namesake, err := t.findNamesake(ctx, trace)
	isOwnContent := trace.isAncestor[replaced.ID] || trace.isOwnContent[formatID(replaced.ID)]
	isOwnAsset := !trace.hasUnknownBase && !trace.isPathAmbiguous && isOwnContent && workingCopy.HasAsset(ctx, replaced)
	if err != nil || (isOwnAsset && namesake.IsZero()) || !workingCopy.HasAsset(ctx, trace.version) {
		return nil, err
	}
	startPaths := []string{trace.version.Path, trace.originPath}
	// A conflict can leave a version beside the sidecars of another asset, so the GUID in source counts too.
	versionGUID, sourceGUID := t.readVersionGUID(ctx, &trace), ""
	if !source.Commit.IsZero() {
		sourceGUID, err = t.readFileGUID(ctx, source.Commit, source.Path)
		if err != nil {
			return nil, err
		}
		sourceTrace, err := t.traceBlobSource(ctx, source)
		if err != nil {
			return nil, err
		}
		maps.Copy(sourceTrace.isAncestor, trace.isAncestor)
		trace.isAncestor, startPaths = sourceTrace.isAncestor, append(startPaths, source.Path, sourceTrace.originPath)
	}
	graph, err := t.fetchVersionGraph(ctx, append([]string{trace.path}, startPaths...))
	if err != nil {
		return nil, err
	}
	isRelated := graph.findRelatedContents(trace)
	isRelated[formatID(namesake)] = !namesake.IsZero()
	var paths []string
	for _, filePath := range graph.paths {
		links := graph.links[filekey.FromPath(filePath)]
		isStart := slices.Contains(startPaths, filePath)
		if !isStart && !slices.ContainsFunc(links, func(link api.Link) bool { return isRelated[link.Content] }) {
			continue
		}
		file, _, err := t.followCommits(ctx, workingCopy.Head, filePath)
		if err != nil {
			return nil, err
		}
		content := formatID(file.ID)
		_, isRecorded := graph.neighbors[content]
		// The lock may still take the move that removes this file.
		mayBeRemoved := !slices.Contains(t.lockedPaths, trace.path) && graph.differsFromHead(file)
		if (isRecorded && !isRelated[content]) || mayBeRemoved || !workingCopy.HasAsset(ctx, file) {
			continue
		}
		guid, err := t.readFileGUID(ctx, workingCopy.Head, file.Path)
		if err != nil {
			return nil, err
		}
		if versionGUID == "" || slices.Contains([]string{"", versionGUID, sourceGUID}, guid) {
			paths = append(paths, file.Path)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(paths))), nil
}

// findNamesake returns the content of the asset that HEAD has at the path of the version, if trace left that path by a
// move that kept the file name, and otherwise zero. A commit that deletes one asset and adds a namesake looks like such a move.
func (t assetTracer) findNamesake(ctx context.Context, trace assetTrace) (oid.ID, error) {
	workingCopy := t.session.workingCopy
	if !trace.hasNamesakeSource || trace.path == trace.version.Path {
		return oid.Zero, nil
	}
	file, err := workingCopy.LookUpFile(workingCopy.Head, trace.version.Path)
	if err != nil || !workingCopy.HasAsset(ctx, file) {
		return oid.Zero, err
	}
	return file.ID, nil
}

// traceBlobSource finds the origin of the version in source, as far as its paths are unmergeable.
func (t assetTracer) traceBlobSource(ctx context.Context, source workcopy.BlobSource) (assetTrace, error) {
	trace := assetTrace{version: workcopy.File{Path: source.Path}, isAncestor: map[oid.ID]bool{}}
	t.revision = source.Commit
	err := t.findOrigin(ctx, &trace)
	if api.GetCode(err) == api.CodeMergeable {
		return trace, nil
	}
	return trace, err
}

// versionGraph has the chains that live or void moves connect.
type versionGraph struct {
	paths []string
	links map[filekey.Key][]api.Link
	// neighbors has, for the content of each link, those that can directly precede or follow it in one asset.
	neighbors map[string][]string
}

// fetchVersionGraph reads at most maxTracedSteps chains, starting with those of paths.
func (t assetTracer) fetchVersionGraph(ctx context.Context, paths []string) (versionGraph, error) {
	graph := versionGraph{links: map[filekey.Key][]api.Link{}, neighbors: map[string][]string{}}
	for ; len(paths) > 0 && len(graph.paths) < maxTracedSteps; paths = paths[1:] {
		key := filekey.FromPath(paths[0])
		if graph.links[key] != nil {
			continue
		}
		links, err := t.listLinks(ctx, paths[0])
		if err != nil {
			return graph, err
		}
		graph.paths, graph.links[key] = append(graph.paths, paths[0]), links
		for _, link := range links {
			if link.Move != nil {
				paths = append(append(paths, link.Move.From...), link.Move.To...)
			}
		}
	}
	for _, links := range graph.links {
		for index, link := range links {
			graph.addEdges(link.Content, graph.listPredecessors(link, links[:index]))
		}
	}
	return graph, nil
}

func (g versionGraph) addEdges(content string, predecessors []string) {
	if content == "" {
		return
	}
	g.neighbors[content] = append(g.neighbors[content], predecessors...)
	for _, predecessor := range predecessors {
		g.neighbors[predecessor] = append(g.neighbors[predecessor], content)
	}
}

// listPredecessors returns the contents that link can be based on. earlierLinks precede it in its chain.
func (g versionGraph) listPredecessors(link api.Link, earlierLinks []api.Link) []string {
	if link.Move == nil {
		return listLastContents(earlierLinks, link.Void)
	}
	var contents []string
	for _, source := range link.Move.From {
		links := g.links[filekey.FromPath(source)]
		departure := slices.IndexFunc(links, func(other api.Link) bool {
			return other.Revision == link.Revision && !other.IsBase
		})
		contents = append(contents, listLastContents(links[:max(0, departure)], link.Void)...)
	}
	return contents
}

// listLastContents returns the content of the last live link and, with includesVoid, that of a void link which ends
// links. It skips a delete that is no move, because the next create may put the asset back.
func listLastContents(links []api.Link, includesVoid bool) []string {
	var contents []string
	for _, link := range slices.Backward(links) {
		if (link.Void && !includesVoid) || (link.Content == "" && link.Move == nil) {
			continue
		}
		if link.Content != "" {
			contents = append(contents, link.Content)
		}
		if includesVoid = false; !link.Void {
			break
		}
	}
	return contents
}

// findRelatedContents returns the contents that may be versions of the asset of trace.
func (g versionGraph) findRelatedContents(trace assetTrace) map[string]bool {
	var pending []string
	for content := range trace.isAncestor {
		pending = append(pending, formatID(content))
	}
	if trace.removedBase != "" {
		pending = append(pending, trace.removedBase)
	} else if _, isRecorded := g.neighbors[formatID(trace.version.ID)]; trace.hasUnknownBase && !isRecorded {
		for _, link := range g.links[filekey.FromPath(trace.version.Path)] {
			pending = append(pending, link.Content)
		}
	}
	// A version that creates its file may put back an asset that the origin or a later link deleted, even if that
	// delete has been retracted since.
	originLinks := g.links[filekey.FromPath(trace.originPath)]
	for index, link := range originLinks {
		isRemoval := link.Content == "" && (!link.Void || link.Move == nil)
		if trace.isAncestor[oid.Zero] && link.Index >= trace.originIndex && isRemoval {
			pending = append(pending, listLastContents(originLinks[:index+1], link.Void)...)
		}
	}
	isRelated := map[string]bool{}
	for ; len(pending) > 0; pending = pending[1:] {
		if content := pending[0]; content != "" && !isRelated[content] {
			isRelated[content], pending = true, append(pending, g.neighbors[content]...)
		}
	}
	return isRelated
}

// differsFromHead reports whether the chain of file has any edit, and its head has other content than file.
func (g versionGraph) differsFromHead(file workcopy.File) bool {
	links := g.links[filekey.FromPath(file.Path)]
	for _, link := range slices.Backward(links) {
		if !link.Void {
			return len(links) > 1 && link.Content != formatID(file.ID)
		}
	}
	return false
}
