// Package gittest creates repositories with the git program on the PATH, for tests that compare code with it.
package gittest

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/oid"
)

// Repository is a working tree that the machine's Git configuration does not affect.
type Repository struct {
	Git gitcli.Runner
	t   testing.TB
}

// Init runs "git init" with options in a temporary directory. The first branch is main.
func Init(t testing.TB, options ...string) Repository {
	t.Helper()
	directory := t.TempDir()
	r := Repository{t: t, Git: gitcli.Runner{Directory: directory}.
		WithEnvironment("GIT_CONFIG_NOSYSTEM=1", "GIT_CONFIG_GLOBAL="+os.DevNull).WithSetting("gc.auto", "0").
		WithSetting("maintenance.auto", "false").WithSetting("user.name", "Alice").WithSetting("user.email", "alice@studio.example")}
	r.Run(append([]string{"init", "--initial-branch=main"}, options...)...)
	return r
}

// At returns the repository in directory, such as a clone of r.
func (r Repository) At(directory string) Repository {
	r.Git.Directory = directory
	return r
}

// WithInput sets the standard input of the result's commands.
func (r Repository) WithInput(input string) Repository {
	r.Git = r.Git.WithInput(input)
	return r
}

// GetPath returns the absolute path of a file of the working tree or of ".git".
func (r Repository) GetPath(relativePath string) string {
	return filepath.Join(r.Git.Directory, filepath.FromSlash(relativePath))
}

// Run returns the output of a git command that must succeed.
func (r Repository) Run(arguments ...string) string {
	r.t.Helper()
	output, err := r.Git.Read(r.t.Context(), arguments...)
	require.NoError(r.t, err)
	return output
}

// ListIDs returns the object ids that a git command prints. Exit code 1 means that there are none.
func (r Repository) ListIDs(arguments ...string) []oid.ID {
	r.t.Helper()
	output, err := r.Git.Read(r.t.Context(), arguments...)
	if !gitcli.HasExitCode(err, 1) {
		require.NoError(r.t, err)
	}
	ids, err := oid.ParseAll(output)
	require.NoError(r.t, err)
	return ids
}

// ReadID returns the one object id that a git command prints.
func (r Repository) ReadID(arguments ...string) oid.ID {
	r.t.Helper()
	ids := r.ListIDs(arguments...)
	require.Len(r.t, ids, 1)
	return ids[0]
}

// WriteFile creates a file and its directories.
func (r Repository) WriteFile(relativePath, content string) {
	r.t.Helper()
	require.NoError(r.t, os.MkdirAll(filepath.Dir(r.GetPath(relativePath)), 0o777))
	require.NoError(r.t, os.WriteFile(r.GetPath(relativePath), []byte(content), 0o666))
}

// CommitAll commits the working tree, and returns the commit.
func (r Repository) CommitAll() oid.ID {
	r.t.Helper()
	r.Run("add", "--all")
	r.Run("commit", "--allow-empty", "--message=Edit")
	return r.ReadID("rev-parse", "HEAD")
}

// ParseID decodes an object id that must be valid.
func (r Repository) ParseID(text string) oid.ID {
	r.t.Helper()
	id, err := oid.Parse(text)
	require.NoError(r.t, err)
	return id
}
