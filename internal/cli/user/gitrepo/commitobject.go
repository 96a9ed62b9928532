package gitrepo

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
)

// CarryTrailer precedes the revision whose links a commit carries, in its message.
const CarryTrailer = "Causal-Carry: "

func HasCarryTrailer(message string) bool { return strings.Contains(message, CarryTrailer) }

// AddCarryTrailers returns message with a trailer for each of revisions that has none.
func AddCarryTrailers(message string, revisions []string) string {
	var trailers strings.Builder
	for _, revision := range revisions {
		if !strings.Contains(message, CarryTrailer+revision) {
			trailers.WriteString(CarryTrailer + revision + "\n")
		}
	}
	if trailers.Len() == 0 {
		return message
	}
	return strings.TrimRight(message, "\n") + "\n\n" + trailers.String()
}

// CreateCommit stores a commit by the current user, without moving any ref. It is signed if commit.gpgsign is set.
func (repo *Repository) CreateCommit(ctx context.Context, tree oid.ID, message string, parents ...oid.ID) (oid.ID, error) {
	return repo.CommitTree(ctx, repo.Git.WithInput(message), tree, parents...)
}

// CreateTemporaryCommit stores a commit that no branch will contain, so it never asks for a signing key.
func (repo *Repository) CreateTemporaryCommit(ctx context.Context, tree oid.ID, message string, parents ...oid.ID) (oid.ID, error) {
	return ReadID(ctx, repo.Git.WithInput(message), listCommitTreeArguments(tree, parents)...)
}

// CommitTree runs "git commit-tree", which by itself ignores commit.gpgsign. The input of git is the message.
func (repo *Repository) CommitTree(ctx context.Context, git gitcli.Runner, tree oid.ID, parents ...oid.ID) (oid.ID, error) {
	arguments := listCommitTreeArguments(tree, parents)
	switch isEnabled, err := repo.IsSigningEnabled(ctx); {
	case err != nil:
		return oid.Zero, err
	case isEnabled:
		arguments = append(arguments, "-S")
	}
	return ReadID(ctx, git, arguments...)
}

func listCommitTreeArguments(tree oid.ID, parents []oid.ID) []string {
	arguments := []string{"commit-tree", tree.String()}
	for _, parent := range parents {
		arguments = append(arguments, "-p", parent.String())
	}
	return arguments
}

// IsSigningEnabled returns commit.gpgsign. It starts no process if that is unset.
func (repo *Repository) IsSigningEnabled(ctx context.Context) (bool, error) {
	if repo.Config.Get("commit.gpgsign") == "" {
		return false, nil
	}
	value, err := repo.Git.Read(ctx, "config", "--type=bool", "--get", "commit.gpgsign")
	return value == "true", err
}

// CopyCommit stores a commit with the author and message of original. If commit.gpgsign is set, it is
// signed, and its committer is the current user, whose identity selects the key.
func (repo *Repository) CopyCommit(ctx context.Context, original *object.Commit, tree oid.ID, parents ...oid.ID) (oid.ID, error) {
	switch isEnabled, err := repo.IsSigningEnabled(ctx); {
	case err != nil:
		return oid.Zero, err
	case !isEnabled:
		return repo.CopyUnsigned(ctx, original, tree, parents...)
	}
	copied := *original
	copied.Parents = parents
	if err := copied.AdvanceCommitTime(repo.ReadCommit); err != nil {
		return oid.Zero, err
	}
	git := repo.Git.WithInput(copied.Message).WithSetting("i18n.commitEncoding", cmp.Or(copied.Encoding, "UTF-8")).WithEnvironment(
		"GIT_AUTHOR_NAME="+copied.Author.Name, "GIT_AUTHOR_EMAIL="+copied.Author.Email,
		"GIT_AUTHOR_DATE="+formatGitDate(copied.Author.Time), "GIT_COMMITTER_DATE="+formatGitDate(copied.Committer.Time))
	return ReadID(ctx, git, append(listCommitTreeArguments(tree, parents), "-S")...)
}

func formatGitDate(date time.Time) string {
	return fmt.Sprintf("@%d %s", date.Unix(), date.Format("-0700"))
}

// CopyUnsigned is CopyCommit regardless of commit.gpgsign. Equal arguments give equal commits.
func (repo *Repository) CopyUnsigned(
	ctx context.Context, original *object.Commit, tree oid.ID, parents ...oid.ID,
) (oid.ID, error) {
	copied := *original
	copied.Tree, copied.Parents = tree, parents
	if err := copied.AdvanceCommitTime(repo.ReadCommit); err != nil {
		return oid.Zero, err
	}
	ids, err := repo.WriteObjects(ctx, object.TypeCommit, copied.Encode())
	if err != nil {
		return oid.Zero, err
	}
	return ids[0], nil
}

func GetFirst(ids []oid.ID) oid.ID {
	if len(ids) == 0 {
		return oid.Zero
	}
	return ids[0]
}

// LookUpVersions returns the file at path in each of commits.
func (repo *Repository) LookUpVersions(path string, commits ...oid.ID) ([]File, error) {
	versions := make([]File, len(commits))
	for index, commit := range commits {
		var err error
		versions[index], err = repo.LookUpFile(commit, path)
		if err != nil {
			return nil, err
		}
	}
	return versions, nil
}

// LookUpFiles returns the file at each of paths in commit.
func (repo *Repository) LookUpFiles(commit oid.ID, paths []string) ([]File, error) {
	files := make([]File, len(paths))
	for index, path := range paths {
		var err error
		files[index], err = repo.LookUpFile(commit, path)
		if err != nil {
			return nil, err
		}
	}
	return files, nil
}

// ListDifferentPaths returns the paths of Diff.
func (repo *Repository) ListDifferentPaths(ctx context.Context, from, to oid.ID) ([]string, error) {
	differences, err := repo.Diff(ctx, from, to)
	paths := make([]string, len(differences))
	for index, difference := range differences {
		paths[index] = difference.New.Path
	}
	return paths, err
}

// FindBranchOf returns the server's branch whose tip is nearest above commit, or "" if none has it.
func (repo *Repository) FindBranchOf(ctx context.Context, commit oid.ID, excludedPrefixes ...string) (string, error) {
	arguments := []string{"name-rev", "--name-only", "--refs=" + repo.GetTrackingRef("*"), "--exclude=" + repo.GetTrackingRef("HEAD")}
	for _, prefix := range excludedPrefixes {
		arguments = append(arguments, "--exclude="+repo.GetTrackingRef(prefix+"*"))
	}
	name, err := repo.Git.Read(ctx, append(arguments, commit.String())...)
	if err != nil || name == "undefined" {
		return "", err
	}
	if end := strings.IndexAny(name, "~^"); end >= 0 {
		name = name[:end]
	}
	return repo.TrimBranchPrefix(strings.TrimPrefix(name, "remotes/")), nil
}
