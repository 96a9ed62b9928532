// Package restore decides where the versions of "git causal restore" go, what they replace, and when it must ask. It does no I/O.
package restore

import (
	"cmp"
	"maps"
	"slices"

	"github.com/dustin/go-humanize/english"

	"causal.example/causal/api"
	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/gitrepo/trees"
	"causal.example/causal/internal/cli/user/refusal"
	"causal.example/causal/internal/cli/user/sliceutil"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
)

// Options are the arguments of the command.
type Options struct {
	// Revision is a commit of the clone or of the server, or a branch, for which the server's tip has precedence.
	Revision string
	// Paths name assets, each by its path at Revision or by its current one.
	Paths []string
	// Overwrite allows a version to replace edits that it does not descend from, and a GUID.
	Overwrite bool
	// Destination, if set, gets the version in place of the asset's current path. Paths must then name one asset.
	Destination string
	// KeepBoth allows Destination to get a GUID that another file has.
	KeepBoth bool
	// KeepGUID omits each sidecar that has ReplacesGUID set.
	KeepGUID bool
}

// BuildCommand returns the command that has these options.
func (o Options) BuildCommand() advice.Script {
	command := explain.BuildRestoreCommand(o.Revision, o.Paths...)
	if o.Destination != "" {
		command = command.With("--to", o.Destination)
	}
	return command.WithFlag("--keep-both", o.KeepBoth).WithFlag("--keep-guid", o.KeepGUID).WithFlag("--overwrite", o.Overwrite)
}

// Write is one file that a restore writes.
type Write struct {
	// Version is absent if the restore deletes path.
	Version trees.File
	Path    string
	// Replaced are the links that version lacks, oldest first.
	Replaced []api.Link
	// ReplacesLocalEdit reports an unpushed edit that version lacks.
	ReplacesLocalEdit bool
	// ReplacesGUID reports a sidecar whose GUID differs from that of HEAD, although its asset descends from that of HEAD
	// or its own origin has another GUID. Git makes one when it applies another asset's sidecar across a rename.
	ReplacesGUID bool
}

// GetFile returns the version at the path that gets it.
func (w Write) GetFile() trees.File {
	return trees.File{Path: w.Path, Mode: w.Version.Mode, ID: w.Version.ID}
}

// Asset is an asset with its sidecars.
type Asset struct {
	Write
	Origin   Origin
	Route    Route
	Sidecars []Write
	// IsMoveSource marks the delete or the redirector of a move whose destination the plan has too.
	IsMoveSource bool
}

// Plan has the assets that a restore changes.
type Plan []Asset

// ListPaths returns the current path of each asset.
func (p Plan) ListPaths() []string {
	return sliceutil.MapSlice(p, func(asset Asset) string { return asset.Path })
}

// ListVersions returns the version of each asset, followed by those of its sidecars.
func (p Plan) ListVersions() (versions []Write) {
	for _, asset := range p {
		versions = append(append(versions, asset.Write), asset.Sidecars...)
	}
	return versions
}

// describeReplacedVersions names the latest edit that plan replaces, and counts the others. paths have those edits.
func describeReplacedVersions(plan Plan) (lines, paths []string, latest *api.Link) {
	authorsByRevision := map[string]string{}
	for _, file := range plan.ListVersions() {
		if len(file.Replaced) > 0 || file.ReplacesLocalEdit {
			paths = append(paths, file.Path)
		}
		for index, link := range file.Replaced {
			authorsByRevision[link.Revision] = cmp.Or(link.Author, "an earlier author")
			if latest == nil || !link.Time.Before(latest.Time) {
				latest = &file.Replaced[index]
			}
		}
	}
	if len(paths) == 0 {
		return nil, nil, nil
	}
	if latest == nil {
		return []string{"That version of " + refusal.DescribePaths(paths) + " lacks your unpushed edit."}, paths, nil
	}
	authors := slices.Compact(slices.Sorted(maps.Values(authorsByRevision)))
	editCount := english.Plural(len(authorsByRevision), "later edit", "")
	return []string{
		"That version of " + refusal.DescribePaths(paths) + " lacks " + editCount + " by " + explain.FormatList(authors) + ".",
		explain.DescribeLink(latest),
	}, paths, latest
}

// RefuseReplacedVersions refuses plan if it replaces an edit, and otherwise returns nil.
func RefuseReplacedVersions(plan Plan, options Options) error {
	lines, paths, latest := describeReplacedVersions(plan)
	if len(paths) == 0 {
		return nil
	}
	lines[0] += " Nothing was restored."
	options.Overwrite = true
	refusal := advice.Refuse(api.CodeDiscardsEdit, lines, advice.NewRemedy("To discard that work, and replace it", options.BuildCommand()))
	refusal.Path, refusal.MissingLink = paths[0], latest
	return refusal
}

// RefuseReplacedGUIDs refuses plan if one of its sidecars has ReplacesGUID set, and otherwise returns nil.
func RefuseReplacedGUIDs(plan Plan, options Options) error {
	var sidecars []string
	for _, file := range plan.ListVersions() {
		if file.ReplacesGUID {
			sidecars = append(sidecars, file.Path)
		}
	}
	if len(sidecars) == 0 {
		return nil
	}
	keep, replace, label := options, options, "Or replace the GUID"
	keep.KeepGUID, replace.Overwrite = true, true
	replaced, _, _ := describeReplacedVersions(plan)
	if len(replaced) > 0 {
		label = "Or discard that work, and replace the GUID"
	}
	refusal := advice.Refuse(api.CodeConflict,
		"That version of "+refusal.DescribePaths(sidecars)+" has another GUID, which would break the references to the asset. Nothing was restored.",
		advice.NewRemedy("Keep the current sidecar and its GUID", keep.BuildCommand()), replaced, advice.NewRemedy(label, replace.BuildCommand()))
	refusal.Path = sidecars[0]
	return refusal
}

// HasUnlinkedMove reports a version that commits after its origin have moved. No live link has that move.
func (a Asset) HasUnlinkedMove() bool {
	return len(a.Origin.Sources) > 0 && !a.Origin.IsBaseUnknown && !a.Origin.File.IsAbsent()
}

// IsMovedFromDeletedAsset reports a version whose move is no link, and whose source a later link has deleted or
// replaced. It would become a new file, which no link connects to the source on the branches that still have that.
func (a Asset) IsMovedFromDeletedAsset() bool {
	return a.HasUnlinkedMove() && !a.Route.IsIntact && len(a.Route.Edits) > 0
}

// ChooseDestination returns the path that gets the version: the given destination, or else the end of the asset's live moves.
// A version keeps its own path if a move that no live link has brought it there, or if isNewRedirector.
func (a Asset) ChooseDestination(destination string, isNewRedirector bool) string {
	if len(a.Origin.Sources) > 0 || isNewRedirector {
		return cmp.Or(destination, a.Version.Path)
	}
	return cmp.Or(destination, a.Route.GetLastPath())
}

// ListLaterEdits returns the edits of the asset after its origin, if a.Path is where they were made.
func (a Asset) ListLaterEdits() []api.Link {
	if filekey.FromPath(a.Path) != filekey.FromPath(a.Route.GetLastPath()) || a.Origin.IsBaseUnknown {
		return nil
	}
	return a.Route.Edits
}

// ListReplacedLinks corrects w.Replaced by head, that of w.Path. It counts as replaced unless the version has or descends from its content.
func (w Write) ListReplacedLinks(head api.Link, origin Origin) []api.Link {
	content, _ := oid.Parse(head.Content) // A delete gives zero.
	switch {
	case content == w.Version.ID:
		return nil
	case len(w.Replaced) == 0 && !content.IsZero() && !origin.IsAncestor[content]:
		return []api.Link{head}
	}
	return w.Replaced
}

// LosesLocalChange reports whether writing the blob newID replaces an uncommitted version of local. isChanged is
// false for a file that is absent only because of the sparse checkout.
func LosesLocalChange(local snapshot.LocalVersions, newID oid.ID, isChanged bool) bool {
	isLost := func(version trees.File) bool { return version.ID != newID && version.ID != local.Committed.ID }
	isOutsideCone := local.Working.IsAbsent() && !isChanged
	return (isLost(local.Working) && !isOutsideCone) || (local.HasStagedOnlyEdit() && isLost(local.Staged))
}

// RefuseSecondCopy offers each of otherPaths, and its own path, as the destination of asset.
// otherPaths is empty if only other branches can have the asset.
// moveSource, unless empty, is the one of otherPaths from which the revision has moved the asset.
func RefuseSecondCopy(
	plan Plan, asset Asset, otherPaths []string, moveSource string, options Options, getRelativePath func(string) string,
) error {
	argument := getRelativePath(asset.Version.Path)
	buildCommand := func(destination string, overwrites bool) advice.Script {
		return Options{
			Revision: options.Revision, Paths: []string{argument}, Overwrite: overwrites,
			Destination: getRelativePath(destination), KeepBoth: destination == asset.Path, KeepGUID: options.KeepGUID,
		}.BuildCommand()
	}
	subject := "That version of " + explain.FormatName(asset.Version.Path)
	if asset.Path != asset.Version.Path {
		subject += " would go to " + explain.FormatName(asset.Path) + ", but"
	}
	var lines advice.Message
	keepLabel, discardLabel := "Or keep both files", "Or discard that work, and keep both files"
	if len(otherPaths) > 0 {
		lines = advice.Message{subject + " may be the same asset as " + refusal.DescribePaths(otherPaths) + ". Nothing was restored."}
	} else {
		lines = advice.Message{
			subject + " was moved from " + explain.FormatName(asset.Origin.File.Path) + ", which has been deleted or replaced since. Nothing was restored.",
			explain.DescribeLink(&asset.Route.Edits[len(asset.Route.Edits)-1]),
		}
		keepLabel = "Restore it as a new asset, and keep both files on a branch that lacks that change"
		discardLabel = "To discard that work, and keep both files on a branch that lacks that change"
	}
	for _, otherPath := range otherPaths {
		lines = append(lines, advice.NewRemedy("Restore it there (asks before it replaces an edit)", buildCommand(otherPath, false)))
	}
	if replaced, _, _ := describeReplacedVersions(Plan{asset}); len(replaced) > 0 {
		lines = append(append(lines, replaced), advice.NewRemedy(discardLabel, buildCommand(asset.Path, true)))
	} else {
		lines = append(lines, advice.NewRemedy(keepLabel, buildCommand(asset.Path, false)))
	}
	if moveSource != "" {
		lines = append(lines, advice.NewRemedy("Or move it, as that revision did", explain.BuildRestoreCommand(options.Revision, getRelativePath(moveSource), argument)))
	}
	var otherArguments []string
	for _, other := range plan {
		if other.Version != asset.Version && !other.IsMoveSource {
			otherArguments = append(otherArguments, getRelativePath(other.Version.Path))
		}
	}
	if len(otherArguments) > 0 {
		lines = append(lines, advice.NewRemedy("Restore the other files", explain.BuildRestoreCommand(options.Revision, otherArguments...)))
	}
	refusal := advice.Refuse(api.CodeConflict, lines)
	refusal.Path = asset.Path
	return refusal
}
