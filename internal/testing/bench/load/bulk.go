package load

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/client"
	"causal.example/causal/internal/testing/bench/record"
	"causal.example/causal/internal/testing/bench/repogen"
)

const (
	// lfsBatchSize is Git LFS's number of objects in one batch request.
	lfsBatchSize = 100
	// Together these give 64 transfers in flight. With Git LFS's default of 8, and a round trip
	// for each object, 20,000 objects could not arrive within bulkPeriod.
	concurrentBatchCount, transfersPerBatch = 8, 8

	bulkCheckedFileCount = 5_000
)

// bulkRound is one edit of many files, computed before the run.
type bulkRound struct {
	artist  *artist
	files   []int
	objects []repogen.LFSObject
	commit  Commit
	pack    [][]byte
}

// prepareBulkRounds gives each round files that nobody else uses, and a new branch at the trunk's tip.
func (m *mixedTraffic) prepareBulkRounds() error {
	driver := m.driver
	for m.workload.Mix.BulkFileCount > 0 && m.getBulkStart(len(m.bulkRounds)) < m.workload.Duration {
		files, err := driver.ReserveFiles(m.workload.Mix.BulkFileCount, 1)
		if err != nil {
			return err
		}
		base := m.trunk.branch.GetTip()
		round := &bulkRound{artist: m.newArtist(len(driver.Users)-1, m.addBranch(base)), files: files}
		round.artist.office = m.workload.Mix.FarOffice
		pack := repogen.Pack{IsUnlimitedDepth: true}
		edits := make([]repogen.Edit, len(files))
		for index, file := range files {
			object := driver.NewLFSObject()
			round.objects = append(round.objects, object)
			edits[index] = repogen.Edit{
				Path: driver.Repository.GetPath(file),
				Blob: pack.AddBlob(object.Pointer.Encode()),
			}
		}
		user := round.artist.user
		round.commit = NewCommit(&pack, user, edits, base)
		round.pack = pack.Encode()
		if err := driver.CreateBranch(
			0,
			user,
			round.artist.branch.Name,
			base.ID,
			new(repogen.Pack).Encode(),
		); err != nil {
			return err
		}
		m.bulkRounds = append(m.bulkRounds, round)
	}
	return nil
}

// getBulkStart returns the time from the end of the warm-up to the start of a round.
func (m *mixedTraffic) getBulkStart(roundIndex int) time.Duration {
	return time.Duration(bulkStartShare*float64(m.workload.getBurstPeriod())) + time.Duration(roundIndex)*bulkPeriod
}

func (m *mixedTraffic) runBackground(ctx context.Context, run *run) {
	for index, round := range m.bulkRounds {
		if scheduled := run.measureFrom + m.getBulkStart(index); run.sleepUntil(ctx, scheduled) {
			run.startClient(
				func(metrics *metrics, _ record.Time) error { return m.runBulkRound(ctx, metrics, round) },
				scheduled,
			)
		}
	}
}

// runBulkRound locks, uploads, pushes and releases the round's files.
func (m *mixedTraffic) runBulkRound(ctx context.Context, metrics *metrics, round *bulkRound) error {
	driver, artist := m.driver, round.artist
	files := make([]*record.File, len(round.files))
	for index, file := range round.files {
		files[index] = driver.OpenFile(file)
	}
	var grants []*record.LockRequest
	upload := func(office int) error { return driver.uploadInBatches(ctx, office, artist, round.objects) }
	pushOffice := artist.office
	for _, step := range []struct {
		kind kind
		run  func() error
	}{
		{kindBulkLock, func() (err error) {
			if grants, err = m.lockFiles(artist, files, m.driver.NewRequestID()); err == nil && grants[0].Outcome != record.Granted {
				return fmt.Errorf("%d files that nobody else uses were refused", len(grants))
			}
			return err
		}},
		{kindBulkUpload, func() error {
			_, err := driver.Retry(artist.office, func(office int) error { pushOffice = office; return upload(office) })
			return err
		}},
		{kindBulkPush, func() error {
			return driver.pushCommit(pushOffice, artist.user, artist.branch.Branch, round.commit, round.pack, upload)
		}},
		{kindBulkRelease, func() error { return m.releaseLocks(artist, grants) }},
	} {
		start := driver.Record.GetTime()
		if err := step.run(); err != nil {
			return fmt.Errorf("edit %d files: %w", len(files), err)
		}
		metrics.addDuration(step.kind, artist.office, driver.Record.GetTime()-start)
	}
	return nil
}

// uploadInBatches uploads objects to one office as Git LFS does.
func (d *Driver) uploadInBatches(ctx context.Context, office int, artist *artist, objects []repogen.LFSObject) error {
	apiClient := d.NewClient(office, artist.user)
	batches := slices.Collect(slices.Chunk(objects, lfsBatchSize))
	return RunConcurrently(ctx, len(batches), concurrentBatchCount, func(ctx context.Context, index int) error {
		batch := batches[index]
		identities := make([]client.Object, len(batch))
		for index, object := range batch {
			identities[index] = client.Object{OID: object.Pointer.OID, Size: object.Pointer.Size}
		}
		results, err := apiClient.RequestBatch(ctx, client.OperationUpload, identities)
		if err != nil {
			return err
		}
		return RunConcurrently(ctx, len(results), transfersPerBatch, func(ctx context.Context, index int) error {
			result := results[index]
			batchIndex := slices.Index(identities, result.Object)
			if batchIndex < 0 || result.Error != nil {
				return fmt.Errorf("the batch reply for LFS object %s has the error %+v", result.OID, result.Error)
			}
			content := bytes.NewReader(batch[batchIndex].Content)
			return apiClient.SendObject(ctx, result.Actions[client.OperationUpload], result.Object, content)
		})
	})
}

// checkBulkHeads verifies that a pushed round is the head of each of its files. The record has none of
// these edits, because VerifyReplicas would read each chain in a request of its own.
func (m *mixedTraffic) checkBulkHeads(round *bulkRound) error {
	if round.artist.branch.GetTip() != round.commit {
		return nil
	}
	for files := range slices.Chunk(round.files, bulkCheckedFileCount) {
		wire := api.CheckRequest{Branch: round.artist.branch.Name}
		for _, file := range files {
			wire.Paths = append(wire.Paths, m.driver.Repository.GetPath(file))
		}
		var reply checkReply
		if _, _, err := m.post(round.artist, "files/check", "", wire, &reply); err != nil {
			return fmt.Errorf("check the files of a bulk edit: %w", err)
		}
		for index, path := range wire.Paths {
			if index >= len(reply.Files) || reply.Files[index].Head == nil ||
				reply.Files[index].Head.Revision != round.commit.ID.String() {
				return fmt.Errorf("the bulk edit %s is not the head of %s", round.commit.ID, path)
			}
		}
	}
	return nil
}
