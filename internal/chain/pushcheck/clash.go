package pushcheck

import (
	"cmp"
	"hash/fnv"
	"slices"
	"strings"

	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/gitattr"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/sets"
)

// checkClash refuses a commit that has several paths with one unmergeable key.
// It tolerates a clash that the commit takes unchanged from a parent or from
// the trunk, because an import can leave one behind.
func (e *Evaluation) checkClash(step *step, fileChain *chain.FileChain, change fileChange) error {
	entries := change.result.Entries
	if len(entries) < 2 {
		return nil
	}
	trunk, err := e.ReadSnapshot(step.scope.TrunkTip, change.key)
	isInherited := func(source chain.Snapshot) bool { return slices.Equal(source.Entries, entries) }
	parents := change.parents
	if step.spansUpdate {
		parents = parents[:1] // An update must not spread another branch's clash.
	}
	if err != nil || isInherited(trunk) || slices.ContainsFunc(parents, isInherited) {
		return err
	}
	isUnmergeable, err := fileChain.IsUnmergeable(change.result)
	if isUnmergeable {
		return cmp.Or(err, e.addClash(step.branch, change.key, change.result))
	}
	return err
}

func (e *Evaluation) addClashViolation(branch *chain.BranchPlan, key filekey.Key, clash chain.Violation) error {
	commit, err := e.History.ReadCommit(clash.Commit)
	if err != nil {
		return err
	}
	clash.IsRootCommit = len(commit.Parents) == 0
	e.AddViolation(branch, key, clash)
	return nil
}

func (e *Evaluation) addClash(branch *chain.BranchPlan, key filekey.Key, at chain.Snapshot) error {
	return e.addClashViolation(branch, key, chain.Violation{
		Cause: chain.CauseKeyClash, Commit: at.Commit, Path: at.Entries[0].Path, OtherPath: at.Entries[1].Path,
	})
}

// checkDirectoryClashes applies checkDirectoryClash to each path that step creates, and to its parent directories.
func (e *Evaluation) checkDirectoryClashes(step *step) error {
	if e.IsImport {
		return nil
	}
	isCreation := func(change parentChange) bool { return change.OldBlob.IsZero() }
	var previousKey filekey.Key
	for _, key := range step.changes.keys {
		if !slices.ContainsFunc(step.changes.byKey[key], isCreation) {
			continue
		}
		for length := len(key); length > 0; length = strings.LastIndexByte(string(key[:length]), '/') {
			// A diff lists the files of a directory consecutively, so previousKey shows which directories are checked.
			if length < len(key) && strings.HasPrefix(string(previousKey), string(key[:length+1])) {
				break
			}
			if err := e.checkDirectoryClash(step, key[:length]); err != nil {
				return err
			}
		}
		previousKey = key
	}
	return nil
}

// checkDirectoryClash refuses a commit that has a file, of any type, and a directory with key. It tolerates the same sources as checkClash.
func (e *Evaluation) checkDirectoryClash(step *step, key filekey.Key) error {
	clash, err := e.findDirectoryClash(step.commit, key)
	if err != nil || clash == nil {
		return err
	}
	if remaining, err := e.findDirectoryClash(step.branch.NewTip, key); err != nil || remaining == nil {
		return err // A later commit has corrected it.
	}
	parents := step.parents
	if step.spansUpdate {
		parents = parents[:1]
	}
	isInherited, err := sets.ContainsMatch(append([]oid.ID{step.scope.TrunkTip}, parents...), func(source oid.ID) (bool, error) {
		inherited, err := e.findDirectoryClash(source, key)
		return inherited != nil, err
	})
	if err != nil || isInherited {
		return err
	}
	if err := e.addClashViolation(step.branch, key, *clash); err != nil {
		return err
	}
	e.retainedBytes += estimateRetainedBytes(key)
	return e.checkMemory(step, step.changes.byteCount)
}

// findDirectoryClash returns nil unless commit has both a file and a directory with key.
func (e *Evaluation) findDirectoryClash(commit oid.ID, key filekey.Key) (*chain.Violation, error) {
	if commit.IsZero() {
		return nil, nil
	}
	directory, err := e.History.FindDirectory(commit, key)
	if err != nil || directory == "" {
		return nil, err
	}
	at, err := e.ReadSnapshot(commit, key)
	if err != nil || len(at.Entries) == 0 {
		return nil, err
	}
	return &chain.Violation{Cause: chain.CauseKeyClash, Commit: commit, Path: at.Entries[0].Path, OtherPath: directory + "/"}, nil
}

// checkTreeClashes refuses the clashes anywhere in the tree of branch.NewTip
// that are unmergeable under matcher. Unless oldMatcher is nil, it skips those
// that were unmergeable under oldMatcher.
func (e *Evaluation) checkTreeClashes(branch *chain.BranchPlan, matcher, oldMatcher *gitattr.Matcher) error {
	keys, err := e.listDuplicateKeys(branch.NewTip)
	if err != nil {
		return err
	}
	for _, key := range keys {
		at, err := e.ReadSnapshot(branch.NewTip, key)
		if err != nil {
			return err
		}
		contents := chain.AppendContents(nil, at)
		isRefused, err := e.IsUnmergeable(matcher.Lookup(key), contents...)
		if isRefused && oldMatcher != nil {
			var wasUnmergeable bool
			wasUnmergeable, err = e.IsUnmergeable(oldMatcher.Lookup(key), contents...)
			isRefused = !wasUnmergeable
		}
		if err == nil && isRefused && len(at.Entries) > 1 {
			err = e.addClash(branch, key, at)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// listDuplicateKeys returns every key that several files of commit have, and
// rarely another key. It keeps 8 bytes per file instead of the keys.
func (e *Evaluation) listDuplicateKeys(commit oid.ID) ([]filekey.Key, error) {
	var hashes []uint64
	err := e.History.Diff(oid.Zero, commit, func(change chain.Change) error {
		hashes = append(hashes, hashKey(filekey.FromPath(change.Path)))
		return nil
	})
	slices.Sort(hashes)
	duplicates := map[uint64]bool{}
	for index := 1; index < len(hashes); index++ {
		if hashes[index] == hashes[index-1] {
			duplicates[hashes[index]] = true
		}
	}
	if err != nil || len(duplicates) == 0 {
		return nil, err
	}
	var keys sets.Ordered[filekey.Key]
	err = e.History.Diff(oid.Zero, commit, func(change chain.Change) error {
		if key := filekey.FromPath(change.Path); duplicates[hashKey(key)] {
			keys.Add(key)
		}
		return nil
	})
	return keys.Values, err
}

func hashKey(key filekey.Key) uint64 {
	hash := fnv.New64a()
	hash.Write([]byte(key))
	return hash.Sum64()
}
