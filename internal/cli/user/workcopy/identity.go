package workcopy

import (
	"crypto/rand"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"
)

const (
	// identityFileName is in the Git directory, of which each worktree has its own.
	identityFileName = "causal-identity.json"
	// identitySize is the number of random bytes in an id. Ids are compared only
	// among one user's working copies.
	identitySize = 6
)

// Identity distinguishes a working copy from the user's others.
type Identity struct {
	// ID is 12 lowercase hexadecimal digits, so it is valid in a ref name.
	ID string
	// Description is "host:directory". It is for messages, and can change.
	Description string
}

// identityRecord is the stored id, and where its Git directory was at last use.
type identityRecord struct {
	ID           string `json:"id"`
	Host         string `json:"host"`
	GitDirectory string `json:"git_directory"`
	FileID       uint64 `json:"file_id"`
}

// GetIdentity returns the working copy's identity, and creates it on first use.
// Each worktree has its own, and so has a copy of the directory. Renaming the
// directory or the host keeps it.
func (c *Copy) GetIdentity() (Identity, error) {
	host, err := os.Hostname()
	if err != nil {
		return Identity{}, err
	}
	fileID, err := getFileID(c.gitDirectory)
	if err != nil {
		return Identity{}, err
	}
	id, err := resolveIdentity(identityRecord{Host: host, GitDirectory: c.gitDirectory, FileID: fileID})
	if err != nil {
		return Identity{}, fmt.Errorf("identify the working copy: %w", err)
	}
	return Identity{ID: id, Description: host + ":" + c.Root}, nil
}

// resolveIdentity returns the id of the Git directory that current describes.
func resolveIdentity(current identityRecord) (string, error) {
	path := filepath.Join(current.GitDirectory, identityFileName)
	stored, err := readIdentity(current.GitDirectory)
	current.ID = stored.ID
	if err != nil || current == stored {
		return stored.ID, err
	}
	// Concurrent first uses must agree on one id.
	fileLock := flock.New(path + ".lock")
	if err := fileLock.Lock(); err != nil {
		return "", err
	}
	defer fileLock.Close()
	stored, err = readIdentity(current.GitDirectory)
	if err != nil {
		return "", err
	}
	current.ID = stored.ID
	if !stored.isSameDirectory(current) {
		random := make([]byte, identitySize)
		_, _ = rand.Read(random) // It never fails.
		current.ID = hex.EncodeToString(random)
	}
	return current.ID, writeIdentity(path, current)
}

// isSameDirectory tells a directory that changed from a copy of it. Any one of
// host, path and file id changes in ordinary use: a laptop joins a network, the
// user renames a directory, a file system renumbers its files. A copy changes two.
func (r identityRecord) isSameDirectory(current identityRecord) bool {
	switch {
	case r.ID == "":
		return false
	case r.GitDirectory == current.GitDirectory:
		return r.Host == current.Host || r.FileID == current.FileID
	case r.Host != current.Host || r.FileID != current.FileID:
		return false
	}
	// A file system snapshot keeps file ids, but unlike a rename it leaves the original.
	originalInfo, originalError := os.Stat(r.GitDirectory)
	currentInfo, currentError := os.Stat(current.GitDirectory)
	if originalError != nil || currentError != nil || os.SameFile(originalInfo, currentInfo) {
		return true
	}
	originalID, _ := getFileID(r.GitDirectory) // On failure the zero id differs.
	return originalID != r.FileID
}

// readIdentity returns the zero record if the file is absent or corrupt.
func readIdentity(gitDirectory string) (identityRecord, error) {
	encoded, err := os.ReadFile(filepath.Join(gitDirectory, identityFileName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return identityRecord{}, err
	}
	var record identityRecord
	decodeError := json.Unmarshal(encoded, &record)
	random, idError := hex.DecodeString(record.ID)
	isValid := decodeError == nil && idError == nil && len(random) == identitySize
	if !isValid {
		return identityRecord{}, nil
	}
	return record, nil
}

// writeIdentity replaces path atomically. The caller holds its file lock.
func writeIdentity(path string, record identityRecord) error {
	file, err := os.Create(path + ".new")
	if err != nil {
		return err
	}
	encodeError := json.NewEncoder(file).Encode(record)
	if err := errors.Join(encodeError, file.Sync(), file.Close()); err != nil {
		return err
	}
	return os.Rename(file.Name(), path)
}
