// Package catchup decides how "git causal lock --sync" gives a branch the heads of the files that it is behind on. It does no I/O.
package catchup

import (
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/cli/user/carry"
	"causal.example/causal/internal/cli/user/changeset"
	"causal.example/causal/internal/cli/user/commandline"
	"causal.example/causal/internal/cli/user/localcarry"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
)

// Request is what the user has asked for, and what the server has refused.
type Request struct {
	Options commandline.LockOptions
	// HasOnlyFiles reports that Options names no directory or glob.
	HasOnlyFiles bool
	// Behind are the files that the latest attempt was refused, because their heads are missing.
	Behind []*api.Refusal
}

// Plan is the server's list of what a child of Parent must take for some files to be usable.
type Plan struct {
	api.CarryReply
	Parent oid.ID
	// Revisions has the commits of Files. Referred maps a file to those that it refers to.
	Revisions map[string]oid.ID
	Referred  map[filekey.Key][]filekey.Key
	// UndecidedFiles need the user's RelatedChoice.
	UndecidedFiles []RelatedFile
	// TipPlan is set if Parent is older than the branch's tip. It is the plan for that tip.
	TipPlan *Plan
}

// FindKeys returns the set of all files that the plan takes.
func (p Plan) FindKeys() map[filekey.Key]bool {
	keys := map[filekey.Key]bool{}
	for _, file := range p.Files {
		keys[filekey.FromPath(file.Link.Path)] = true
	}
	return keys
}

// ListNewFiles returns the files of the plan that the working copy has not carried yet.
func (p Plan) ListNewFiles(carried map[filekey.Key]carry.File) []api.CarriedFile {
	return slices.DeleteFunc(slices.Clone(p.Files), func(file api.CarriedFile) bool {
		return carried[filekey.FromPath(file.Link.Path)].Revision == file.Link.Revision
	})
}

// RelatedFile is a file that Referrer may need, although its search did not find it.
type RelatedFile struct {
	Path     string
	Referrer api.CarriedFile
}

// ListKeptVersions returns the carried versions that held files need. A plan for the held files alone takes the lowest
// link that each move requires, which would undo a later move of the same asset.
func ListKeptVersions(l localcarry.LocalCarries) []api.CarryReference {
	isNeeded := l.FindNeeded(func(key filekey.Key) bool { return l.IsHeld[key] })
	var versions []api.CarryReference
	for _, file := range l.ListFiles(func(key filekey.Key) bool { return isNeeded[key] && !l.IsHeld[key] }) {
		if !file.IsMergeable {
			versions = append(versions, api.CarryReference{Path: file.Path, Revision: file.Revision})
		}
	}
	return versions
}

// ListRetakenPaths returns the files that are behind, and the carried ones that the user holds or requests.
func ListRetakenPaths(l localcarry.LocalCarries, behind []*api.Refusal, requestedPaths []string) []string {
	var paths []string
	for _, file := range behind {
		paths = append(paths, file.Path)
	}
	isRequested := pathspec.MatchFiles(requestedPaths)
	for _, file := range l.ListFiles(func(filekey.Key) bool { return true }) {
		if l.IsHeld[file.GetKey()] || isRequested(file.Path) {
			paths = append(paths, file.Path)
		}
	}
	return paths
}

// ListEditedPaths returns the files with a local edit in the groups of behind.
func ListEditedPaths(local localcarry.LocalCarries, behind []*api.Refusal) (paths []string) {
	for _, file := range behind {
		for _, key := range filekey.ListGroupKeys(filekey.FromPath(file.Path)) {
			if changed := local.Changes[key]; local.Changes.GetChange(changed.Path) != changeset.ChangeNone && !local.IsOnlyCarried(key) {
				paths = append(paths, changed.Path)
			}
		}
	}
	return paths
}

// CanReplacePull reports whether p, a plan on the commit that the working copy has, gives it all heads of behind, when
// local changes prevent p.TipPlan. isChangedOnTip accepts the paths that differ between the parents of the two plans.
func (p Plan) CanReplacePull(behind []*api.Refusal, isChangedOnTip func(path string) bool) bool {
	// A plan omits a mergeable file.
	isPlanned := p.FindKeys()
	needsPull := slices.ContainsFunc(behind, func(file *api.Refusal) bool {
		return !isPlanned[filekey.FromPath(file.Path)] && isChangedOnTip(file.Path)
	})
	// After a forced update, the working copy can have heads that the tip lacks. Only the pull helps then too.
	return !needsPull && (len(p.Files) > 0 || len(p.TipPlan.Files) == 0)
}

// FollowHeads returns the paths to lock after a sync: paths, with the new path of each moved file of behind.
// It drops a file that the sync has removed, that has no edit in a chain, and that isNamed does not accept. That
// file may be mergeable, and a lock on its absent path would make it unmergeable.
func FollowHeads(paths []string, behind []*api.Refusal, isNamed func(path string) bool) []string {
	isRequested, paths := pathspec.MatchFiles(paths), slices.Clone(paths)
	var vanished []string
	for _, file := range behind {
		head := file.MissingLink
		if head != nil && head.MovedToCount == 1 && !isRequested(head.MovedTo[0]) {
			paths = append(paths, head.MovedTo[0])
		}
		if head != nil && head.Index == 0 && head.Content == "" && !isNamed(file.Path) {
			vanished = append(vanished, file.Path)
		}
	}
	return slices.DeleteFunc(paths, pathspec.MatchFiles(vanished))
}
