package scenario

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/gitproto"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/testing/bench/latency"
	"causal.example/causal/internal/testing/bench/load"
	"causal.example/causal/internal/testing/bench/protocol"
	"causal.example/causal/internal/testing/bench/repogen"
)

const (
	smallSubmittersPerOffice = 3
	// scatteredStride puts nearly every file in another directory.
	scatteredStride = 997
)

// measureLandings times one-file submits while another user lands many files.
func measureLandings(ctx context.Context, s *session) error {
	for _, landing := range []struct {
		description       string
		fileCount, stride int
	}{
		{"scattered", pickByScale(s, 20, 1_000), scatteredStride},
		{"adjacent", pickByScale(s, 600, 20_000), 1},
	} {
		name := fmt.Sprintf("a submit of %d %s files", landing.fileCount, landing.description)
		if err := s.measureLanding(ctx, name, landing.fileCount, landing.stride); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
	}
	return nil
}

func (s *session) measureLanding(ctx context.Context, name string, fileCount, stride int) error {
	base, user := s.GetMain().GetTip(), s.Users[0]
	var pack repogen.Pack
	edits, err := s.prepareLockedEdits(ctx, &pack, fileCount, stride)
	if err != nil {
		return err
	}
	commit := load.NewCommit(&pack, user, edits, base)
	encoded := pack.Encode()

	var isLanded atomic.Bool
	var mutex sync.Mutex // guards edits and histograms
	histograms, directory := make([]latency.Histogram, len(s.Offices)), s.newName("Notes")
	submitterCount := smallSubmittersPerOffice * len(s.Offices)
	smallResult := make(chan error, 1)
	go func() {
		smallResult <- load.RunConcurrently(ctx, submitterCount, submitterCount, func(_ context.Context, index int) error {
			office, author := index%len(s.Offices), s.Users[1+index]
			for number := 0; number == 0 || !isLanded.Load(); number++ {
				var smallPack repogen.Pack
				path := fmt.Sprintf("%s/%d/%d.cpp", directory, index, number)
				edit := repogen.Edit{Path: path, Blob: smallPack.AddBlob(s.NewText())}
				small := load.NewCommit(&smallPack, author, []repogen.Edit{edit}, base)
				duration, err := s.timeSubmit(office, author, small.ID, smallPack.Encode())
				if err != nil {
					return err
				}
				mutex.Lock()
				histograms[office].Add(duration)
				edits = append(edits, edit)
				mutex.Unlock()
			}
			return nil
		})
	}()
	duration, err := s.timeSubmit(0, user, commit.ID, encoded)
	isLanded.Store(true)
	if err := errors.Join(err, <-smallResult); err != nil {
		return err
	}
	s.AddFigure(name, duration.Seconds(), "s")
	for index, office := range s.Offices {
		s.AddLatency(fmt.Sprintf("one-file submit at %s beside %s", office.Name, name), &histograms[index])
	}
	tip, _, err := s.Offices[0].Endpoint.FindTip(user, api.BranchRefPrefix+api.DefaultBranch, api.DefaultBranch)
	if err != nil {
		return err
	}
	return s.adoptTip(tip, base, edits)
}

// prepareLockedEdits locks assets for the first user, and adds a new version of each to pack.
// The versions share a few LFS objects.
func (s *session) prepareLockedEdits(
	ctx context.Context, pack *repogen.Pack, fileCount, stride int,
) (edits []repogen.Edit, err error) {
	files, err := s.ReserveFiles(fileCount, stride)
	if err != nil {
		return nil, err
	}
	objects, err := s.uploadObjects(ctx, 0, pickByScale(s, 10, 1_000))
	if err != nil {
		return nil, err
	}
	for index, file := range files {
		pointer := objects[index%len(objects)].Pointer.Encode()
		edits = append(edits, repogen.Edit{Path: s.Repository.GetPath(file), Blob: pack.AddBlob(pointer)})
	}
	for chunk := range slices.Chunk(edits, api.MaxBatchSize) {
		request := api.LockRequest{Branch: api.DefaultBranch, BaseRevision: s.GetMain().GetTip().ID.String()}
		for _, edit := range chunk {
			request.Paths = append(request.Paths, edit.Path)
		}
		if _, err := s.NewClient(0, s.Users[0]).Lock(ctx, request); err != nil {
			return nil, err
		}
	}
	return edits, nil
}

func (s *session) timeSubmit(office int, user *protocol.User, tip oid.ID, pack [][]byte) (time.Duration, error) {
	push := protocol.Push{
		Commands: []gitproto.Command{{Ref: api.SubmitRefPrefix + api.DefaultBranch, New: tip}},
		Options:  []string{api.PushOptionUnlock}, Pack: pack, RequestID: s.NewRequestID(),
	}
	start := time.Now()
	_, err := s.Offices[office].Endpoint.Push(user, push)
	return time.Since(start), err
}
