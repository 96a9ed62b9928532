// Package historyreplay replays a Git history through a cluster with real git, git-lfs and git causal, and reports
// where the product refused or damaged that work.
//
// An author locks, edits and submits consecutive commits on a feature branch, and an integrator lands the branch on
// main. The work is sequential, so no edit conflicts with another. The source repository is only read.
package historyreplay

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/url"
	"path/filepath"
	"slices"
	"strings"

	"causal.example/causal/client"
	"causal.example/causal/internal/cli/admin/devcluster"
	"causal.example/causal/internal/git/gitcli"
)

const (
	authorName     = "alice"
	integratorName = "bob"
	// unrelatedExtension is that of the assets that the integrator adds to main.
	unrelatedExtension = ".unrelated"
)

// Options configure Run.
type Options struct {
	// SourceDirectory is the repository whose first-parent history of Revision is replayed.
	SourceDirectory, Revision string
	// BranchLength is the number of commits per feature branch.
	BranchLength int
	// LandingMethods are used in rotation. See ListLandingMethods.
	LandingMethods []string
	// LockableExtensions name, without a dot, the text files that are lockable. Binary files always are.
	LockableExtensions []string
	// ProgramDirectory has git-causal.
	ProgramDirectory string
	// WorkDirectory receives the clones.
	WorkDirectory string
	// Log receives each finding when it occurs.
	Log io.Writer
}

// Validate returns an error that names the first invalid option.
func (o Options) Validate() error {
	if o.BranchLength < 1 || len(o.LandingMethods) == 0 {
		return errors.New("a replay needs a branch length of at least 1 and a landing method")
	}
	for _, method := range o.LandingMethods {
		if landingMethods[method] == nil {
			return fmt.Errorf("the landing method %q is none of %s", method, strings.Join(ListLandingMethods(), ", "))
		}
	}
	return nil
}

type replayer struct {
	options Options
	cluster *devcluster.Cluster
	source  *contentSource
	report  Report
	// location is the Location of the next finding.
	location string
	// expected is the tree that the commands so far should have produced.
	expected           tree
	author, integrator *clone
	server             *client.Client
}

// Run replays a history in new repositories of cluster. The product's faults are in the report, and are no error.
func Run(ctx context.Context, cluster *devcluster.Cluster, options Options) (_ *Report, err error) {
	if err := options.Validate(); err != nil {
		return nil, err
	}
	git := gitcli.Runner{Directory: options.SourceDirectory}
	commits, err := readHistory(ctx, git, options.Revision)
	if err != nil {
		return nil, err
	}
	source, err := openContentSource(git)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, source.close()) }()
	source.isLFSByExtension[unrelatedExtension] = true
	if err := source.classifyExtensions(commits, options.LockableExtensions); err != nil {
		return nil, err
	}
	commits = combineCommits(commits, source.isLockable)
	if len(commits) < 2 {
		return nil, fmt.Errorf("%s has fewer than 2 commits that change lockable files", options.SourceDirectory)
	}
	r := &replayer{options: options, cluster: cluster, source: source}
	if err := r.replayCommits(ctx, commits); err != nil {
		return nil, fmt.Errorf("replay %s: %w", r.location, err)
	}
	return &r.report, nil
}

func (r *replayer) replayCommits(ctx context.Context, commits []sourceCommit) (err error) {
	r.location = "the first commit"
	if r.expected, err = r.source.readChanges(commits[0]); err != nil {
		return err
	}
	if err := r.source.addFile(r.expected, ".gitattributes", r.source.formatAttributes()); err != nil {
		return err
	}
	if err := r.createRepository(ctx); err != nil {
		return err
	}
	for index, branchCommits := range slices.Collect(slices.Chunk(commits[1:], r.options.BranchLength)) {
		method := r.options.LandingMethods[index%len(r.options.LandingMethods)]
		err := r.replayBranch(ctx, fmt.Sprintf("feature-%d", index+1), method, branchCommits)
		if errors.Is(err, errDiverged) {
			err = r.restartAfter(ctx, branchCommits)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// restartAfter continues in a new repository that has the result of commits, of which some may have been applied.
func (r *replayer) restartAfter(ctx context.Context, commits []sourceCommit) error {
	r.report.RestartCount++
	for _, commit := range commits {
		changes, err := r.source.readChanges(commit)
		if err != nil {
			return err
		}
		r.expected.applyChanges(changes)
	}
	return r.createRepository(ctx)
}

// createRepository imports r.expected into a new repository, and clones it for both users.
func (r *replayer) createRepository(ctx context.Context) error {
	name := "replay-" + strings.ToLower(rand.Text())
	if err := r.cluster.CreateRepository(ctx, name); err != nil {
		return err
	}
	admin, err := r.cloneAs(ctx, devcluster.AdminName, name)
	if err != nil {
		return err
	}
	if err := admin.writeChanges(r.expected); err != nil {
		return err
	}
	if err := admin.git.Run(ctx, "causal", "submit", "--message", "Import the files"); err != nil {
		return err
	}
	if r.author, err = r.cloneAs(ctx, authorName, name); err != nil {
		return err
	}
	if r.integrator, err = r.cloneAs(ctx, integratorName, name); err != nil {
		return err
	}
	r.server, err = client.New(r.cluster.NewClientConfig(r.cluster.Replicas[0].Name, name, integratorName))
	return err
}

func (r *replayer) cloneAs(ctx context.Context, user, repository string) (*clone, error) {
	repositoryURL, err := url.Parse(r.cluster.Replicas[0].URL + "/" + repository + ".git")
	if err != nil {
		return nil, err
	}
	repositoryURL.User = url.UserPassword(user, r.cluster.Tokens[user])
	directory := filepath.Join(r.options.WorkDirectory, repository, user)
	return createClone(ctx, directory, r.options.ProgramDirectory, repositoryURL)
}

func (r *replayer) addFinding(kind Kind, detail string) {
	finding := Finding{Kind: kind, Location: r.location, Detail: strings.TrimSpace(detail)}
	r.report.Findings = append(r.report.Findings, finding)
	fmt.Fprintln(r.options.Log, finding)
}

// checkTree requires the server's branch to have exactly r.expected.
func (r *replayer) checkTree(ctx context.Context, pusher *clone, branch string) error {
	tip, _, err := r.server.GetBranch(ctx, branch)
	if err != nil {
		return err
	}
	blobIDs, err := pusher.readBlobIDs(ctx, tip.Tip)
	if err != nil {
		return err
	}
	if paths := r.expected.listDifferences(blobIDs); len(paths) > 0 {
		r.addFinding(WrongTree, branch+" differs in "+formatPaths(paths))
		return errDiverged
	}
	return nil
}
