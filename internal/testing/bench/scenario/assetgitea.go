package scenario

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"strings"

	"causal.example/causal/internal/testing/bench/assets"
	"causal.example/causal/internal/testing/bench/gitea"
	"causal.example/causal/internal/testing/bench/protocol"
)

// runWithGitea calls run with a new Gitea server that has two users, and a directory for their clones. It does nothing without GiteaExecutable.
func (s *session) runWithGitea(ctx context.Context, run func(address string, users []*protocol.User, directory string) error) (err error) {
	if s.options.GiteaExecutable == "" {
		return nil
	}
	directory, err := os.MkdirTemp("", "causal-gitea-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	server, err := gitea.Start(s.options.GiteaExecutable, directory, func(commandLine ...string) *exec.Cmd {
		return exec.CommandContext(ctx, commandLine[0], commandLine[1:]...)
	})
	if err != nil {
		return err
	}
	defer server.Stop()
	users, err := server.CreateAccounts(ctx, 2)
	if err != nil {
		return err
	}
	return run(server.Address, users, directory)
}

func formatGiteaURL(address string, user *protocol.User) string {
	return fmt.Sprintf("http://%s:%s@%s%s.git", user.Name, user.Token, address, gitea.RepositoryPath)
}

// measureGitea repeats the edits with stock Git and Git LFS on one Gitea server, across the same client links.
func (a *assetBenchmark) measureGitea(ctx context.Context) error {
	return a.runWithGitea(ctx, func(address string, users []*protocol.User, directory string) error {
		var err error
		stockTeams := map[*assetTeam]*assetTeam{}
		for _, team := range a.teams {
			if stockTeams[team], err = cloneFromGitea(ctx, team, address, users, directory); err != nil {
				return err
			}
		}
		_, _, err = a.runEdits(ctx, "crunch with Gitea", func(ctx context.Context, team *assetTeam, fileIndex, version int) error {
			return a.editOnGitea(ctx, stockTeams[team], fileIndex, version)
		})
		return err
	})
}

// cloneFromGitea returns a copy of team whose artists have clones below directory, of a new branch with only the
// team's files. Those start empty, since Git LFS makes no use of a previous version.
func cloneFromGitea(ctx context.Context, team *assetTeam, address string, users []*protocol.User, directory string) (*assetTeam, error) {
	stock, branch := *team, path.Base(team.directory)
	for index, artist := range team.artists {
		linkURL, err := artist.listen("http://" + address)
		if err != nil {
			return nil, err
		}
		member, clone := *artist, *artist.workingCopy
		member.workingCopy, stock.artists[index] = &clone, &member
		clone.directory = filepath.Join(directory, clone.user.Name)
		clone.gitURL = formatGiteaURL(strings.TrimPrefix(linkURL, "http://"), users[index])
		if err := os.MkdirAll(filepath.Join(clone.directory, team.directory), 0o700); err != nil {
			return nil, err
		}
		err = clone.runGit(ctx, []string{"init", "--initial-branch", branch}, []string{"remote", "add", "origin", clone.gitURL},
			[]string{"lfs", "install", "--local"}, []string{"config", "lfs.locksverify", "true"})
		if err != nil {
			return nil, err
		}
	}
	first, second := stock.artists[0], stock.artists[1]
	for _, file := range team.files {
		if err := first.writeFile(file.Path, strings.NewReader("")); err != nil {
			return nil, err
		}
	}
	err := first.runGit(ctx, []string{"lfs", "track", "--lockable", "*.uasset"}, []string{"add", "."},
		[]string{"commit", "-m", "Add the files"}, []string{"push", "--set-upstream", "origin", branch})
	if err != nil {
		return nil, err
	}
	return &stock, second.runGit(ctx, []string{"remote", "set-branches", "origin", branch}, []string{"fetch"}, []string{"checkout", branch})
}

// editOnGitea is editFile with stock commands, and without the build machine.
func (a *assetBenchmark) editOnGitea(ctx context.Context, team *assetTeam, fileIndex, version int) (err error) {
	file := *team.files[fileIndex]
	file.version = version
	editor, colleague := team.getRoles(fileIndex, version)
	lock, unlock := []string{"lfs", "lock", file.Path}, []string{"lfs", "unlock", file.Path}
	if err := editor.runGit(ctx, lock); err != nil {
		return err
	}
	if file.oid, err = editor.writeVersion(file.Path, &file, version); err != nil {
		return err
	}
	err = editor.measureGit(ctx, &a.statistics, assets.GiteaSubmit, &file,
		[]string{"add", file.Path}, []string{"commit", "-m", "Edit"}, []string{"push"}, unlock)
	if err != nil {
		return err
	}
	if err := colleague.measureGit(ctx, &a.statistics, assets.GiteaSync, &file, []string{"pull", "--ff-only"}, lock); err != nil {
		return err
	}
	return colleague.runGit(ctx, unlock)
}
