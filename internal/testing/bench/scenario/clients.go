package scenario

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"causal.example/causal/internal/testing/bench/latency"
	"causal.example/causal/internal/testing/bench/load"
	"causal.example/causal/internal/testing/bench/repogen"
	"causal.example/causal/internal/testing/bench/testbed"
)

const (
	smallAssetSize = 4 << 10
	// wideDirectory has about 200,000 files at scale studio.
	wideDirectory = "Content/Library"
)

// sharedFile is an asset that the clones edit in turn.
type sharedFile struct {
	path string
	// headRevision and headOID are the commit and the content of its last edit.
	headRevision, headOID string
}

// clientBenchmark times real git, git-lfs and git-causal processes in the office farthest from the leader.
type clientBenchmark struct {
	*session
	scratchDirectory, programDirectory string
	farOffice                          int
	// team is the branch of all clones but outsider.
	team *load.Branch
	// small, large and neighbor are in farOffice. teammate and outsider are in the leader's office.
	small, large, neighbor, teammate, outsider *workingCopy
	// teamFile is edited on team only, and carriedFile also on the branch of outsider.
	teamFile, carriedFile sharedFile

	mutex      sync.Mutex
	names      []string
	histograms map[string]*latency.Histogram
}

func measureClients(ctx context.Context, s *session) (err error) {
	c := &clientBenchmark{session: s, histograms: map[string]*latency.Histogram{}}
	if c.scratchDirectory, err = os.MkdirTemp("", "causal-clients-"); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(c.scratchDirectory)) }()
	workload, err := s.getMixedWorkload(ctx)
	if err != nil {
		return err
	}
	c.farOffice = workload.Mix.FarOffice
	if err := c.prepareClones(ctx); err != nil {
		return err
	}
	workload.During = func(ctx context.Context) error { return c.timeSteps(ctx, time.Now().Add(workload.Duration)) }
	if _, err := s.runLoad(ctx, "mixed", workload); err != nil {
		return err
	}
	if err := c.countProcesses(ctx); err != nil {
		return err
	}
	if err := c.compareWithGitea(ctx); err != nil {
		return err
	}
	if err := c.timeLargeAsset(ctx); err != nil {
		return err
	}
	for _, name := range c.names {
		summary := c.histograms[name].Summarize()
		s.AddFigure(name, summary.P50, "ms")
		if summary.Count > 1 {
			s.AddFigure(name+", slowest", summary.Max, "ms")
		}
	}
	return nil
}

// timeSteps runs each step once, and repeats the daily ones until end.
func (c *clientBenchmark) timeSteps(ctx context.Context, end time.Time) error {
	steps := []func(context.Context) error{c.timeMissedCommits, c.timeClone, c.timeLists, c.timeAverageAsset}
	for {
		for _, step := range append(steps, c.timeCycles, c.timeHandoffs, c.timeStockCycles) {
			if err := step(ctx); err != nil {
				return err
			}
		}
		if steps = nil; time.Now().After(end) {
			return nil
		}
	}
}

// timeStep adds the duration of step to the figure called name, which is the median. It records none for "".
func (c *clientBenchmark) timeStep(name string, step func() error) error {
	if name == "" {
		return step()
	}
	c.mutex.Lock()
	if c.histograms[name] == nil {
		c.names, c.histograms[name] = append(c.names, name), &latency.Histogram{}
	}
	histogram := c.histograms[name]
	c.mutex.Unlock()
	return timeCall(histogram, step)
}

func (c *clientBenchmark) timeGit(ctx context.Context, name string, clone *workingCopy, commands ...[]string) error {
	return c.timeStep(name, func() error { return clone.runGit(ctx, commands...) })
}

// prepareClones also makes each replica generate the pack that it caches for clones.
func (c *clientBenchmark) prepareClones(ctx context.Context) error {
	files, err := c.ReserveExternalFiles(2)
	if err != nil {
		return err
	}
	c.teamFile.path, c.carriedFile.path = c.Repository.GetPath(files[0]), c.Repository.GetPath(files[1])
	program, err := testbed.FindProgram(ctx, "git-causal", c.options.ClientExecutable, c.scratchDirectory)
	if err != nil {
		return err
	}
	c.programDirectory = filepath.Dir(program)
	leader, err := c.FindLeader(ctx)
	if err != nil {
		return err
	}
	c.team = load.NewBranch(c.newName("team"), c.GetMain().GetTip())
	otherBranch := c.newName("other")
	for _, name := range []string{c.team.Name, otherBranch} {
		if err := c.CreateBranch(0, c.Users[0], name, c.team.GetTip().ID, new(repogen.Pack).Encode()); err != nil {
			return err
		}
	}
	clones, ctx := errgroup.WithContext(ctx)
	start := func(clone **workingCopy, office int, branch string, directories ...string) {
		clones.Go(func() (err error) {
			if *clone, err = c.newWorkingCopy(ctx, c.scratchDirectory, c.programDirectory, office); err != nil {
				return err
			}
			directories = append(directories, path.Dir(c.teamFile.path), path.Dir(c.carriedFile.path))
			return (*clone).cloneDirectories(ctx, branch, directories...)
		})
	}
	start(&c.small, c.farOffice, c.team.Name)
	start(&c.large, c.farOffice, c.team.Name, wideDirectory)
	start(&c.teammate, leader, c.team.Name)
	start(&c.outsider, leader, otherBranch)
	return clones.Wait()
}

func (c *clientBenchmark) timeClone(ctx context.Context) (err error) {
	if c.neighbor, err = c.newWorkingCopy(ctx, c.scratchDirectory, c.programDirectory, c.farOffice); err != nil {
		return err
	}
	return c.timeStep("clone of one directory", func() error {
		return c.neighbor.cloneDirectories(ctx, c.team.Name, path.Dir(c.teamFile.path))
	})
}

// timeMissedCommits must be the first step, since the driver does not follow the clones' pushes to team.
func (c *clientBenchmark) timeMissedCommits(ctx context.Context) error {
	commitCount := pickByScale(c.session, 50, 5_000)
	textFileCount := c.Scale.Size.FileCount - c.Repository.AssetCount
	var pack repogen.Pack
	tip := c.team.GetTip()
	for index := range commitCount {
		file := c.Repository.AssetCount + index*submitStride%textFileCount
		edit := repogen.Edit{Path: c.Repository.GetPath(file), Blob: pack.AddBlob(c.NewText())}
		tip = load.NewCommit(&pack, c.Users[0], []repogen.Edit{edit}, tip)
	}
	if err := c.PushCommit(0, c.Users[0], c.team, tip, pack.Encode()); err != nil {
		return err
	}
	if err := c.editUntimed(ctx, c.teammate, &c.teamFile, smallAssetSize); err != nil {
		return err
	}
	name := fmt.Sprintf("lock --sync after %d missed commits", commitCount)
	if err := c.timeSync(ctx, name, c.small, &c.teamFile); err != nil {
		return err
	}
	return c.timeSubmit(ctx, "", c.small, &c.teamFile, smallAssetSize)
}

// hasClientFeature reports whether the help of git-causal names feature, which an earlier release may lack.
func (c *clientBenchmark) hasClientFeature(ctx context.Context, feature string, command ...string) bool {
	help, err := c.small.readGit(ctx, append([]string{"causal", "help"}, command...)...)
	return err == nil && strings.Contains(help, feature)
}

func (c *clientBenchmark) timeLists(ctx context.Context) error {
	listAll := []string{"causal", "locks"}
	if c.hasClientFeature(ctx, "--all", "locks") {
		listAll = append(listAll, "--all")
	}
	for _, arguments := range [][]string{{"lfs", "locks"}, listAll} {
		tool := arguments[0]
		err := c.timeStep(fmt.Sprintf("git %s locks, with %d locks", tool, c.Scale.StandingLockCount), func() error {
			output, err := c.small.readGit(ctx, arguments...)
			if count := strings.Count(output, c.StandingUser.Name); err == nil && count != c.Scale.StandingLockCount {
				return fmt.Errorf("git %s locks shows %d of the %d standing locks", tool, count, c.Scale.StandingLockCount)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// timeSync runs "lock --sync", and checks that it gave the latest edit.
func (c *clientBenchmark) timeSync(ctx context.Context, name string, clone *workingCopy, file *sharedFile) error {
	if err := c.timeGit(ctx, name, clone, []string{"causal", "lock", "--sync", file.path}); err != nil {
		return err
	}
	if file.headOID == "" {
		return nil
	}
	return clone.checkFile(file.path, file.headOID)
}

// writeEdit gives the locked file new content.
func (c *clientBenchmark) writeEdit(clone *workingCopy, file *sharedFile, size int64) error {
	asset := c.newLargeAsset(size)
	file.headOID = asset.OID
	return clone.writeFile(file.path, asset.open())
}

// timePublish runs the commands that publish the edit of file, and notes its revision.
func (c *clientBenchmark) timePublish(
	ctx context.Context, name string, clone *workingCopy, file *sharedFile, commands ...[]string,
) (err error) {
	if err := c.timeGit(ctx, name, clone, commands...); err != nil {
		return err
	}
	file.headRevision, err = clone.readGit(ctx, "rev-parse", "HEAD")
	return err
}

func getSubmitCommand(file *sharedFile) []string {
	return []string{"causal", "submit", "-m", "Edit", file.path}
}

func (c *clientBenchmark) timeSubmit(
	ctx context.Context, name string, clone *workingCopy, file *sharedFile, size int64,
) error {
	if err := c.writeEdit(clone, file, size); err != nil {
		return err
	}
	return c.timePublish(ctx, name, clone, file, getSubmitCommand(file))
}

func (c *clientBenchmark) editUntimed(ctx context.Context, clone *workingCopy, file *sharedFile, size int64) error {
	if err := c.timeSync(ctx, "", clone, file); err != nil {
		return err
	}
	return c.timeSubmit(ctx, "", clone, file, size)
}

// timeCycles times the main job after an edit on the same branch and on another, and in the large working copy.
func (c *clientBenchmark) timeCycles(ctx context.Context) error {
	for _, cycle := range []struct {
		label         string
		editor, clone *workingCopy
		file          *sharedFile
	}{
		{"", c.teammate, c.small, &c.teamFile},
		{", edit from another branch", c.outsider, c.small, &c.carriedFile},
		{", large working copy", c.teammate, c.large, &c.teamFile},
	} {
		if err := c.editUntimed(ctx, cycle.editor, cycle.file, smallAssetSize); err != nil {
			return err
		}
		if err := c.timeCycle(ctx, cycle.label, cycle.clone, cycle.file); err != nil {
			return err
		}
	}
	return nil
}

func (c *clientBenchmark) timeCycle(ctx context.Context, label string, clone *workingCopy, file *sharedFile) error {
	lock := []string{"causal", "lock", file.path}
	err := c.timeStep("refused lock"+label, func() error { return clone.expectRefusal(ctx, file.headRevision, lock...) })
	if err != nil {
		return err
	}
	if err := c.timeSync(ctx, "lock --sync"+label, clone, file); err != nil {
		return err
	}
	if err := c.timeGit(ctx, "status"+label, clone, []string{"causal", "status"}); err != nil {
		return err
	}
	if err := c.timeSubmit(ctx, "submit"+label, clone, file, smallAssetSize); err != nil {
		return err
	}
	if err := c.timeGit(ctx, "granted lock"+label, clone, lock); err != nil {
		return err
	}
	return c.timeGit(ctx, "unlock"+label, clone, []string{"causal", "unlock", file.path})
}

func (c *clientBenchmark) timeHandoffs(ctx context.Context) error {
	if err := c.timeHandoff(ctx, "handoff", c.teammate, &c.teamFile); err != nil {
		return err
	}
	return c.timeHandoff(ctx, "handoff from another branch", c.outsider, &c.carriedFile)
}

// timeHandoff spans from the end of the holder's submit until the waiter has the file and its lock. The
// release precedes that end, so a second figure starts with the submit.
func (c *clientBenchmark) timeHandoff(ctx context.Context, name string, holder *workingCopy, file *sharedFile) error {
	if err := c.timeSync(ctx, "", holder, file); err != nil {
		return err
	}
	waiter, waiterContext := errgroup.WithContext(ctx)
	waiter.Go(func() error { return c.small.runGit(waiterContext, []string{"causal", "lock", "--wait", file.path}) })
	// The delay lets the waiter reach the server's queue.
	delay := pickByScale(c.session, 500*time.Millisecond, 2*time.Second)
	if err := errors.Join(c.writeEdit(holder, file, smallAssetSize), load.Sleep(ctx, delay)); err != nil {
		return err
	}
	err := c.timeStep(name+", with the holder's submit", func() error {
		if err := holder.runGit(ctx, getSubmitCommand(file)); err != nil {
			return err
		}
		return c.timeStep(name, waiter.Wait)
	})
	if err != nil {
		return err
	}
	if err := c.small.checkFile(file.path, file.headOID); err != nil {
		return err
	}
	return c.timeSubmit(ctx, "", c.small, file, smallAssetSize)
}

// timeStockCycles uses the pre-push hook of git-lfs in small, and that of git-causal in neighbor.
func (c *clientBenchmark) timeStockCycles(ctx context.Context) error {
	const hookFlag = "--replace-push-hook"
	if err := c.timeStockCycle(ctx, "stock", c.small); err != nil || !c.hasClientFeature(ctx, hookFlag, "setup") {
		return err
	}
	user := c.neighbor.user
	err := c.neighbor.pipeGit(ctx, strings.NewReader(user.Token), nil, "causal", "setup", hookFlag, "--user", user.Name, "--token-stdin")
	if err != nil {
		return err
	}
	return c.timeStockCycle(ctx, "stock, replaced hook", c.neighbor)
}

// timeStockCycle runs the main job with git and git-lfs alone, after a teammate's edit.
func (c *clientBenchmark) timeStockCycle(ctx context.Context, label string, clone *workingCopy) error {
	file := &c.teamFile
	if err := c.editUntimed(ctx, c.teammate, file, smallAssetSize); err != nil {
		return err
	}
	lock := []string{"lfs", "lock", file.path}
	return c.timeStep(label+": whole cycle", func() error {
		err := c.timeStep(label+": refused lock", func() error { return clone.expectRefusal(ctx, file.headRevision, lock...) })
		if err != nil {
			return err
		}
		if err := c.timeGit(ctx, label+": pull", clone, []string{"pull", "--ff-only"}); err != nil {
			return err
		}
		if err := c.timeGit(ctx, label+": granted lock", clone, lock); err != nil {
			return err
		}
		if err := errors.Join(clone.checkFile(file.path, file.headOID), c.writeEdit(clone, file, smallAssetSize)); err != nil {
			return err
		}
		if err := c.timeGit(ctx, label+": commit", clone, []string{"add", file.path}, []string{"commit", "-m", "Edit"}); err != nil {
			return err
		}
		if err := c.timePublish(ctx, label+": push", clone, file, []string{"push"}); err != nil {
			return err
		}
		return c.timeGit(ctx, label+": unlock", clone, []string{"lfs", "unlock", file.path})
	})
}

func formatSize(size int64) string { return fmt.Sprintf("%.1f MiB", float64(size)/mebibyte) }

// timeAverageAsset takes an asset from the leader's office, and submits another.
func (c *clientBenchmark) timeAverageAsset(ctx context.Context) error {
	size := min(averageAssetSize, c.getLargeAssetSize()/2)
	if err := c.editUntimed(ctx, c.teammate, &c.teamFile, size); err != nil {
		return err
	}
	if err := c.timeSync(ctx, "lock --sync of "+formatSize(size), c.small, &c.teamFile); err != nil {
		return err
	}
	return c.timeSubmit(ctx, "submit of "+formatSize(size), c.small, &c.teamFile, size)
}

// timeLargeAsset runs without load. It downloads from the replica that took the upload, and times the disk too.
func (c *clientBenchmark) timeLargeAsset(ctx context.Context) error {
	size, file := c.getLargeAssetSize(), &c.teamFile
	if err := c.timeSync(ctx, "", c.neighbor, file); err != nil {
		return err
	}
	if err := c.timeSubmit(ctx, "submit of "+formatSize(size), c.neighbor, file, size); err != nil {
		return err
	}
	err := c.timeStep("disk: write and sync "+formatSize(size), func() error {
		return copyDurably(filepath.Join(c.neighbor.directory, file.path), filepath.Join(c.scratchDirectory, "copy"))
	})
	if err != nil {
		return err
	}
	if !c.hasClientFeature(ctx, "\n  download ") {
		return nil
	}
	withoutContents := *c.small
	withoutContents.environment = append([]string{"GIT_LFS_SKIP_SMUDGE=1"}, c.small.environment...)
	err = withoutContents.runGit(ctx,
		[]string{"fetch", "origin", c.team.Name}, []string{"branch", "--no-track", "followed", "origin/" + c.team.Name})
	if err != nil {
		return err
	}
	if err := c.timeGit(ctx, "download of "+formatSize(size), c.small, []string{"causal", "download"}); err != nil {
		return err
	}
	if err := c.timeSync(ctx, "lock --sync after that download", c.small, file); err != nil {
		return err
	}
	// The unlock may run the clean filter, which needs disk space for another copy.
	return errors.Join(os.RemoveAll(c.neighbor.directory), c.small.runGit(ctx, []string{"causal", "unlock", file.path}))
}

// copyDurably copies a file through memory, syncs the copy and removes it.
func copyDurably(sourcePath, targetPath string) error {
	source, err := os.Open(sourcePath)
	if err != nil {
		return err
	}
	defer source.Close()
	target, err := os.Create(targetPath)
	if err != nil {
		return err
	}
	// Hiding the files' types keeps the kernel from cloning the blocks.
	_, err = io.CopyBuffer(struct{ io.Writer }{target}, struct{ io.Reader }{source}, make([]byte, mebibyte))
	return errors.Join(err, target.Sync(), target.Close(), os.Remove(targetPath))
}
