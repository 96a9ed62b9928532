package scenario

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"causal.example/causal/internal/testing/bench/latency"
	"causal.example/causal/internal/testing/bench/load"
	"causal.example/causal/internal/testing/bench/testbed"
)

// queueJoinDelay lets a waiter reach the server's queue before the holder submits.
const queueJoinDelay = 2 * time.Second

// clientBenchmark times real git, git-lfs and git-causal processes on an otherwise idle cluster.
type clientBenchmark struct {
	*session
	scratchDirectory string
	// stock uses only git and git-lfs, in the first office. near and far use
	// git-causal, in the first and the last office.
	stock, near, far *workingCopy
	// path is the file that all three edit, and headRevision its last edit.
	path, headRevision string

	names      []string
	histograms map[string]*latency.Histogram
}

func measureClients(ctx context.Context, s *session) (err error) {
	c := &clientBenchmark{session: s, histograms: map[string]*latency.Histogram{}}
	if c.scratchDirectory, err = os.MkdirTemp("", "causal-clients-"); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(c.scratchDirectory)) }()
	if err := c.cloneAll(ctx); err != nil {
		return err
	}
	for range pickByScale(s, 1, 3) {
		for _, step := range []func(context.Context) error{c.timeFetches, c.timeLists, c.timeHandoff, c.timeStockCycle, c.timeCausalCycle} {
			if err := step(ctx); err != nil {
				return err
			}
		}
	}
	for _, size := range []int64{min(averageAssetSize, s.getLargeAssetSize()/2), s.getLargeAssetSize()} {
		if err := c.timeTransfer(ctx, size); err != nil {
			return err
		}
	}
	for _, name := range c.names {
		s.AddFigure(name, c.histograms[name].Summarize().P50, "ms")
	}
	return nil
}

// timeStep adds the duration of step to the figure called name, which is the median.
func (c *clientBenchmark) timeStep(name string, step func() error) error {
	if c.histograms[name] == nil {
		c.names, c.histograms[name] = append(c.names, name), &latency.Histogram{}
	}
	return timeCall(c.histograms[name], step)
}

func (c *clientBenchmark) timeGit(ctx context.Context, name string, clone *workingCopy, commands ...[]string) error {
	return c.timeStep(name, func() error { return clone.runGit(ctx, commands...) })
}

func (c *clientBenchmark) cloneAll(ctx context.Context) error {
	files, err := c.ReserveFiles(1, 1)
	if err != nil {
		return err
	}
	c.path = c.Repository.GetPath(files[0])
	program, err := testbed.FindProgram(ctx, "git-causal", c.options.ClientExecutable, c.scratchDirectory)
	if err != nil {
		return err
	}
	for index, clone := range []**workingCopy{&c.stock, &c.near, &c.far} {
		office := index / 2 * (len(c.Offices) - 1)
		if *clone, err = c.newWorkingCopy(c.scratchDirectory, filepath.Dir(program), office, c.Users[index]); err != nil {
			return err
		}
	}
	err = c.timeGit(ctx, "git: partial, sparse clone of one directory", c.stock,
		[]string{"clone", "--filter=blob:none", "--no-checkout", "--branch", c.stock.branch, c.stock.gitURL, "."},
		[]string{"sparse-checkout", "set", "--cone", "--sparse-index", path.Dir(c.path)},
		[]string{"checkout", c.stock.branch}, []string{"lfs", "install", "--local"})
	for _, clone := range []*workingCopy{c.near, c.far} {
		err = errors.Join(err, c.timeStep("git causal: clone of one directory", func() error {
			return clone.pipeGit(ctx, strings.NewReader(clone.user.Token), nil,
				"causal", "clone", clone.gitURL, ".", "--branch", clone.branch, "--dir", path.Dir(c.path), "--user", clone.user.Name, "--token-stdin")
		}))
	}
	return err
}

func (c *clientBenchmark) timeFetches(ctx context.Context) error {
	fetch := []string{"fetch", "origin"}
	if err := c.stock.runGit(ctx, fetch); err != nil {
		return err
	}
	if err := c.timeGit(ctx, "git: fetch with nothing new", c.stock, fetch); err != nil {
		return err
	}
	commit, pack := c.newTextCommit(c.GetMain().GetTip(), c.Users[0])
	if err := c.PushCommit(0, c.Users[0], c.GetMain(), commit, pack); err != nil {
		return err
	}
	return c.timeGit(ctx, "git: fetch of one commit", c.stock, fetch)
}

func (c *clientBenchmark) timeLists(ctx context.Context) error {
	for _, tool := range []string{"lfs", "causal"} {
		err := c.timeStep(fmt.Sprintf("git %s: list %d locks", tool, c.Scale.StandingLockCount), func() error {
			output, err := c.near.readGit(ctx, tool, "locks")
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

// editAndPublish changes the locked file, runs publish, and notes the new head.
func (c *clientBenchmark) editAndPublish(ctx context.Context, name string, clone *workingCopy, publish ...[]string) (err error) {
	if err := clone.writeFile(c.path, c.NewLFSObject().Content); err != nil {
		return err
	}
	if err := c.timeGit(ctx, name, clone, publish...); err != nil {
		return err
	}
	c.headRevision, err = clone.readGit(ctx, "rev-parse", "HEAD")
	return err
}

func (c *clientBenchmark) submitEdit(ctx context.Context, clone *workingCopy) error {
	return c.editAndPublish(ctx, "git causal: submit", clone, []string{"causal", "submit", "-m", "Edit", c.path})
}

// timeHandoff spans from the start of the holder's submit until the waiter in the last office has the file and its lock.
func (c *clientBenchmark) timeHandoff(ctx context.Context) error {
	if err := c.near.runGit(ctx, []string{"causal", "lock", "--sync", c.path}); err != nil {
		return err
	}
	waiter, waiterContext := errgroup.WithContext(ctx)
	waiter.Go(func() error { return c.far.runGit(waiterContext, []string{"causal", "lock", "--wait", c.path}) })
	if err := load.Sleep(ctx, queueJoinDelay); err != nil {
		return err
	}
	err := c.timeStep("git causal: hot-file handoff", func() error {
		waiter.Go(func() error { return c.submitEdit(waiterContext, c.near) })
		return waiter.Wait()
	})
	if err != nil {
		return err
	}
	return c.submitEdit(ctx, c.far)
}

// timeStockCycle runs the main job after an edit in far.
func (c *clientBenchmark) timeStockCycle(ctx context.Context) error {
	lock := []string{"lfs", "lock", c.path}
	return c.timeStep("git and git-lfs: whole cycle", func() error {
		err := c.timeStep("git lfs: refused lock", func() error { return c.stock.expectRefusal(ctx, c.headRevision, lock...) })
		if err != nil {
			return err
		}
		err = c.timeGit(ctx, "git: catch up", c.stock,
			[]string{"fetch", "origin", c.far.branch}, []string{"checkout", c.headRevision, "--", c.path},
			[]string{"commit", "-m", "Catch up"}, []string{"push"})
		if err != nil {
			return err
		}
		if err := c.timeGit(ctx, "git lfs: granted lock", c.stock, lock); err != nil {
			return err
		}
		return c.editAndPublish(ctx, "git: commit, push and unlock", c.stock,
			[]string{"add", c.path}, []string{"commit", "-m", "Edit"}, []string{"push"}, []string{"lfs", "unlock", c.path})
	})
}

// timeCausalCycle runs the main job after an edit in stock.
func (c *clientBenchmark) timeCausalCycle(ctx context.Context) error {
	return c.timeStep("git causal: whole cycle", func() error {
		err := c.timeStep("git causal: refused lock", func() error { return c.near.expectRefusal(ctx, c.headRevision, "causal", "lock", c.path) })
		if err != nil {
			return err
		}
		if err := c.timeGit(ctx, "git causal: lock --sync", c.near, []string{"causal", "lock", "--sync", c.path}); err != nil {
			return err
		}
		return c.submitEdit(ctx, c.near)
	})
}

// timeTransfer uploads an asset in the first office and downloads it in the last, and times the disk on the same bytes.
func (c *clientBenchmark) timeTransfer(ctx context.Context, size int64) error {
	asset, label := c.newLargeAsset(size), fmt.Sprintf("%.1f MiB", float64(size)/mebibyte)
	var pointer bytes.Buffer
	if err := c.stock.pipeGit(ctx, asset.open(), &pointer, "lfs", "clean"); err != nil {
		return err
	}
	stored := filepath.Join(c.stock.directory, ".git", "lfs", "objects", asset.OID[:2], asset.OID[2:4], asset.OID)
	if err := c.timeStep("disk: write and sync "+label, func() error { return copyDurably(stored, filepath.Join(c.scratchDirectory, "copy")) }); err != nil {
		return err
	}
	if err := c.timeGit(ctx, "git lfs: upload "+label, c.stock, []string{"lfs", "push", "--object-id", "origin", asset.OID}); err != nil {
		return err
	}
	return c.timeStep("git lfs: download "+label, func() error {
		hash := sha256.New()
		err := c.far.pipeGit(ctx, &pointer, hash, "lfs", "smudge")
		if err == nil && hex.EncodeToString(hash.Sum(nil)) != asset.OID {
			return fmt.Errorf("the download of %s has other content", asset.OID)
		}
		return err
	})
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
