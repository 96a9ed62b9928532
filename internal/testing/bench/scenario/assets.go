package scenario

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"time"

	"causal.example/causal/internal/testing/bench/assets"
	"causal.example/causal/internal/testing/bench/load"
	"causal.example/causal/internal/testing/bench/relay"
)

// assetScale has the dimensions of the workload "assets".
type assetScale struct {
	teamCount, filesPerKind, editsPerFile, smallObjectCount int
	// No edit starts after timeout, and the run is then void.
	timeout time.Duration
}

// With 128 files of each kind, each kind can have one of 2 GiB at a mean of 24 MiB.
var (
	smallAssetScale = assetScale{teamCount: 3, filesPerKind: 6, editsPerFile: 2, smallObjectCount: 500, timeout: 10 * time.Minute}
	fullAssetScale  = assetScale{teamCount: 10, filesPerKind: 128, editsPerFile: 1, smallObjectCount: 1_000_000, timeout: time.Hour}
)

// assetFile is a file of the workload with its latest version. Only its team uses it.
type assetFile struct {
	assets.File
	version int
	oid     string
	// baselines has the time of one hash and one copy for each version from 1 on.
	baselines []time.Duration
}

// assetTeam edits the files of one directory, one at a time, so that the bytes on a client's link belong to one file.
type assetTeam struct {
	directory string
	files     []*assetFile
	// artists take turns as the editor and as the colleague who takes the file next.
	artists      [2]*assetClient
	buildMachine *assetClient
}

func (t *assetTeam) listClients() []*assetClient {
	return []*assetClient{t.artists[0], t.artists[1], t.buildMachine}
}

// getRoles returns who writes a version of the file at fileIndex, and who locks it afterwards.
func (t *assetTeam) getRoles(fileIndex, version int) (editor, colleague *assetClient) {
	return t.artists[(fileIndex+version)%2], t.artists[(fileIndex+version+1)%2]
}

// assetBenchmark is one run of the workload "assets". All teams share branch.
type assetBenchmark struct {
	*session
	assetScale
	scratchDirectory, serverDirectory string
	branch                            *load.Branch
	teams                             []*assetTeam
	// fastLinks and slowLinks count the clients' bytes. They run outside the driver's process, which times the grants.
	fastLinks, slowLinks *relay.Relay
	statistics           assets.Statistics
}

func measureAssets(ctx context.Context, s *session) (err error) {
	a := &assetBenchmark{session: s, assetScale: pickByScale(s, smallAssetScale, fullAssetScale)}
	a.filesPerKind = cmp.Or(s.options.AssetFilesPerKind, a.filesPerKind)
	a.smallObjectCount = cmp.Or(s.options.SmallObjectCount, a.smallObjectCount)
	if a.filesPerKind < 2 || a.smallObjectCount < 0 || s.getLargeAssetSize() < mebibyte {
		return fmt.Errorf("--asset-files %d, --small-objects %d and --large-asset-bytes %d must be at least 2, 1 and %d",
			a.filesPerKind, a.smallObjectCount, s.getLargeAssetSize(), mebibyte)
	}
	if a.scratchDirectory, err = os.MkdirTemp("", "causal-assets-"); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(a.scratchDirectory)) }()
	description := a.planTeams()
	if err := a.pushObjects(ctx); err != nil {
		return err
	}
	stopClients, err := a.startClients(ctx)
	defer stopClients()
	if err != nil {
		return err
	}
	baseline, _, err := a.runEdits(ctx, "crunch with the file server", a.measureBaselines)
	if err != nil || a.IsAbandoned() {
		return err
	}
	if err := a.measureGitea(ctx); err != nil || a.IsAbandoned() {
		return err
	}
	loaded, wanBytes, err := a.runEdits(ctx, "crunch with assets", func(ctx context.Context, team *assetTeam, fileIndex, _ int) error {
		return a.editFile(ctx, team, fileIndex, &a.statistics)
	})
	if err != nil || a.IsAbandoned() {
		return err
	}
	if reasons := a.statistics.ListVoidReasons(len(assets.Kinds) * a.filesPerKind * a.editsPerFile); len(reasons) > 0 {
		a.VoidReasons = append(a.VoidReasons, reasons...)
	} else if err := a.measureWANByGroup(ctx); err != nil {
		return err
	}
	a.statistics.AddFigures(a.Report)
	a.AddFigure("WAN bytes during the edits, with those of crunch", float64(wanBytes)/mebibyte, "MiB")
	a.AddFigure("grant p99 in the worst office, beside the file server", baseline.WorstGrantP99, "ms")
	a.AddFigure("grant p99 in the worst office", loaded.WorstGrantP99, "ms")
	a.Summary = fmt.Sprintf("Summary of assets: %s\n%sWAN with crunch %.0f MiB; worst office's grant p99 %.0f ms, beside the file server %.0f ms",
		description, a.statistics.FormatTable(), float64(wanBytes)/mebibyte, loaded.WorstGrantP99, baseline.WorstGrantP99)
	return nil
}

// planTeams distributes the files among the teams, and returns a description of them.
func (a *assetBenchmark) planTeams() string {
	a.branch = load.NewBranch(a.newName("assets"), a.GetMain().GetTip())
	maxSize := a.getLargeAssetSize()
	sizes := assets.ListSizes(a.filesPerKind, min(mebibyte, maxSize/16), min(averageAssetSize, maxSize/4), maxSize)
	a.teams = make([]*assetTeam, min(a.teamCount, len(assets.Kinds)*len(sizes)))
	for index := range a.teams {
		a.teams[index] = &assetTeam{directory: fmt.Sprintf("Content/%s/Team%d", a.branch.Name, index)}
	}
	var totalSize int64
	for sizeIndex, size := range sizes {
		totalSize += size
		for kindIndex, kind := range assets.Kinds {
			// Without the rotation, each of three teams would have only one kind.
			team := a.teams[(sizeIndex*len(assets.Kinds)+(sizeIndex+kindIndex)%len(assets.Kinds))%len(a.teams)]
			path := fmt.Sprintf("%s/%s_%d.uasset", team.directory, kind, sizeIndex)
			team.files = append(team.files, &assetFile{File: assets.File{Path: path, Kind: kind, Size: size}})
		}
	}
	fileCount := len(assets.Kinds) * len(sizes)
	return fmt.Sprintf("%d edits of %d files of %s to %s, mean %s; %d small objects", fileCount*a.editsPerFile, fileCount,
		formatSize(sizes[0]), formatSize(maxSize), formatSize(totalSize/int64(len(sizes))), a.smallObjectCount)
}

// runEdits calls edit for each version of each file, the teams in parallel, during crunch at a quarter of its rates.
func (a *assetBenchmark) runEdits(
	ctx context.Context, name string, edit func(ctx context.Context, team *assetTeam, fileIndex, version int) error,
) (result *load.Result, wanBytes int64, err error) {
	workload := a.Scale.Workload
	workload.LockRate, workload.PushRate = workload.LockRate/4, workload.PushRate/4
	workload.FetchRate, workload.ListRate = workload.FetchRate/4, workload.ListRate/4
	workload.During = func(ctx context.Context) (err error) {
		deadline := time.Now().Add(a.timeout)
		wanBytes, err = a.countWANBytes(func() error {
			return load.RunConcurrently(ctx, len(a.teams), len(a.teams), func(ctx context.Context, index int) error {
				team := a.teams[index]
				for step := 0; step < a.editsPerFile*len(team.files) && time.Now().Before(deadline); step++ {
					if err := edit(ctx, team, step%len(team.files), 1+step/len(team.files)); err != nil {
						return err
					}
				}
				return nil
			})
		})
		if time.Now().After(deadline) {
			a.VoidReasons = append(a.VoidReasons, fmt.Sprintf("%s: the edits took over %v", name, a.timeout))
		}
		return err
	}
	result, err = a.runLoad(ctx, name, workload)
	return result, wanBytes, err
}

// countWANBytes returns the bytes on all emulated links between replicas during work.
func (a *assetBenchmark) countWANBytes(work func() error) (int64, error) {
	return countLinkBytes(a.Local.Relay, func([2]string) bool { return true }, work)
}

// waitForIdleWAN returns once the replicas have sent each other under 32 KiB within three round trips.
func (a *assetBenchmark) waitForIdleWAN(ctx context.Context) error {
	const maxIdleBytes, interval = 32 << 10, 420 * time.Millisecond
	return load.WaitUntil(ctx, a.timeout, func() error {
		byteCount, err := a.countWANBytes(func() error { return load.Sleep(ctx, interval) })
		if err == nil && byteCount >= maxIdleBytes {
			err = fmt.Errorf("the replicas still sent each other %d bytes in %v without load", byteCount, interval)
		}
		return err
	})
}

// measureWANByGroup edits the smallest file of each kind and size class once more, without other load,
// because the links between replicas cannot attribute bytes to concurrent edits.
func (a *assetBenchmark) measureWANByGroup(ctx context.Context) error {
	if sentBytes, err := a.Local.Relay.GetSentBytes(); err != nil || len(sentBytes) == 0 {
		return err
	}
	slog.Info("running", "load", "single edits")
	var files []*assetFile
	teamsByFile := map[*assetFile]*assetTeam{}
	for _, team := range a.teams {
		for _, file := range team.files {
			files, teamsByFile[file] = append(files, file), team
		}
	}
	slices.SortFunc(files, func(left, right *assetFile) int {
		return cmp.Or(cmp.Compare(left.Kind, right.Kind), cmp.Compare(left.Size, right.Size))
	})
	files = slices.CompactFunc(files, func(left, right *assetFile) bool {
		return left.Kind == right.Kind && left.GetClass() == right.GetClass()
	})
	if err := a.waitForIdleWAN(ctx); err != nil {
		return err
	}
	for _, file := range files {
		team := teamsByFile[file]
		byteCount, err := a.countWANBytes(func() error {
			if err := a.editFile(ctx, team, slices.Index(team.files, file), new(assets.Statistics)); err != nil {
				return err
			}
			return a.waitForIdleWAN(ctx)
		})
		if err != nil {
			return err
		}
		a.statistics.Add(assets.Group{Kind: file.Kind, Class: file.GetClass()}, assets.Replicate, assets.Sample{Size: file.Size, Bytes: byteCount})
	}
	return nil
}
