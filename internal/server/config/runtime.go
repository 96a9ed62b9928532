package config

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
)

// PrepareWitnessPath creates the runtime directory, and returns the path of the log's witness in it.
// Replicas may share that directory.
func (c *Config) PrepareWitnessPath() (string, error) {
	serviceDirectory, _, _ := strings.Cut(os.Getenv("RUNTIME_DIRECTORY"), ":")
	directory := cmp.Or(c.RuntimeDirectory, serviceDirectory, getUserRuntimeDirectory())
	err := os.MkdirAll(directory, 0o700)
	if err == nil && directory == getUserRuntimeDirectory() {
		err = checkPrivateDirectory(directory)
	}
	if err != nil {
		return "", fmt.Errorf("the runtime directory is unusable, so set runtime_dir to another one: %w", err)
	}
	pathHash := sha256.Sum256([]byte(filepath.Clean(c.DataDirectory)))
	return filepath.Join(directory, fmt.Sprintf("%s-%x.witness", c.Name, pathHash[:8])), nil
}

// getUserRuntimeDirectory avoids XDG_RUNTIME_DIR, which depends on the login session and ends with it.
func getUserRuntimeDirectory() string {
	parent := os.TempDir()
	if runtime.GOOS == "linux" {
		parent = "/dev/shm"
	}
	return filepath.Join(parent, fmt.Sprintf("causald-%d", os.Geteuid()))
}

// checkPrivateDirectory refuses a path that another user has created first in a shared parent directory.
func checkPrivateDirectory(path string) error {
	info, err := os.Lstat(path)
	if err != nil {
		return err
	}
	status, hasOwner := info.Sys().(*syscall.Stat_t)
	if !info.IsDir() || info.Mode().Perm()&0o022 != 0 || !hasOwner || int(status.Uid) != os.Geteuid() {
		return fmt.Errorf("%s is not a directory that only user %d can write", path, os.Geteuid())
	}
	return nil
}

// checkRuntimeDirectory needs absolute paths.
func (c *Config) checkRuntimeDirectory() error {
	if relative, err := filepath.Rel(c.DataDirectory, c.RuntimeDirectory); err == nil && filepath.IsLocal(relative) {
		return fmt.Errorf("runtime_dir %s is inside data_dir, so it could not reveal a rollback of that directory", c.RuntimeDirectory)
	}
	return nil
}
