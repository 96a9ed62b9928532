package chain

import (
	"cmp"
	"hash/fnv"
	"slices"
	"strings"

	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/gitattr"
	"causal.example/causal/internal/git/oid"
)

// checkClash refuses a commit that has several paths with one unmergeable key.
// It tolerates a clash that the commit takes unchanged from a parent or from
// the trunk, because an import can leave one behind.
func (e *evaluation) checkClash(step *step, chain *fileChain, change fileChange) error {
	entries := change.result.entries
	if len(entries) < 2 {
		return nil
	}
	trunk, err := e.readSnapshot(step.scope.TrunkTip, change.key)
	isInherited := func(source snapshot) bool { return slices.Equal(source.entries, entries) }
	parents := change.parents
	if step.spansUpdate {
		parents = parents[:1] // An update must not spread another branch's clash.
	}
	if err != nil || isInherited(trunk) || slices.ContainsFunc(parents, isInherited) {
		return err
	}
	isUnmergeable, err := chain.isUnmergeable(change.result)
	if isUnmergeable {
		return cmp.Or(err, e.addClash(step.branch, change.key, change.result))
	}
	return err
}

func (e *evaluation) addClashViolation(branch *BranchPlan, key filekey.Key, clash Violation) error {
	commit, err := e.History.ReadCommit(clash.Commit)
	if err != nil {
		return err
	}
	clash.IsRootCommit = len(commit.Parents) == 0
	e.addViolation(branch, key, clash)
	return nil
}

func (e *evaluation) addClash(branch *BranchPlan, key filekey.Key, at snapshot) error {
	return e.addClashViolation(branch, key, Violation{
		Cause: CauseKeyClash, Commit: at.commit, Path: at.entries[0].Path, OtherPath: at.entries[1].Path,
	})
}

// checkDirectoryClashes applies checkDirectoryClash to each path that step creates, and to its parent directories.
func (e *evaluation) checkDirectoryClashes(step *step) error {
	if e.isImport {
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
func (e *evaluation) checkDirectoryClash(step *step, key filekey.Key) error {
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
	isInherited, err := containsMatch(append([]oid.ID{step.scope.TrunkTip}, parents...), func(source oid.ID) (bool, error) {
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
func (e *evaluation) findDirectoryClash(commit oid.ID, key filekey.Key) (*Violation, error) {
	if commit.IsZero() {
		return nil, nil
	}
	directory, err := e.History.FindDirectory(commit, key)
	if err != nil || directory == "" {
		return nil, err
	}
	at, err := e.readSnapshot(commit, key)
	if err != nil || len(at.entries) == 0 {
		return nil, err
	}
	return &Violation{Cause: CauseKeyClash, Commit: commit, Path: at.entries[0].Path, OtherPath: directory + "/"}, nil
}

// checkTreeClashes refuses the clashes anywhere in the tree of branch.NewTip
// that are unmergeable under matcher. Unless oldMatcher is nil, it skips those
// that were unmergeable under oldMatcher.
func (e *evaluation) checkTreeClashes(branch *BranchPlan, matcher, oldMatcher *gitattr.Matcher) error {
	keys, err := e.listDuplicateKeys(branch.NewTip)
	if err != nil {
		return err
	}
	for _, key := range keys {
		at, err := e.readSnapshot(branch.NewTip, key)
		if err != nil {
			return err
		}
		contents := appendContents(nil, at)
		isRefused, err := e.isUnmergeable(matcher.Lookup(key), contents...)
		if isRefused && oldMatcher != nil {
			var wasUnmergeable bool
			wasUnmergeable, err = e.isUnmergeable(oldMatcher.Lookup(key), contents...)
			isRefused = !wasUnmergeable
		}
		if err == nil && isRefused && len(at.entries) > 1 {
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
func (e *evaluation) listDuplicateKeys(commit oid.ID) ([]filekey.Key, error) {
	var hashes []uint64
	err := e.History.Diff(oid.Zero, commit, func(change Change) error {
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
	var keys orderedSet[filekey.Key]
	err = e.History.Diff(oid.Zero, commit, func(change Change) error {
		if key := filekey.FromPath(change.Path); duplicates[hashKey(key)] {
			keys.add(key)
		}
		return nil
	})
	return keys.values, err
}

func hashKey(key filekey.Key) uint64 {
	hash := fnv.New64a()
	hash.Write([]byte(key))
	return hash.Sum64()
}
