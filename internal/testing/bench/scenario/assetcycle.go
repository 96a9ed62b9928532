package scenario

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"causal.example/causal/internal/testing/bench/assets"
	"causal.example/causal/internal/testing/bench/relay"
)

// assetClient is a clone behind a link of its own, which links holds under the user's name.
type assetClient struct {
	*workingCopy
	links  *relay.Relay
	isSlow bool
	// serverURL leads to the file server across the same link.
	serverURL string
}

// countLinkBytes returns the bytes during work on the links that isCounted selects by their sender and receiver.
func countLinkBytes(links *relay.Relay, isCounted func(ends [2]string) bool, work func() error) (byteCount int64, err error) {
	before, err := links.GetSentBytes()
	if err != nil {
		return 0, err
	}
	if err := work(); err != nil {
		return 0, err
	}
	after, err := links.GetSentBytes()
	for ends := range after {
		if isCounted(ends) {
			byteCount += after[ends] - before[ends]
		}
	}
	return byteCount, err
}

// measureWork returns the time of work and the bytes that crossed the client's link meanwhile.
func (c *assetClient) measureWork(work func() error) (sample assets.Sample, err error) {
	isCounted := func(ends [2]string) bool { return slices.Contains(ends[:], c.user.Name) }
	sample.Bytes, err = countLinkBytes(c.links, isCounted, func() error {
		start := time.Now()
		defer func() { sample.Duration = time.Since(start) }()
		return work()
	})
	return sample, err
}

// addSample completes a result of measureWork for a version of file, and adds it to statistics.
func (c *assetClient) addSample(statistics *assets.Statistics, operation assets.Operation, file *assetFile, version int, sample assets.Sample) {
	group := assets.Group{Kind: file.Kind, Class: file.GetClass()}
	if c.isSlow {
		group.Class = assets.SlowClass
	}
	if sample.Size = file.Size; version <= len(file.baselines) {
		sample.Baseline = file.baselines[version-1]
		statistics.Add(group, operation, sample)
	}
}

// measureGit runs the commands that transfer the latest version of file, and checks the file afterwards.
func (c *assetClient) measureGit(
	ctx context.Context, statistics *assets.Statistics, operation assets.Operation, file *assetFile, commands ...[]string,
) error {
	var peakMemoryBytes int64
	sample, err := c.measureWork(func() error {
		for _, arguments := range commands {
			if err := c.runGit(ctx, arguments); err != nil {
				return err
			}
			memoryBytes, err := c.readPeakMemory()
			if err != nil {
				return err
			}
			peakMemoryBytes = max(peakMemoryBytes, memoryBytes)
		}
		return nil
	})
	if err != nil {
		return err
	}
	sample.PeakMemoryBytes = peakMemoryBytes
	c.addSample(statistics, operation, file, file.version, sample)
	return c.checkFile(file.Path, file.oid)
}

// listen returns a URL that leads to targetURL across the client's link.
func (c *assetClient) listen(targetURL string) (string, error) {
	address, err := c.links.Listen(relay.Route{From: c.user.Name, To: "office", Target: strings.TrimPrefix(targetURL, "http://")})
	return "http://" + address, err
}

// writeVersion writes a version of file to path in the working copy, and returns its SHA-256.
func (c *assetClient) writeVersion(path string, file *assetFile, version int) (string, error) {
	hash := sha256.New()
	err := c.writeFile(path, io.TeeReader(file.Open(version), hash))
	return hex.EncodeToString(hash.Sum(nil)), err
}

// editFile locks, edits and submits a file. The colleague and the build machine then fetch it at the same time.
func (a *assetBenchmark) editFile(ctx context.Context, team *assetTeam, fileIndex int, statistics *assets.Statistics) (err error) {
	file := team.files[fileIndex]
	previousOID := file.oid
	file.version++
	editor, colleague := team.getRoles(fileIndex, file.version)
	if err := editor.runGit(ctx, []string{"causal", "lock", file.Path}); err != nil {
		return err
	}
	if file.oid, err = editor.writeVersion(file.Path, file, file.version); err != nil {
		return err
	}
	if err := editor.measureGit(ctx, statistics, assets.Submit, file, []string{"causal", "submit", "-m", "Edit", file.Path}); err != nil {
		return err
	}
	var fetches errgroup.Group
	fetches.Go(func() error {
		return team.buildMachine.measureGit(ctx, statistics, assets.Pull, file, []string{"pull", "--ff-only"})
	})
	fetches.Go(func() error {
		if err := colleague.measureGit(ctx, statistics, assets.Sync, file, []string{"causal", "lock", "--sync", file.Path}); err != nil {
			return err
		}
		return colleague.runGit(ctx, []string{"causal", "unlock", file.Path})
	})
	err = fetches.Wait()
	// No command reads the previous version again, and it would take a third of the clones' disk space.
	for _, member := range team.listClients() {
		err = errors.Join(err, os.RemoveAll(filepath.Join(member.directory, ".git/lfs/objects", previousOID[:2], previousOID[2:4], previousOID)))
	}
	return err
}

// measureBaselines times one hash and one copy of a version, and its transfer between the same two artists by the file server.
func (a *assetBenchmark) measureBaselines(ctx context.Context, team *assetTeam, fileIndex, version int) error {
	// baselinePath is relative to a working copy, and outside it.
	const baselinePath = "../baseline"
	file := team.files[fileIndex]
	editor, colleague := team.getRoles(fileIndex, version)
	sourcePath, targetPath := filepath.Join(editor.directory, baselinePath), filepath.Join(colleague.directory, baselinePath)
	oid, err := editor.writeVersion(baselinePath, file, version)
	if err != nil {
		return err
	}
	start := time.Now()
	if err := errors.Join(editor.checkFile(baselinePath, oid), copyDurably(sourcePath, targetPath)); err != nil {
		return err
	}
	file.baselines = append(file.baselines, time.Since(start))
	upload, err := editor.measureWork(func() error { return assets.PutFile(ctx, editor.serverURL+"/"+oid, sourcePath) })
	if err != nil {
		return err
	}
	download, err := colleague.measureWork(func() error { return assets.GetFile(ctx, colleague.serverURL+"/"+oid, targetPath) })
	if err != nil {
		return err
	}
	editor.addSample(&a.statistics, assets.ServerUpload, file, version, upload)
	colleague.addSample(&a.statistics, assets.ServerDownload, file, version, download)
	return errors.Join(colleague.checkFile(baselinePath, oid), os.Remove(sourcePath), os.Remove(targetPath), os.Remove(filepath.Join(a.serverDirectory, oid)))
}
