package scenario

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"causal.example/causal/internal/testing/bench/load"
	"causal.example/causal/internal/testing/bench/repogen"
)

// slowPath is work that must not stall grants. It runs once during crunch.
type slowPath = func(ctx context.Context) error

// slowPaths prepare their input before the load starts, so that the driver's work is not measured.
var slowPaths = []struct {
	name    string
	prepare func(ctx context.Context, s *session) (slowPath, error)
}{
	{"nothing", func(context.Context, *session) (slowPath, error) {
		return func(context.Context) error { return nil }, nil
	}},
	{"large push", prepareLargePush},
	{"stale merge", prepareStaleMerge},
	{"batch locks", prepareBatchLocks},
	{"fresh clones", prepareFullClones},
	{"repack", prepareRepack},
	{"many pushes", prepareManyPushes},
	{"large uploads", prepareCappedUploads},
	{"slow follower", prepareSlowFollower},
	{"snapshot", prepareSnapshot},
}

// ListSlowPaths returns the names that Options.SlowPaths may have.
func ListSlowPaths() (names []string) {
	for _, path := range slowPaths {
		names = append(names, path.name)
	}
	return names
}

// measureInterference reports the worst grant p99 among the offices that the slow path does not stop.
func measureInterference(ctx context.Context, s *session) error {
	for _, name := range s.options.SlowPaths {
		if !slices.Contains(ListSlowPaths(), name) {
			return fmt.Errorf("slow path %q is not one of %q", name, ListSlowPaths())
		}
	}
	for _, path := range slowPaths {
		if len(s.options.SlowPaths) > 0 && !slices.Contains(s.options.SlowPaths, path.name) {
			continue
		}
		s.stoppedOffice = ""
		work, err := path.prepare(ctx, s)
		if err != nil {
			return fmt.Errorf("prepare %s: %w", path.name, err)
		}
		var duration time.Duration
		workload := s.getPhaseWorkload(func(ctx context.Context) error {
			defer func(start time.Time) { duration = time.Since(start) }(time.Now())
			return work(ctx)
		})
		workload.Duration /= 2
		result, err := s.runLoad(ctx, "crunch during "+path.name, workload)
		if err != nil {
			return err
		}
		worstP99 := 0.0
		for _, office := range result.Offices {
			if office.Office != s.stoppedOffice {
				worstP99 = max(worstP99, office.Grants.P99)
			}
		}
		s.AddFigure(fmt.Sprintf("grant p99 during %s (%.1f s)", path.name, duration.Seconds()), worstP99, "ms")
	}
	return nil
}

// newImportCommit returns a commit on main that creates fileCount files from newContent, and its pack.
func (s *session) newImportCommit(fileCount int, extension string, newContent func() []byte) (load.Commit, [][]byte) {
	const filesPerDirectory = 100
	var pack repogen.Pack
	root, edits := s.newName("Imported"), make([]repogen.Edit, fileCount)
	for index := range edits {
		edits[index] = repogen.Edit{
			Path: fmt.Sprintf("%s/Part%04d/File%02d%s", root, index/filesPerDirectory, index%filesPerDirectory, extension),
			Blob: pack.AddBlob(newContent()),
		}
	}
	return load.NewCommit(&pack, s.Users[0], edits, s.GetMain().GetTip()), pack.Encode()
}

// prepareLargePush creates assets, each of which gets a chain. They share a few uploaded LFS objects.
func prepareLargePush(ctx context.Context, s *session) (slowPath, error) {
	objects, err := s.uploadObjects(ctx, 0, pickByScale(s, 10, 1_000))
	if err != nil {
		return nil, err
	}
	fileCount := 0
	commit, pack := s.newImportCommit(pickByScale(s, 1_000, 100_000), ".uasset", func() []byte {
		fileCount++
		return objects[fileCount%len(objects)].Pointer.Encode()
	})
	return func(context.Context) error {
		return s.CreateBranch(0, s.Users[0], s.newName("import"), commit.ID, pack)
	}, nil
}

// prepareStaleMerge merges main into the working branch with the oldest fork,
// which carries every asset that main has edited since.
func prepareStaleMerge(_ context.Context, s *session) (slowPath, error) {
	stale := s.Repository.FindStalestWorkingBranch()
	trunk := s.Repository.Branches[0]
	var pack repogen.Pack
	merge := load.NewCommit(&pack, s.Users[0], stale.Edits, load.Commit{ID: trunk.Tip, Tree: trunk.Tree}, load.Commit{ID: stale.Tip})
	branch := load.NewBranch(s.newName("stale"), load.Commit{ID: stale.Tip})
	if err := s.CreateBranch(0, s.Users[0], branch.Name, stale.Tip, new(repogen.Pack).Encode()); err != nil {
		return nil, err
	}
	return func(context.Context) error { return s.PushCommit(0, s.Users[0], branch, merge, pack.Encode()) }, nil
}

// prepareFullClones downloads the whole history of main, through all offices at once.
func prepareFullClones(_ context.Context, s *session) (slowPath, error) {
	cloneCount := pickByScale(s, 3, 20)
	return func(ctx context.Context) error {
		return load.RunConcurrently(ctx, cloneCount, cloneCount, func(_ context.Context, index int) error {
			_, err := s.Retry(index%len(s.Offices), func(office int) error {
				return s.Offices[office].Endpoint.DownloadClone(s.Users[index], s.Repository.Branches[0].Tip, load.BulkPushTimeout)
			})
			return err
		})
	}, nil
}

// prepareRepack pushes many packs that are too large for the log. Each replica stores them one by one, and repacks by itself.
func prepareRepack(_ context.Context, s *session) (slowPath, error) {
	pushCount := pickByScale(s, 3, 60)
	commits, packs := make([]load.Commit, pushCount), make([][][]byte, pushCount)
	for index := range commits {
		commits[index], packs[index] = s.newImportCommit(pickByScale(s, 500, 2_000), ".cpp", s.NewText)
	}
	return func(ctx context.Context) error {
		return load.RunConcurrently(ctx, len(commits), len(s.Offices), func(_ context.Context, index int) error {
			return s.CreateBranch(index%len(s.Offices), s.Users[0], s.newName("pack"), commits[index].ID, packs[index])
		})
	}, nil
}

// cappedBytesPerSecond is 1 Gbit/s.
const cappedBytesPerSecond = 125_000_000

// prepareCappedUploads uploads two large assets while every link has a bandwidth limit.
func prepareCappedUploads(_ context.Context, s *session) (slowPath, error) {
	assets := []largeAsset{s.newLargeAsset(s.getLargeAssetSize()), s.newLargeAsset(s.getLargeAssetSize())}
	return func(ctx context.Context) error {
		if err := s.Local.Relay.SetBandwidth(cappedBytesPerSecond); err != nil {
			return err
		}
		err := load.RunConcurrently(ctx, len(assets), len(assets), func(ctx context.Context, index int) error {
			return s.NewClient(index%len(s.Offices), s.Users[0]).UploadObject(ctx, assets[index].Object, assets[index].open())
		})
		return errors.Join(err, s.Local.Relay.SetBandwidth(0))
	}, nil
}

// prepareSlowFollower freezes a follower for four fifths of the time.
func prepareSlowFollower(ctx context.Context, s *session) (slowPath, error) {
	const pauseDuration = 200 * time.Millisecond
	follower, err := s.findFollower(ctx)
	if err != nil {
		return nil, err
	}
	replica := s.Local.Replicas[follower]
	s.stoppedOffice = replica.Name
	return func(ctx context.Context) error {
		for end := time.Now().Add(s.getPhaseWorkload(nil).Duration / 2); time.Now().Before(end) && ctx.Err() == nil; {
			replica.Pause()
			time.Sleep(pauseDuration)
			replica.Resume()
			time.Sleep(pauseDuration / 4)
		}
		return ctx.Err()
	}, nil
}

// prepareSnapshot empties a follower's disk, so that it needs a snapshot and every object.
func prepareSnapshot(ctx context.Context, s *session) (slowPath, error) {
	follower, err := s.findFollower(ctx)
	if err != nil {
		return nil, err
	}
	replica := s.Local.Replicas[follower]
	s.stoppedOffice = replica.Name
	return func(ctx context.Context) error { return errors.Join(replica.Wipe(), s.Local.StartStoppedReplicas(ctx)) }, nil
}
