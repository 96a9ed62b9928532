package workcopy

import (
	"cmp"
	"context"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/oid"
)

// BranchOrigin is what the clone remembers of a local branch's creation. A reset to another branch creates it again.
type BranchOrigin struct {
	// Parent is the branch that it was created from, or "". It may also be the name of a tag or a commit.
	Parent string
	// IsParentRemote reports that Parent stands for a remote-tracking ref.
	IsParentRemote bool
	// StartCommit is zero if the reflog does not have the creation.
	StartCommit oid.ID
	// IsReset reports that the name had another history before, which its upstream may still describe.
	IsReset bool
	// hasOnlyOwnCommits reports that nothing but "git commit" has moved the branch.
	hasOnlyOwnCommits bool
}

// reflogEntry is one update of a ref.
type reflogEntry struct {
	commit   oid.ID
	unixTime int64
	subject  string
}

var (
	reflogEntryPattern = regexp.MustCompile(`^(\S+) \S*@\{(\d+)\} (.*)`)
	startPointPattern  = regexp.MustCompile(`^(branch: Created from|branch: Reset to|reset: moving to) (.+)`)
	renamePattern      = regexp.MustCompile(`^Branch: (?:renamed|copied) refs/heads/(\S+) to `)
	checkoutPattern    = regexp.MustCompile(`^checkout: moving from (\S+) to (\S+)`)
	// revisionSuffixPattern matches what selects an ancestor or an earlier value of a ref.
	revisionSuffixPattern = regexp.MustCompile(`(~|\^|@\{).*`)
)

// readReflogEntries returns the entries of ref, newest first.
func readReflogEntries(ctx context.Context, git gitcli.Runner, ref string) ([]reflogEntry, error) {
	output, err := git.Read(ctx, "log", "--ignore-missing", "--walk-reflogs", "--no-show-signature", "-z",
		"--date=unix", "--format=%H %gd %gs", ref, "--")
	var entries []reflogEntry
	for _, record := range gitcli.SplitFields(output) {
		if match := reflogEntryPattern.FindStringSubmatch(record); match != nil {
			commit, idError := oid.Parse(match[1])
			unixTime, timeError := strconv.ParseInt(match[2], 10, 64)
			entries, err = append(entries, reflogEntry{commit, unixTime, match[3]}), cmp.Or(err, idError, timeError)
		}
	}
	return entries, err
}

// CollectUnpulledTips returns the commits that the local branch has moved to before its remote-tracking ref did,
// except those that this clone has pushed. It omits the branch's creation, for which a clone has no remote-tracking entry.
func (c *Copy) CollectUnpulledTips(ctx context.Context, branch string) (map[oid.ID]bool, error) {
	local, localError := readReflogEntries(ctx, c.Git, "refs/heads/"+branch)
	tracked, trackedError := readReflogEntries(ctx, c.Git, c.GetTrackingRef(branch))
	if err := cmp.Or(localError, trackedError); err != nil || len(local) == 0 {
		return nil, err
	}
	// The entries are newest first, so the oldest one of each commit decides.
	fetchTimes := map[oid.ID]int64{}
	for _, entry := range tracked {
		if fetchTimes[entry.commit] = entry.unixTime; entry.subject == pushReflogSubject {
			fetchTimes[entry.commit] = 0
		}
	}
	isUnpulled := map[oid.ID]bool{}
	for _, entry := range local {
		fetchTime, isFetched := fetchTimes[entry.commit]
		isUnpulled[entry.commit] = !isFetched || fetchTime > entry.unixTime
	}
	delete(isUnpulled, local[len(local)-1].commit)
	return isUnpulled, nil
}

// FindParentBranch returns the branch that branch was created from according to
// its upstream or the reflogs, or "" if they do not say.
func (c *Copy) FindParentBranch(ctx context.Context, branch string) (string, error) {
	origin, err := c.ReadBranchOrigin(ctx, branch)
	return origin.Parent, err
}

// ReadBranchOrigin returns the zero value for a branch of which the clone remembers nothing.
func (c *Copy) ReadBranchOrigin(ctx context.Context, branch string) (BranchOrigin, error) {
	if branch == "" {
		return BranchOrigin{}, nil
	}
	origin, err := c.findNewestCreation(ctx, branch)
	if upstream := c.GetUpstream(branch); upstream != "" && upstream != branch && !origin.IsReset {
		origin.Parent, origin.IsParentRemote = upstream, true
	}
	return origin, err
}

func (c *Copy) findNewestCreation(ctx context.Context, branch string) (BranchOrigin, error) {
	entries, err := readReflogEntries(ctx, c.Git, "refs/heads/"+branch)
	if err != nil {
		return BranchOrigin{}, err
	}
	hasOnlyOwnCommits := true
	currentName := branch
	for index, entry := range entries {
		origin, err := c.parseCreation(ctx, branch, entry)
		if err != nil {
			return origin, err
		}
		if !origin.StartCommit.IsZero() {
			origin.hasOnlyOwnCommits = hasOnlyOwnCommits
			return c.applyCommitResets(ctx, currentName, origin, entries[:index+1])
		}
		if match := renamePattern.FindStringSubmatch(entry.subject); match != nil {
			branch = match[1]
		}
		hasOnlyOwnCommits = hasOnlyOwnCommits && strings.HasPrefix(entry.subject, "commit: ")
	}
	return BranchOrigin{}, nil
}

// parseCreation returns the zero value unless entry creates branch, or resets it to something other than its own history.
func (c *Copy) parseCreation(ctx context.Context, branch string, entry reflogEntry) (_ BranchOrigin, err error) {
	match := startPointPattern.FindStringSubmatch(entry.subject)
	if match == nil || entry.subject == legacyMoveSubjectPrefix+entry.commit.String() {
		return BranchOrigin{}, nil
	}
	origin := BranchOrigin{Parent: c.TrimBranchPrefix(match[2]), StartCommit: entry.commit, IsReset: match[1] != "branch: Created from"}
	origin.IsParentRemote = origin.Parent != strings.TrimPrefix(match[2], "refs/heads/")
	if match[1] == "reset: moving to" {
		// Most resets stay in the branch's history, so only one to the tip of a pushed branch counts.
		if isPushed, err := c.HasTrackingRef(ctx, origin.Parent); err != nil || !isPushed {
			return BranchOrigin{}, err
		}
	} else if match[2] == "HEAD" {
		origin.Parent, err = c.findCheckoutSource(ctx, branch, entry)
	}
	if origin.IsReset && slices.Contains([]string{"", "@", "HEAD", branch}, revisionSuffixPattern.ReplaceAllString(origin.Parent, "")) {
		return BranchOrigin{}, err
	}
	return origin, err
}

// findCheckoutSource returns the branch that HEAD was on at the creation of branch, or "" if that is unknown.
// "git worktree add" takes the HEAD of another worktree.
func (c *Copy) findCheckoutSource(ctx context.Context, branch string, creation reflogEntry) (string, error) {
	entries, err := readReflogEntries(ctx, c.Git, "HEAD")
	if source := findHeadBranch(entries, c.Branch, branch, creation); err != nil || source != "" {
		return source, err
	}
	worktrees, err := c.listWorktrees(ctx)
	var sources []string
	for _, other := range worktrees {
		// Git also lists a bare repository, and a directory that is no longer a worktree.
		entries, _ := readReflogEntries(ctx, gitcli.Runner{Directory: other.directory}, "HEAD")
		if source := findHeadBranch(entries, other.branch, branch, creation); source != "" && !slices.Contains(sources, source) {
			sources = append(sources, source)
		}
	}
	if len(sources) != 1 {
		return "", err
	}
	return sources[0], err
}

// findHeadBranch returns the other branch that a worktree had checked out at the time and the commit of the creation
// of branch, or "". entries are those of its HEAD, which is now on headBranch.
func findHeadBranch(entries []reflogEntry, headBranch, branch string, creation reflogEntry) string {
	switchSource, newestBranch := "", ""
	for index, entry := range entries {
		checkout := checkoutPattern.FindStringSubmatch(entry.subject)
		if checkout != nil {
			headBranch = checkout[2]
		}
		if entry.unixTime <= creation.unixTime && entry.commit == creation.commit && headBranch != branch {
			newestBranch = cmp.Or(newestBranch, headBranch)
		}
		if entry.unixTime < creation.unixTime {
			break
		}
		if checkout == nil {
			continue
		}
		// Reflogs have whole seconds, so the checkout of "git switch --create" is the more exact record.
		isCommitKept := index+1 == len(entries) || entries[index+1].commit == entry.commit
		if headBranch == branch && entry.commit == creation.commit && isCommitKept && entry.unixTime == creation.unixTime {
			switchSource = checkout[1]
		}
		headBranch = checkout[1]
	}
	return cmp.Or(switchSource, newestBranch)
}

// HasTrackingRef reports whether name, which may be any revision, is a branch with a remote-tracking ref.
func (c *Copy) HasTrackingRef(ctx context.Context, name string) (bool, error) {
	ref, err := c.Git.Read(ctx, "for-each-ref", "--count=1", "--format=%(refname)", c.GetTrackingRef(name))
	return ref == c.GetTrackingRef(name), err
}

// HasPushedBranch reports whether the reflog of the remote-tracking ref of branch has a push from this clone.
func (c *Copy) HasPushedBranch(ctx context.Context, branch string) (bool, error) {
	entries, err := readReflogEntries(ctx, c.Git, c.GetTrackingRef(branch))
	return slices.ContainsFunc(entries, func(entry reflogEntry) bool { return entry.subject == pushReflogSubject }), err
}

// listedWorktree is a working tree of the clone. branch is empty if its HEAD is detached.
type listedWorktree struct{ directory, branch string }

// listWorktrees omits a working tree that was deleted, or whose disk is absent.
func (c *Copy) listWorktrees(ctx context.Context) ([]listedWorktree, error) {
	output, err := c.Git.Read(ctx, "worktree", "list", "--porcelain", "-z")
	var worktrees []listedWorktree
	for record := range strings.SplitSeq(output, "\x00\x00") {
		directory, _, _ := strings.Cut(strings.TrimPrefix(record, "worktree "), "\x00")
		_, branch, _ := strings.Cut(record, "\x00branch refs/heads/")
		branch, _, _ = strings.Cut(branch, "\x00")
		if _, err := os.Stat(directory); err == nil {
			worktrees = append(worktrees, listedWorktree{directory, branch})
		}
	}
	return worktrees, err
}
