// Package carry creates, finds and removes the commits with which "git causal lock --sync"
// takes edits from other branches. It reads and writes objects only, and moves no ref.
//
// A carry commit lies below the user's unpushed commits. Its Causal-Sync trailer names a
// record, stored in the clone, of the versions that it took. The trailer survives a rebase,
// so a carry is recognized wherever Git has moved it.
//
// Invariants:
//   - A version counts as carried only if it equals the record's. Anything that the user
//     amends or squashes into a carry commit is an edit, and is never removed.
//   - Removing the same files from the same history gives the same commits, so the server
//     recognizes a repeated submit.
package carry

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/atomicfile"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gitrepo/trees"
	"causal.example/causal/internal/cli/user/rewrite"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
)

const (
	// linkTrailer names the revision of a link that a commit takes over.
	linkTrailer = gitrepo.CarryTrailer
	// recordTrailer names the record of a carry commit.
	recordTrailer = api.SyncTrailer
	// recordIDSize is the number of bytes of a record's hash that name it.
	recordIDSize = 10
	// recordRetention is how long a record outlives its creation. A carry without
	// its record is an ordinary unpushed commit.
	recordRetention = 365 * 24 * time.Hour
)

// File is the version of a file that a carry takes.
type File struct {
	trees.File
	// PreviousID is the content that it replaced.
	PreviousID oid.ID
	// Revision, Author and Branch identify the edit. They are empty for an attributes file.
	Revision, Author, Branch string
	// IsRequested reports a file that the user asked to lock, as opposed to one that came along.
	IsRequested bool
	// IsMergeable reports a file that has no chain.
	IsMergeable bool
	// IsOnBranch reports an edit that the user's branch already has on the server.
	IsOnBranch bool
	// Dependencies are the carried files that are published whenever this one is.
	Dependencies []filekey.Key `json:"Needs"`
	// LocalBranch is the branch for which the carry was made. Create sets it.
	LocalBranch string
}

// GetKey returns the key of the file's path.
func (f File) GetKey() filekey.Key { return filekey.FromPath(f.Path) }

// Store reads and writes the carries of one clone.
type Store struct {
	repo *gitrepo.Repository
	// amendedRecordIDs has the records of the commits that replaced a carry, and lack its trailer. See FollowAmends.
	amendedRecordIDs map[oid.ID]string
}

// NewStore returns the store of the clone that workingCopy belongs to.
func NewStore(repo *gitrepo.Repository) Store { return Store{repo: repo} }

// Create returns a child of parent that takes files and changes nothing else. It keeps the spelling of parent,
// since another one would separate a file from its unchanged sidecars.
func (s Store) Create(ctx context.Context, parent oid.ID, files []File) (oid.ID, error) {
	files = slices.Clone(files)
	entries := make([]trees.File, len(files))
	for index, file := range files {
		path, err := rewrite.RespellPath(s.repo, parent, file.Path)
		if err != nil {
			return oid.Zero, err
		}
		file.Path, file.LocalBranch = path, s.repo.Branch
		entries[index], files[index] = file.File, file
	}
	tree, err := s.repo.Trees.GetRoot(parent)
	if err != nil {
		return oid.Zero, err
	}
	tree, err = s.repo.Trees.ReplaceFiles(tree, entries)
	if err != nil {
		return oid.Zero, err
	}
	recordID, err := s.writeRecord(files)
	if err != nil {
		return oid.Zero, err
	}
	return s.repo.GetCommitWriter().Create(ctx, tree, formatMessage(files, recordID), parent)
}

func formatMessage(files []File, recordID string) string {
	subject := "Take the latest " + explain.FormatName(files[0].Path)
	if len(files) > 1 {
		subject = fmt.Sprintf("Take the latest edits of %d files", len(files))
	}
	var trailers []string
	for _, file := range files {
		if !file.IsMergeable {
			trailers = append(trailers, linkTrailer+file.Revision+"\n")
		}
	}
	slices.Sort(trailers)
	return subject + "\n\n" + strings.Join(slices.Compact(trailers), "") + recordTrailer + recordID + "\n"
}

// IsCarryCommit reports whether commit was made by Store.Create, in any clone, or is a copy of such a commit.
func IsCarryCommit(commit *object.Commit) bool {
	return len(commit.Parents) == 1 && parseRecordID(commit.Message) != ""
}

// parseRecordID returns the record that a commit message names, or "".
func parseRecordID(message string) string {
	_, rest, _ := strings.Cut(message, "\n"+recordTrailer)
	recordID, _, _ := strings.Cut(rest, "\n")
	// The id becomes a file name, and anyone can write a message.
	decoded, err := hex.DecodeString(recordID)
	if err != nil || len(decoded) != recordIDSize {
		return ""
	}
	return recordID
}

// findRecordID returns the record of commit, whose id is id, or "".
func (s Store) findRecordID(id oid.ID, commit *object.Commit) string {
	return cmp.Or(parseRecordID(commit.Message), s.amendedRecordIDs[id])
}

func (s Store) getDirectory() string {
	return filepath.Join(s.repo.CommonDirectory, "causal", "carries")
}

// writeRecord stores files under their hash, and deletes the expired records.
func (s Store) writeRecord(files []File) (recordID string, err error) {
	encoded, err := api.MarshalJSON(files)
	if err != nil {
		return "", err
	}
	if err := atomicfile.CreateDirectory(s.getDirectory()); err != nil {
		return "", err
	}
	atomicfile.RemoveExpired(s.getDirectory(), recordRetention)
	hash := sha256.Sum256(encoded)
	recordID = hex.EncodeToString(hash[:recordIDSize])
	return recordID, atomicfile.WriteFile(filepath.Join(s.getDirectory(), recordID), encoded, 0o666)
}

// readRecord returns nil for a record that another clone wrote.
func (s Store) readRecord(recordID string) ([]File, error) {
	path := filepath.Join(s.getDirectory(), recordID)
	encoded, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	var files []File
	if err := api.UnmarshalJSON(encoded, &files); err != nil {
		return nil, fmt.Errorf("%s is corrupt; delete it: %w", path, err)
	}
	addMissingDependencies(files)
	return files, nil
}
