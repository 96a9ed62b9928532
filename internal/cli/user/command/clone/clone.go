// Package clone is "git causal clone".
package clone

import (
	"cmp"
	"context"
	"errors"
	"os"
	"slices"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/checkout"
	"causal.example/causal/internal/cli/user/clonesetup"
	"causal.example/causal/internal/cli/user/connection"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/lfscache"
	"causal.example/causal/internal/cli/user/notice"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/cli/user/refusal"
	"causal.example/causal/internal/cli/user/remote"
	"causal.example/causal/internal/cli/user/workspace"
	"causal.example/causal/internal/git/gitcli"
)

// MaxDefaultCheckout is the number of files up to which a clone that names no
// directories checks out everything.
const MaxDefaultCheckout = 10_000

// MaxClonedBranches is the number of branches up to which a clone has all of them. Git's time for
// a fetch or a push grows with the remote-tracking refs, by about a second for 12,000.
const MaxClonedBranches = 500

// Options are the arguments of Clone.
type Options struct {
	clonesetup.SetupOptions
	URL string
	// Destination defaults to the repository's name.
	Destination string
	// Branch defaults to the server's default branch.
	Branch string
	// Directories are checked out, along with the files at the top level.
	Directories []string
	// IsFull checks out every directory, whatever their size.
	IsFull bool
	// IsSingleBranch fetches other branches only on demand, however few there are.
	IsSingleBranch bool
}

// Clone makes a partial, sparse clone and sets it up. It resumes a clone of the
// same URL whose checkout is unfinished.
func Clone(ctx context.Context, options Options, reporter notice.Reporter) (clonesetup.SetupResult, error) {
	git := gitrepo.RestrictDiscovery(gitcli.Runner{})
	config, err := git.ReadConfig(ctx)
	if err != nil {
		return clonesetup.SetupResult{}, err
	}
	origin, err := remote.New(ctx, git, config, options.URL)
	if errors.Is(err, remote.ErrInvalidURL) {
		err = advice.Refuse(refusal.CodeUsage, "Cannot clone: "+err.Error()+".")
	}
	if err != nil {
		return clonesetup.SetupResult{}, err
	}
	destination := cmp.Or(options.Destination, origin.Repository)
	gitURL := origin.GetGitURL(origin.ReplicaURLs[0])
	if err := checkout.RemoveKilledClone(ctx, destination); err != nil {
		return clonesetup.SetupResult{}, err
	}
	entries, err := os.ReadDir(destination)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return clonesetup.SetupResult{}, advice.Refuse(refusal.CodeUsage, "Cannot list the destination "+explain.FormatName(destination)+".", "  "+err.Error(),
			advice.NewRemedy("Name another one", advice.Run("git causal clone URL DESTINATION")))
	}
	if len(entries) > 0 && !isUnfinishedClone(ctx, destination, gitURL) {
		return clonesetup.SetupResult{}, advice.Refuse(refusal.CodeUsage, "Directory "+explain.FormatName(destination)+" already exists and is not empty.",
			advice.NewRemedy("Name another one", advice.Run("git causal clone URL DESTINATION")))
	}
	if options.Credentials, err = clonesetup.SignIn(ctx, origin, options.SetupOptions); err != nil {
		return clonesetup.SetupResult{}, err
	}
	replicaURL, err := origin.SelectReplica(ctx, options.Credentials)
	if err != nil {
		return clonesetup.SetupResult{}, err
	}
	if len(entries) == 0 {
		server, err := origin.NewClient(ctx, options.Credentials)
		if err != nil {
			return clonesetup.SetupResult{}, err
		}
		source := checkout.CloneSource{
			Git:  origin.ConfigureGit(gitrepo.RestrictDiscovery(gitrepo.NewRunner("")), "origin", replicaURL, options.Credentials),
			Post: connection.NewPostFunc(server, replicaURL), URL: gitURL, Branch: options.Branch, Progress: reporter.GetTerminal(),
		}
		if err := cloneHistory(ctx, source, destination, options.IsSingleBranch, reporter); err != nil {
			return clonesetup.SetupResult{}, err
		}
	}
	if err := markCloneUnfinished(context.WithoutCancel(ctx), destination); err != nil {
		return clonesetup.SetupResult{}, err
	}
	if err := gitrepo.NewRunner(destination).WriteConfig(ctx, checkout.ReadOnlyKey, cmp.Or(config.Get(checkout.ReadOnlyKey), "true")); err != nil {
		return clonesetup.SetupResult{}, err
	}
	options.ReplicaURLs = origin.ReplicaURLs
	result, err := clonesetup.Setup(ctx, destination, options.SetupOptions, reporter)
	if err != nil {
		return result, err
	}
	clone, err := workspace.OpenAs(ctx, destination, options.Credentials, reporter)
	if err != nil {
		return result, err
	}
	clone.Server.UseReplica(replicaURL)
	result.OmittedDirectories, err = checkOutDirectories(ctx, clone.Repo, clone.Reporter, options)
	if blocked, ok := errors.AsType[*checkout.BlockedError](err); ok {
		err = advice.Refuse(refusal.CodeLocalEdits, "Resuming the clone would overwrite "+refusal.SummarizePaths(blocked.Paths)+", which differ from the server's versions.",
			"Move or delete them, then run the command again.")
	}
	if err != nil {
		return result, err
	}
	clonesetup.RecordIndex(ctx, clone.Repo, clone.Reporter)
	lfscache.DownloadContents(ctx, clone.Repo, clone.Server, clone.Reporter, nil)
	return result, nil
}

func checkOutHead(ctx context.Context, repo *gitrepo.Repository) error {
	// The repository's configuration is from before the sparse checkout.
	config, err := (gitcli.Runner{Directory: repo.Root}).ReadConfig(ctx)
	if err != nil {
		return err
	}
	repo.Config = config
	return checkout.FillWorkingTree(ctx, repo)
}

// cloneHistory makes a clone without a checkout.
func cloneHistory(
	ctx context.Context, source checkout.CloneSource, destination string, isSingleBranch bool, reporter notice.Reporter,
) error {
	branches, err := source.ListBranches(ctx)
	if err != nil {
		return err
	}
	// Git explains a branch that does not exist, and accepts a tag.
	hasBranches := slices.Contains(branches, api.DefaultBranch) &&
		slices.Contains(branches, cmp.Or(source.Branch, api.DefaultBranch))
	if !hasBranches || (!isSingleBranch && len(branches) <= MaxClonedBranches) {
		return source.CloneAll(ctx, destination)
	}
	if err := source.CloneBranch(ctx, destination, remote.FollowedRefspec); err != nil {
		return err
	}
	notice.NotifyInfo(reporter,
		"This clone follows only the branches that you use.",
		advice.NewRemedy("Get another", advice.Run("git fetch origin BRANCH")))
	return nil
}

func markCloneUnfinished(ctx context.Context, directory string) error {
	repo, err := gitrepo.Open(ctx, directory)
	if err != nil {
		return err
	}
	if repo.Head.IsZero() {
		return nil
	}
	return checkout.MarkCheckoutUnfinished(repo)
}

func isUnfinishedClone(ctx context.Context, directory, gitURL string) bool {
	repo, err := gitrepo.Open(ctx, directory)
	if err != nil {
		return false
	}
	isRoot := repo.GetRelativePath("") == ""
	return isRoot && checkout.IsCheckoutUnfinished(ctx, repo) && repo.Config.Get("remote.origin.url") == gitURL
}

// checkOutDirectories returns the top-level directories that it left out.
func checkOutDirectories(ctx context.Context, repo *gitrepo.Repository, reporter notice.Reporter, options Options) ([]string, error) {
	if repo.Head.IsZero() {
		return nil, nil
	}
	isSmall, err := checkout.HasAtMostFiles(repo, repo.Head, MaxDefaultCheckout)
	if err != nil {
		return nil, err
	}
	if options.IsFull || (isSmall && len(options.Directories) == 0) {
		return nil, checkOutHead(ctx, repo)
	}
	var directories []string
	for _, argument := range options.Directories {
		selectors, err := pathspec.ParseSelectors(repo, []string{strings.TrimLeft(argument, `/\`)})
		if err != nil || selectors[0].Kind != pathspec.KindDirectory || selectors[0].Path == "" {
			notice.NotifyInfo(reporter, "The repository has no directory "+explain.FormatName(argument)+".")
			continue
		}
		directories = append(directories, selectors[0].Path)
	}
	if err := checkout.SetSparseDirectories(ctx, repo, directories); err != nil {
		return nil, err
	}
	if err := checkOutHead(ctx, repo); err != nil {
		return nil, err
	}
	omitted, err := checkout.ListTopDirectories(ctx, repo)
	return slices.DeleteFunc(omitted, func(name string) bool {
		return slices.ContainsFunc(directories, func(directory string) bool { return strings.HasPrefix(directory+"/", name+"/") })
	}), err
}
