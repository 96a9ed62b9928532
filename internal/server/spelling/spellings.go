// Package spelling keeps a second spelling of a name with Cherokee letters out of use.
package spelling

import (
	"maps"
	"path"
	"slices"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/git/delta"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/storage/state"
)

// The spellings of a name with Cherokee letters have separate keys, and so separate locks and chains.
// A lock or a push is therefore refused if it would put a second spelling to use.

// CheckSpelling returns nil if the caller may lock or edit file. oldTip and NewTip are
// the branch's tips before and after the request, and either may be zero.
func CheckSpelling(
	objects *evaluation.History, file chain.FileID, filePath string, oldTip, newTip oid.ID, updates map[chain.FileID]chain.Record,
) (*api.Refusal, error) {
	oldPaths, err := findSpellings(objects, oldTip, file.Key)
	if err != nil {
		return nil, err
	}
	paths, err := findSpellings(objects, newTip, file.Key)
	if err != nil {
		return nil, err
	}
	// Two spellings that history already has stay usable, by one holder at a time.
	stored, _ := objects.GetFileID(file).Record().Get(objects.Reader)
	isNew := oldPaths[file.Key] == "" && stored.Head.Content.IsZero()
	folded := file.Key.FoldCherokee()
	for _, prefix := range file.Key.ListSpellingPrefixes() {
		for other := range objects.View.ScanFiles(objects.Request.Repository, file.Scope, prefix) {
			if other.Key == file.Key || other.Key.FoldCherokee() != folded {
				continue
			}
			if stored.Lock == nil && other.Lock != nil && other.Lock.Holder != objects.Request.Caller.Name {
				return explain.RefuseSecondSpelling(filePath, other.Path, other.Lock.Holder), nil
			}
			if _, isUpdated := updates[chain.FileID{Scope: file.Scope, Key: other.Key}]; !isUpdated && !other.Head.Content.IsZero() {
				paths[other.Key] = other.Path
			}
		}
	}
	if delete(paths, file.Key); !isNew || len(paths) == 0 {
		return nil, nil
	}
	return explain.RefuseSecondSpelling(filePath, slices.Min(slices.Collect(maps.Values(paths))), ""), nil
}

// findSpellings returns the paths of commit that are spellings of key, by their own keys.
func findSpellings(objects *evaluation.History, commit oid.ID, key filekey.Key) (map[filekey.Key]string, error) {
	paths := map[filekey.Key]string{}
	if commit.IsZero() {
		return paths, nil
	}
	if err := objects.EnsureObjects(commit); err != nil {
		return nil, err
	}
	root, err := objects.Git.GetTree(commit)
	if err != nil {
		return nil, err
	}
	return paths, collectSpellings(objects, paths, root, "", string(key.FoldCherokee()))
}

// collectSpellings adds to paths the files below tree, which is at directory, whose relative path folds to foldedPath.
func collectSpellings(objects *evaluation.History, paths map[filekey.Key]string, tree oid.ID, directory, foldedPath string) error {
	_, content, err := objects.Git.ReadObject(tree)
	if err != nil {
		return err
	}
	name, rest, isDirectory := strings.Cut(foldedPath, "/")
	return object.VisitTreeEntries(delta.NewRope(content), func(entry object.TreeEntry) error {
		if string(filekey.FromPath(string(entry.Name)).FoldCherokee()) != name {
			return nil
		}
		entryPath := path.Join(directory, string(entry.Name))
		if isDirectory && entry.Mode == object.ModeTree {
			return collectSpellings(objects, paths, entry.ID, entryPath, rest)
		}
		if !isDirectory && entry.Mode.IsBlob() {
			paths[filekey.FromPath(entryPath)] = entryPath
		}
		return nil
	})
}

// GuardSpelling makes the command conflict with one that locks or edits another spelling of file.
func GuardSpelling(current *evaluation.Session, file chain.FileID) {
	marker := current.Keys.SpellingChange(file.Scope, file.Key.FoldCherokee())
	marker.Require(current.Txn)
	marker.Put(current.Txn, state.Marker{})
}

// CheckPushedSpellings applies CheckSpelling to each file that plan creates or edits.
func CheckPushedSpellings(objects *evaluation.History, plan *chain.Plan) error {
	updates := map[chain.FileID]chain.Record{}
	for _, update := range plan.Files {
		if update.File.Key.HasCherokee() {
			updates[update.File] = update.Record
		}
	}
	for file, record := range updates {
		GuardSpelling(objects.Session, file)
		index := slices.IndexFunc(plan.Branches, func(branch chain.BranchPlan) bool { return branch.Branch == record.Head.Branch })
		if index < 0 || record.Head.Content.IsZero() {
			continue
		}
		refusal, err := CheckSpelling(objects, file, record.Path, plan.Branches[index].OldTip, plan.Branches[index].NewTip, updates)
		if err != nil {
			return err
		}
		if refusal != nil {
			return explain.CombineFiles([]*api.Refusal{refusal}, "Nothing was changed.")
		}
	}
	return nil
}
