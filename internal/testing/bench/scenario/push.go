package scenario

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"causal.example/causal/internal/testing/bench/latency"
	"causal.example/causal/internal/testing/bench/load"
	"causal.example/causal/internal/testing/bench/record"
	"causal.example/causal/internal/testing/bench/repogen"
)

const setupConcurrency = 128

// pusher holds the lock of one file and pushes edits of it to a branch of its own.
type pusher struct {
	session *load.Session
	branch  *load.Branch
	grant   *record.LockRequest
	objects []repogen.LFSObject
}

// uploadObjects uploads count new LFS objects through one office.
func (s *session) uploadObjects(ctx context.Context, office, count int) ([]repogen.LFSObject, error) {
	objects := make([]repogen.LFSObject, count)
	return objects, load.RunConcurrently(ctx, count, setupConcurrency/4, func(ctx context.Context, index int) error {
		objects[index] = s.NewLFSObject()
		return s.Upload(ctx, office, s.Users[0], objects[index])
	})
}

func (s *session) openPusher(ctx context.Context, office, editableRank, pushCount int) (_ *pusher, err error) {
	p := &pusher{branch: s.BorrowBranch()}
	if p.session, err = s.OpenSession(office, s.OpenFile(s.Repository.GetEditableFile(editableRank))); err != nil {
		return nil, err
	}
	if p.grant, err = p.session.Acquire(p.branch, 0); p.grant == nil {
		return nil, fmt.Errorf("lock %s on an idle cluster: %w", p.session.File.Path, cmp.Or(err, errors.New("another user holds it")))
	}
	p.objects, err = s.uploadObjects(ctx, office, pushCount)
	return p, err
}

// pushAll pushes one edit per object, one after the other, and adds the server's time for each to histogram.
func (p *pusher) pushAll(ctx context.Context, histogram *latency.Histogram) error {
	for _, object := range p.objects {
		if err := p.session.PushEdit(ctx, p.branch, object); err != nil {
			return err
		}
	}
	edits := p.session.File.GetEdits()
	for _, edit := range edits[len(edits)-len(p.objects):] {
		histogram.Add(edit.Received - edit.Sent)
	}
	return nil
}

func (s *session) closePusher(p *pusher) error {
	defer s.ReturnBranch(p.branch)
	defer p.session.Close()
	return p.session.Release(p.grant)
}

func measurePushes(ctx context.Context, s *session) error {
	// Editable ranks follow the order of the directories: hot files, wide directories, all others.
	ordinaryRank, wideRank := s.Repository.GetEditableCount()-1, repogen.HotFileCount
	for office := range s.Offices {
		if err := s.measurePushTime(ctx, office, ordinaryRank, "one-file push at "+s.Offices[office].Name); err != nil {
			return err
		}
	}
	if err := s.measurePushTime(ctx, 0, wideRank, "one-file push in a wide directory at "+s.Offices[0].Name); err != nil {
		return err
	}
	return s.measurePushRate(ctx)
}

func (s *session) measurePushTime(ctx context.Context, office, editableRank int, name string) error {
	p, err := s.openPusher(ctx, office, editableRank, pickByScale(s, 10, 100))
	if err != nil {
		return err
	}
	var histogram latency.Histogram
	if err := p.pushAll(ctx, &histogram); err != nil {
		return err
	}
	s.AddLatency(name, &histogram)
	return s.closePusher(p)
}

// measurePushRate runs a closed loop of pushers in all offices.
func (s *session) measurePushRate(ctx context.Context) error {
	pushers := make([]*pusher, min(300, s.Scale.Size.WorkingBranchCount, s.Scale.Size.EditableFileCount))
	pushCount := pickByScale(s, 5, 40)
	err := load.RunConcurrently(ctx, len(pushers), setupConcurrency/8, func(ctx context.Context, index int) (err error) {
		rank := repogen.HotFileCount + index*s.Scale.Size.EditableFileCount/len(pushers)
		pushers[index], err = s.openPusher(ctx, index%len(s.Offices), rank, pushCount)
		return err
	})
	if err != nil {
		return err
	}
	var histogram latency.Histogram
	start := time.Now()
	err = load.RunConcurrently(ctx, len(pushers), len(pushers), func(ctx context.Context, index int) error {
		return pushers[index].pushAll(ctx, &histogram)
	})
	if err != nil {
		return err
	}
	s.AddFigure(fmt.Sprintf("one-file pushes on %d branches", len(pushers)), float64(len(pushers)*pushCount)/time.Since(start).Seconds(), "/s")
	s.AddLatency("push time at that rate", &histogram)
	return load.RunConcurrently(ctx, len(pushers), len(pushers), func(_ context.Context, index int) error { return s.closePusher(pushers[index]) })
}
