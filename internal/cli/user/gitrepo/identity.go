package gitrepo

import (
	"crypto/rand"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"causal.example/causal/internal/cli/user/atomicfile"
	"causal.example/causal/internal/cli/user/worktree"
)

const (
	// identityFileName is in the Git directory, of which each worktree has its own.
	identityFileName = "causal-identity.json"
	// identityLockName is never written, so its change time is that of its creation or of a later chown.
	identityLockName = identityFileName + ".lock"
	// identitySize is the number of random bytes in an id. Ids are compared only
	// among one user's working copies.
	identitySize = 6
	// maxIdentityRecords limits the records in an identity file.
	maxIdentityRecords = 16
)

// Identity distinguishes a working copy from the user's others.
type Identity struct {
	// ID is 12 lowercase hexadecimal digits, so it is valid in a ref name.
	ID string
	// Description is "host:directory". It is for messages, and can change.
	Description string
}

// identityRecord is an id, and the Git directory as one mount showed it at last use.
type identityRecord struct {
	ID           string `json:"id"`
	Host         string `json:"host"`
	GitDirectory string `json:"git_directory"`
	FileID       uint64 `json:"file_id"`
	// ChangeTime is that of identityLockName in microseconds, or 0 if it is unknown.
	ChangeTime int64 `json:"change_time,omitempty"`
}

// identityFile has one record for each file id that the Git directory had, so that
// a mount which is taken for a copy cannot replace the id of the others.
type identityFile struct {
	identityRecord
	// Earlier has the other records, newest first.
	Earlier []identityRecord `json:"earlier,omitempty"`
}

// GetIdentity returns the working copy's identity, and creates it on first use.
// Each worktree has its own, and so has a copy of the directory. It is the same
// after a rename, and under another host name or mount path, as in a container.
func (repo *Repository) GetIdentity() (Identity, error) {
	host, err := os.Hostname()
	if err != nil {
		return Identity{}, err
	}
	fileID, err := getFileID(repo.GitDirectory)
	if err != nil {
		return Identity{}, err
	}
	id, err := resolveIdentity(identityRecord{Host: host, GitDirectory: repo.GitDirectory, FileID: fileID})
	if err != nil {
		return Identity{}, fmt.Errorf("identify the working copy: %w", err)
	}
	return Identity{ID: id, Description: host + ":" + repo.Root}, nil
}

// FindOriginalWorktree returns the linked worktree of which the working copy is a copy, or "".
// Such a copy has the HEAD, the index and the identity of the original.
func (repo *Repository) FindOriginalWorktree() string {
	content, err := os.ReadFile(filepath.Join(repo.GitDirectory, "gitdir"))
	if err != nil || repo.GitDirectory == repo.CommonDirectory {
		return ""
	}
	original := filepath.Dir(resolveGitLink(repo.GitDirectory, string(content)))
	link, err := os.ReadFile(filepath.Join(original, ".git"))
	if err != nil || worktree.IsSameFile(original, repo.Root) ||
		!worktree.IsSameFile(resolveGitLink(original, strings.TrimPrefix(string(link), "gitdir: ")), repo.GitDirectory) {
		return ""
	}
	return original
}

// resolveGitLink returns the path in line, which may be relative to directory.
func resolveGitLink(directory, line string) string {
	target := filepath.FromSlash(strings.TrimRight(line, "\r\n"))
	if filepath.IsAbs(target) {
		return target
	}
	return filepath.Join(directory, target)
}

// resolveIdentity returns the id of the Git directory that current describes.
func resolveIdentity(current identityRecord) (string, error) {
	current, records, err := matchIdentity(current)
	if err != nil || slices.Contains(records, current) {
		return current.ID, err
	}
	id, err := recordIdentity(current)
	if err != nil && current.ID != "" {
		return current.ID, nil // A read-only mount has the id without a record of its own.
	}
	return id, err
}

// matchIdentity returns the stored records, and current with its ChangeTime and the id of the first that matches.
func matchIdentity(current identityRecord) (identityRecord, []identityRecord, error) {
	records, err := readIdentityRecords(current.GitDirectory)
	current.ID, current.ChangeTime = "", getChangeTime(filepath.Join(current.GitDirectory, identityLockName))
	// A copy changes both the file id and the change time. A mount can change the first, and chown the second.
	matchers := []func(identityRecord) bool{current.isSameInode, current.isRenumbered, current.isSameLocation}
	for _, isMatch := range matchers {
		if index := slices.IndexFunc(records, isMatch); index >= 0 {
			current.ID = records[index].ID
			break
		}
	}
	return current, records, err
}

// recordIdentity stores current with the id that it matches, or with a new one, and returns that id.
func recordIdentity(current identityRecord) (string, error) {
	// Concurrent first uses must agree on one id.
	fileLock := atomicfile.NewLock(filepath.Join(current.GitDirectory, identityLockName))
	if err := fileLock.Lock(); err != nil {
		return "", err
	}
	defer fileLock.Close()
	current, records, err := matchIdentity(current)
	if err != nil {
		return "", err
	}
	if current.ID == "" {
		random := make([]byte, identitySize)
		_, _ = rand.Read(random) // It never fails.
		current.ID = hex.EncodeToString(random)
	}
	records = slices.DeleteFunc(records, func(record identityRecord) bool { return record.FileID == current.FileID })
	content := identityFile{identityRecord: current, Earlier: records[:min(len(records), maxIdentityRecords-1)]}
	return current.ID, atomicfile.WriteJSON(filepath.Join(current.GitDirectory, identityFileName), content)
}

// isSameInode reports the stored directory, under any path and host name.
func (r identityRecord) isSameInode(stored identityRecord) bool {
	if r.FileID != stored.FileID {
		return false
	}
	// A file system snapshot keeps file ids, but unlike a rename it leaves the original.
	originalInfo, originalError := os.Stat(stored.GitDirectory)
	currentInfo, currentError := os.Stat(r.GitDirectory)
	if originalError != nil || currentError != nil || os.SameFile(originalInfo, currentInfo) {
		return true
	}
	originalID, _ := getFileID(stored.GitDirectory) // On failure the zero id differs.
	return originalID != stored.FileID
}

// isRenumbered reports the stored directory on a mount that assigns its own file ids.
func (r identityRecord) isRenumbered(stored identityRecord) bool {
	return r.FileID != stored.FileID && r.ChangeTime != 0 && r.ChangeTime == stored.ChangeTime
}

// isSameLocation reports a directory that has replaced the stored one, as after a restore from a backup.
func (r identityRecord) isSameLocation(stored identityRecord) bool {
	return r.Host == stored.Host && r.GitDirectory == stored.GitDirectory
}

// readIdentityRecords returns the records, newest first, or none if the file is absent or corrupt.
func readIdentityRecords(gitDirectory string) ([]identityRecord, error) {
	encoded, err := os.ReadFile(filepath.Join(gitDirectory, identityFileName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var content identityFile
	_ = json.Unmarshal(encoded, &content) // A corrupt file leaves no valid id.
	records := append([]identityRecord{content.identityRecord}, content.Earlier...)
	return slices.DeleteFunc(records, func(record identityRecord) bool {
		random, idError := hex.DecodeString(record.ID)
		return idError != nil || len(random) != identitySize
	}), nil
}
