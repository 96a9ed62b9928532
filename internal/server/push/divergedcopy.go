package push

import (
	"bytes"
	"hash/crc32"
	"maps"
	"slices"

	"causal.example/causal/internal/git/gitproto"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/storage/gitstore"
	"causal.example/causal/internal/storage/state"
)

// A rebase keeps a commit's author, author time and subject, which are its identity. A commit with the identity of a diverged one
// and one of its paths is its copy. A branch can have such a commit too: the source of a diverged cherry-pick, or the version that
// its author has landed. Then only a change that the diverged commit makes, and no such commit does, shows a copy.

const (
	// maxMarkedPathCount bounds state.DivergedCommit.Changes.
	maxMarkedPathCount = 256
	// maxHashedBlobSize is the size in bytes above which a version is hashed by its id.
	maxHashedBlobSize = 1 << 20
	// maxSearchedCommitCount bounds one search of the branches for an identity.
	maxSearchedCommitCount = 50_000
)

// changeHashes is the type of state.DivergedCommit.Changes.
type changeHashes = map[uint32]uint32

// hashChanges returns up to maxMarkedPathCount changes of commit, which is no merge. isSelected takes the hash of a path.
func hashChanges(objects *evaluation.History, id oid.ID, commit *object.Commit, isSelected func(uint32) bool) (changeHashes, error) {
	hashes, parent := changeHashes{}, oid.Zero
	if len(commit.Parents) > 0 {
		parent = commit.Parents[0]
	}
	err := objects.Git.DiffCommits(objects.Context, parent, id, func(change gitstore.Change) error {
		pathHash := crc32.ChecksumIEEE([]byte(change.Path))
		if len(hashes) == maxMarkedPathCount || !isSelected(pathHash) {
			return nil
		}
		oldSum, err := sumLineHashes(objects.Git, change.Old)
		if err != nil {
			return err
		}
		newSum, err := sumLineHashes(objects.Git, change.New)
		hashes[pathHash] = newSum - oldSum
		return err
	})
	return hashes, err
}

// sumLineHashes returns a sum, so that the lines which a change keeps cancel out.
func sumLineHashes(git *gitstore.Reader, entry gitstore.Entry) (sum uint32, _ error) {
	if entry.ID.IsZero() {
		return 0, nil
	}
	idHash := crc32.ChecksumIEEE(entry.ID[:])
	if !entry.Mode.IsRegular() {
		return idHash, nil
	}
	if size, err := git.GetSize(entry.ID); err != nil || size > maxHashedBlobSize {
		return idHash, err
	}
	content, err := git.ReadBlob(entry.ID)
	for line := range bytes.Lines(content) {
		sum += crc32.ChecksumIEEE(line)
	}
	return sum, err
}

// markCopies records the identity of the diverged commit id as the caller's.
func markCopies(objects *evaluation.History, id oid.ID) error {
	commit, err := objects.Git.ReadCommit(id)
	// A cherry-pick of another author's commit shares its identity with that author's unpushed one.
	if err != nil || len(commit.Parents) > 1 || commit.Author.Email != commit.Committer.Email {
		return err
	}
	changes, err := hashChanges(objects, id, commit, func(uint32) bool { return true })
	if err != nil {
		return err
	}
	key := objects.Keys.DivergedCommits(formatCommitIdentity(commit))
	marks, _ := key.Get(objects.Txn)
	key.Put(objects.Txn, append(slices.Clip(marks), state.DivergedCommit{Pusher: objects.Request.Caller.Name, Changes: changes}))
	return nil
}

// findOriginalPusher returns the pusher of the diverged commit of which id is a copy, or "".
func findOriginalPusher(objects *evaluation.History, id oid.ID) (string, error) {
	if _, hasMarks := objects.Keys.DivergenceEpoch().Get(objects.Reader); !hasMarks {
		return "", nil
	}
	commit, err := objects.Git.ReadCommit(id)
	if err != nil || len(commit.Parents) > 1 {
		return "", err
	}
	marks, _ := objects.Keys.DivergedCommits(formatCommitIdentity(commit)).Get(objects.Reader)
	for _, mark := range marks {
		if isCopy, err := isCopyOfMark(objects, id, commit, mark); isCopy || err != nil {
			return mark.Pusher, err
		}
	}
	return "", nil
}

func isCopyOfMark(objects *evaluation.History, id oid.ID, commit *object.Commit, mark state.DivergedCommit) (bool, error) {
	isMarked := func(pathHash uint32) bool {
		_, exists := mark.Changes[pathHash]
		return exists
	}
	changes, err := hashChanges(objects, id, commit, isMarked)
	if err != nil || len(changes) == 0 {
		return false, err
	}
	published, err := findPublishedVersions(objects, commit)
	if err != nil {
		return false, err
	}
	hasPublishedVersion := false
	maps.DeleteFunc(changes, func(pathHash, changeHash uint32) bool { return mark.Changes[pathHash] != changeHash })
	for versionID, version := range published {
		versionChanges, err := hashChanges(objects, versionID, version, isMarked)
		if err != nil {
			return false, err
		}
		for pathHash, changeHash := range versionChanges {
			hasPublishedVersion = true
			if changes[pathHash] == changeHash {
				delete(changes, pathHash)
			}
		}
	}
	return !hasPublishedVersion || len(changes) > 0, nil
}

// findPublishedVersions returns the commits of the branches that have the identity of commit. None was committed before its author time.
func findPublishedVersions(objects *evaluation.History, commit *object.Commit) (map[oid.ID]*object.Commit, error) {
	tipsByRef := map[string]oid.ID{}
	for ref := range objects.Keys.Refs(state.BranchPrefix).Scan(objects.View) {
		tipsByRef[ref.Name] = ref.Tip
	}
	maps.Copy(tipsByRef, objects.PendingTips)
	var tips []oid.ID
	for refName, tip := range tipsByRef {
		if !publishesCommits(gitproto.Command{Ref: refName, New: tip}) {
			continue
		}
		isReceived, err := objects.LocalObjects.HasReceivedObject(objects.Context, objects.Request.Repository, tip)
		if err != nil {
			return nil, err
		}
		if isReceived || objects.Git.HasObject(tip) {
			tips = append(tips, tip)
		}
	}
	versions, identity, searchedCount := map[oid.ID]*object.Commit{}, formatCommitIdentity(commit), 0
	_, err := objects.Git.ListCommits(objects.Context, tips, func(id oid.ID) (bool, error) {
		other, err := objects.Git.ReadCommit(id)
		if err != nil {
			return false, err
		}
		if len(other.Parents) < 2 && other.Author.Time.Equal(commit.Author.Time) && formatCommitIdentity(other) == identity {
			versions[id] = other
		}
		searchedCount++
		return other.Committer.Time.Before(commit.Author.Time) || searchedCount > maxSearchedCommitCount, nil
	})
	return versions, err
}
