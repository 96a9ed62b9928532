package testcluster

import (
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"

	"causal.example/causal/client"
	"causal.example/causal/internal/cli/admin/devcluster"
)

// Attributes is the .gitattributes file that Seed commits.
const Attributes = "*.uasset filter=lfs diff=lfs merge=lfs -text lockable\n*.umap filter=lfs diff=lfs merge=lfs -text lockable\n"

// GitConfigFormat is a user's global Git configuration, given the user name.
const GitConfigFormat = `[user]
	name = %[1]s
	email = %[1]s@example.com
[init]
	defaultBranch = main
[pull]
	rebase = false
[credential]
	helper = store
[maintenance]
	auto = false
[gc]
	auto = 0
[filter "lfs"]
	clean = git-lfs clean -- %%f
	smudge = git-lfs smudge -- %%f
	process = git-lfs filter-process
	required = true
[lfs]
	locksverify = false
	setlockablereadonly = false
[causal]
	autosetup = false
	related = without
`

var repositoryCount atomic.Int64

// Repository is a repository in which alice, bob and carol have the write role.
type Repository struct {
	Name    string
	cluster *Cluster
}

// NewRepository creates an empty repository with a unique name.
func (c *Cluster) NewRepository() *Repository {
	c.t.Helper()
	name := fmt.Sprintf("test-%d", repositoryCount.Add(1))
	if err := c.CreateRepository(c.t.Context(), name); err != nil {
		c.t.Fatal(err)
	}
	return c.GetRepository(name)
}

// GetRepository returns a handle on an existing repository.
func (c *Cluster) GetRepository(name string) *Repository { return &Repository{Name: name, cluster: c} }

// NewUserShell returns a shell whose HOME has user's Git identity, the LFS
// filter, and stored credentials for every replica.
func (c *Cluster) NewUserShell(user string) *Shell {
	c.t.Helper()
	RequireProgram(c.t, "git-lfs", "apt-get install git-lfs")
	var credentials strings.Builder
	for _, replica := range c.Replicas {
		scheme, host, _ := strings.Cut(replica.URL, "://")
		fmt.Fprintln(&credentials, &url.URL{Scheme: scheme, Host: host, User: url.UserPassword(user, c.Tokens[user])})
	}
	shell := NewShell(c.t)
	shell.Environment = append(shell.Environment, c.ShellEnvironment...)
	shell.WriteFile(filepath.Join(shell.Home, ".gitconfig"), fmt.Sprintf(GitConfigFormat, user))
	shell.WriteFile(filepath.Join(shell.Home, ".git-credentials"), credentials.String())
	return shell
}

// GetURL returns the repository's Git URL at one replica, without credentials.
func (r *Repository) GetURL(replicaName string) string {
	return r.cluster.GetReplica(replicaName).URL + "/" + r.Name + ".git"
}

// NewClient returns a client that makes one attempt at one replica.
func (r *Repository) NewClient(user, replicaName string) *client.Client {
	r.cluster.t.Helper()
	return r.cluster.NewClient(user, replicaName, r.Name)
}

// Clone returns a shell in user's new clone from one replica, with the LFS hooks.
func (r *Repository) Clone(user, replicaName string, cloneFlags ...string) *Shell {
	r.cluster.t.Helper()
	shell := r.cluster.NewUserShell(user)
	shell.RunGit(append([]string{"clone", "--quiet", r.GetURL(replicaName), "."}, cloneFlags...)...)
	// The LFS filter has installed the hooks if the checkout had an LFS file.
	if _, err := os.Stat(shell.GetPath(".git/hooks/pre-push")); err != nil && len(cloneFlags) == 0 {
		shell.RunGit("lfs", "update")
	}
	return shell
}

// Seed pushes the first commit of main as the admin: Attributes, unless files
// has its own .gitattributes, and files by path. It returns the commit's id.
func (r *Repository) Seed(files map[string]string) string {
	r.cluster.t.Helper()
	shell := r.Clone(devcluster.AdminName, r.cluster.Replicas[0].Name)
	shell.WriteFile(".gitattributes", Attributes)
	for path, content := range files {
		shell.WriteFile(path, content)
	}
	shell.RunGit("add", "--all")
	shell.RunGit("commit", "--quiet", "--message", "Add the first files")
	shell.RunGit("push", "--quiet", "origin", "HEAD:refs/heads/main")
	return shell.GetRevision("HEAD")
}

// AddDeletedFile pushes a commit to main that creates the unmergeable file at path, and one that deletes
// it. The file then has a chain, and so can be locked even if no tip may have its name.
func (r *Repository) AddDeletedFile(path string) {
	r.cluster.t.Helper()
	shell := r.Clone(devcluster.AdminName, r.cluster.Replicas[0].Name)
	shell.WriteFile(path, "content")
	shell.RunGit("add", "--all")
	shell.RunGit("commit", "--quiet", "--message", "Add a file")
	shell.RunGit("revert", "--no-edit", "HEAD")
	shell.RunGit("push", "--quiet")
}
