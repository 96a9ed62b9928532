package artist

import (
	"context"
	"path"
	"slices"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/cli/user/workcopy"
	"causal.example/causal/internal/git/oid"
)

// This file finds the asset of a version that was rescued from a conflict, and so is not based on its commit's parent.

// conflictBaseTrailer precedes the blob id of a rescued version, and that of the base of its conflict.
const conflictBaseTrailer = "Causal-Conflict-Base: "

// commitConflictVersions commits files on parent, with a conflictBaseTrailer for each that is the incoming side of a
// conflict in the index.
func (s *Session) commitConflictVersions(ctx context.Context, parent oid.ID, files []workcopy.File) (oid.ID, error) {
	const maxTrailerCount = 50_000 // This keeps the commit below object.MaxCommitSize.
	unmerged, err := s.workingCopy.ListUnmerged(ctx)
	if err != nil {
		return oid.Zero, err
	}
	var trailers []string
	for _, file := range files {
		conflict := unmerged[file.Path]
		if !file.IsAbsent() && file.ID == conflict.Theirs.ID && !conflict.Base.IsAbsent() && len(trailers) < maxTrailerCount {
			trailers = append(trailers, conflictBaseTrailer+file.ID.String()+" "+conflict.Base.ID.String())
		}
	}
	return s.commitEntries(ctx, parent, files, strings.TrimSpace(conflictRescueSubject+"\n\n"+strings.Join(trailers, "\n")))
}

// parseConflictBase returns zero if message has no valid conflictBaseTrailer for version.
func parseConflictBase(message string, version oid.ID) oid.ID {
	_, rest, _ := strings.Cut(message, conflictBaseTrailer+version.String()+" ")
	text, _, _ := strings.Cut(rest, "\n")
	base, err := oid.Parse(text)
	if err != nil {
		return oid.Zero
	}
	return base
}

// findConflictOrigin sets the origin of the version that rescueCommit has at filePath.
// trace.originCommit is the parent of rescueCommit.
func (t assetTracer) findConflictOrigin(ctx context.Context, trace *assetTrace, rescueCommit oid.ID, filePath string) error {
	trace.hasUnknownBase = true
	// The conflict may have been with a move.
	origin, originChange, err := t.followCommits(ctx, trace.originCommit, trace.originPath)
	if err != nil {
		return err
	}
	if originChange.IsZero() {
		return t.findRelocatedOrigin(ctx, trace, rescueCommit, filePath)
	}
	if trace.originPath == filePath && origin.Path != filePath {
		if trace.removedBase, err = t.findRemovedBase(ctx, rescueCommit, filePath); err != nil || trace.removedBase != "" {
			return err
		}
	}
	trace.originPath = origin.Path
	return nil
}

// findRelocatedOrigin is findConflictOrigin for a path that no ancestor of rescueCommit has.
// Git may have followed a renamed directory to it, with a file of either side.
func (t assetTracer) findRelocatedOrigin(ctx context.Context, trace *assetTrace, rescueCommit oid.ID, filePath string) error {
	workingCopy := t.session.workingCopy
	earlierPath, err := workingCopy.FindEarlierPath(ctx, rescueCommit, filePath)
	if err != nil {
		return err
	}
	if earlierPath != "" {
		origin, _, err := t.followCommits(ctx, trace.originCommit, earlierPath)
		trace.originPath = origin.Path
		return err
	}
	version, err := workingCopy.LookUpFile(rescueCommit, filePath)
	if err != nil || version.IsAbsent() {
		return err
	}
	sources, err := workingCopy.FindBlobSources(ctx, []oid.ID{version.ID}, conflictRescueSubject)
	source := sources[version.ID]
	if err != nil || source.Path == filePath || path.Base(source.Path) != path.Base(filePath) {
		return err
	}
	// A file that is on no chain has no path yet that it must keep.
	links, err := t.listLiveLinks(ctx, source.Path)
	if findContentIndex(links, version.ID) >= 0 {
		trace.originCommit, trace.originPath = source.Commit, source.Path
	}
	return err
}

// findRemovedBase returns the content that the version of rescueCommit at filePath is based on, if the chain of
// filePath has it, and no later link moves that asset away. Otherwise it returns "".
func (t assetTracer) findRemovedBase(ctx context.Context, rescueCommit oid.ID, filePath string) (string, error) {
	commit, err := t.session.workingCopy.ReadCommit(rescueCommit)
	if err != nil {
		return "", err
	}
	version, err := t.session.workingCopy.LookUpFile(rescueCommit, filePath)
	base := parseConflictBase(commit.Message, version.ID)
	if err != nil || base.IsZero() {
		return "", err
	}
	links, err := t.listLiveLinks(ctx, filePath)
	index := findContentIndex(links, base)
	if err != nil || index < 0 {
		return "", err
	}
	links = links[index+1:]
	// Without such a link, the move that took the asset from filePath is unpushed.
	isRemoved := slices.ContainsFunc(links, func(link api.Link) bool { return link.Content == "" || link.Move != nil })
	baseTrace := assetTrace{isOwnContent: map[string]bool{formatID(base): true}}
	departure, err := t.findDeparture(ctx, &baseTrace, links, false)
	if err != nil || !isRemoved || departure < len(links) {
		return "", err
	}
	return formatID(base), nil
}
