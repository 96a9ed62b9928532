package scenario

import (
	"context"
	"fmt"
	"slices"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/client"
	"causal.example/causal/internal/git/gitproto"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/testing/bench/latency"
	"causal.example/causal/internal/testing/bench/load"
	"causal.example/causal/internal/testing/bench/protocol"
	"causal.example/causal/internal/testing/bench/repogen"
)

// submitStride spreads the submitted files over many directories.
const submitStride = 97

// submitter is an artist who has locked some files and submits them one by one.
type submitter struct {
	office  int
	user    *protocol.User
	paths   []string
	objects []repogen.LFSObject
	// commits were submitted, and revisions are the tips that they made.
	commits, revisions []string
}

// measureSubmits bases every commit on the same tip of main, so the server must
// merge all but the first. A refusal fails the benchmark: the files are unrelated.
func measureSubmits(ctx context.Context, s *session) error {
	submitters := make([]submitter, pickByScale(s, 12, 120))
	submitCount := pickByScale(s, 5, 25)
	files, err := s.ReserveFiles(len(submitters)*submitCount, submitStride)
	if err != nil {
		return err
	}
	base := s.GetMain().GetTip()
	forEachSubmitter := func(limit int, work func(context.Context, *submitter) error) error {
		return load.RunConcurrently(ctx, len(submitters), limit, func(ctx context.Context, index int) error { return work(ctx, &submitters[index]) })
	}
	for index, file := range files {
		artist := &submitters[index%len(submitters)]
		artist.office, artist.user = index%len(submitters)%len(s.Offices), s.Users[index%len(submitters)]
		artist.paths = append(artist.paths, s.Repository.GetPath(file))
	}
	err = forEachSubmitter(setupConcurrency/8, func(ctx context.Context, artist *submitter) (err error) {
		request := api.LockRequest{Branch: api.DefaultBranch, BaseRevision: base.ID.String(), Paths: artist.paths}
		if _, err := s.NewClient(artist.office, artist.user).Lock(ctx, request); err != nil {
			return err
		}
		artist.objects, err = s.uploadObjects(ctx, artist.office, submitCount)
		return err
	})
	if err != nil {
		return err
	}

	var histogram latency.Histogram
	start := time.Now()
	err = forEachSubmitter(len(submitters), func(_ context.Context, artist *submitter) error { return s.submitAll(artist, base, &histogram) })
	if err != nil {
		return err
	}
	s.AddFigure(fmt.Sprintf("one-file submits to main by %d artists", len(submitters)), float64(len(files))/time.Since(start).Seconds(), "/s")
	s.AddLatency("submit time at that rate", &histogram)
	if err := forEachSubmitter(len(submitters), s.checkSubmittedChains); err != nil {
		return err
	}
	if err := s.adoptSubmits(base, submitters); err != nil {
		return err
	}
	return measureLandings(ctx, s)
}

func (s *session) submitAll(artist *submitter, base load.Commit, histogram *latency.Histogram) error {
	for index, path := range artist.paths {
		commit, pack := load.NewFileCommit(base, artist.user, path, artist.objects[index].Pointer.Encode())
		push := protocol.Push{
			Commands: []gitproto.Command{{Ref: "refs/for/" + api.DefaultBranch, New: commit.ID}},
			Options:  []string{"unlock"}, Pack: pack, RequestID: s.NewRequestID(),
		}
		start := time.Now()
		messages, err := s.Offices[artist.office].Endpoint.Push(artist.user, push)
		if err != nil {
			return fmt.Errorf("submit %s: %w", path, err)
		}
		revision, err := load.ParseSubmittedRevision(messages)
		if err != nil {
			return fmt.Errorf("submit %s: %w", path, err)
		}
		histogram.Add(time.Since(start))
		artist.commits, artist.revisions = append(artist.commits, commit.ID.String()), append(artist.revisions, revision.String())
	}
	return nil
}

// checkSubmittedChains checks at another office that each submit made one link and released its lock.
func (s *session) checkSubmittedChains(ctx context.Context, artist *submitter) error {
	apiClient := s.NewClient((artist.office+1)%len(s.Offices), artist.user)
	for index, path := range artist.paths {
		chain, _, err := apiClient.GetChain(ctx, client.ChainQuery{Path: path})
		if err != nil {
			return err
		}
		if len(chain.Links) != 1 || chain.Links[0].Revision != artist.commits[index] || chain.Lock != nil {
			s.Record.AddViolation("after the submit of %s as %s, its chain is %+v", path, artist.commits[index], chain)
		}
	}
	return nil
}

func (s *session) adoptSubmits(base load.Commit, submitters []submitter) error {
	tip, _, err := s.Offices[0].Endpoint.FindTip(s.Users[0], "refs/heads/"+api.DefaultBranch, api.DefaultBranch)
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(submitters, func(artist submitter) bool { return slices.Contains(artist.revisions, tip.String()) }) {
		return fmt.Errorf("main is at %s, which no submit returned", tip)
	}
	var unsent repogen.Pack
	var edits []repogen.Edit
	for _, artist := range submitters {
		for index, path := range artist.paths {
			edits = append(edits, repogen.Edit{Path: path, Blob: unsent.AddBlob(artist.objects[index].Pointer.Encode())})
		}
	}
	return s.adoptTip(tip, base, edits)
}

// adoptTip moves the driver's main to tip, the server's. It then pushes a commit
// whose deltas resolve only if the server's tree is that of base with edits.
func (s *session) adoptTip(tip oid.ID, base load.Commit, edits []repogen.Edit) error {
	s.GetMain().Advance(load.Commit{ID: tip, Tree: base.Tree.Apply(edits, new(repogen.Pack))})
	commit, pack := s.newTextCommit(s.GetMain().GetTip(), s.Users[0])
	return s.PushCommit(0, s.Users[0], s.GetMain(), commit, pack)
}

// newTextCommit returns a commit that edits one mergeable file, and its pack.
func (s *session) newTextCommit(parent load.Commit, user *protocol.User) (load.Commit, [][]byte) {
	return load.NewFileCommit(parent, user, s.Repository.GetPath(s.Repository.AssetCount), s.NewText())
}
