package push

import (
	"context"

	"causal.example/causal/internal/cli/user/gitrepo/trees"
	"causal.example/causal/internal/cli/user/lfscache"
	"causal.example/causal/internal/cli/user/lfsfiles"
	"causal.example/causal/internal/cli/user/lfstransfer"
	"causal.example/causal/internal/cli/user/snapshot"
)

// An early upload shows no progress, and is wasted if the push is refused. Above these limits a round trip is a small part of an upload.
const maxEarlyUploadSize, maxEarlyUploadCount = 4 << 20, 8

type earlyUpload struct {
	requests   []lfstransfer.Request
	replicaURL string
	result     chan error
}

// StartEarlyUpload sends the LFS objects of files, which the next commit will have, while the caller writes the index and that commit.
// It does nothing if older commits are unpushed, since the upload quota must serve their objects first.
func (p *Pusher) StartEarlyUpload(ctx context.Context, files []trees.File) {
	if len(files) > maxEarlyUploadCount || p.repo.Head != p.repo.BaseRevision || p.repo.Head.IsZero() {
		return
	}
	// After an error here, the push's own upload reports it.
	replaced, _ := p.repo.Trees.LookUpFiles(p.repo.SharedBase, snapshot.ListFilePaths(files))
	requests, err := lfsfiles.ListUploads(ctx, p.repo, files, replaced)
	var totalSize int64
	for _, request := range requests {
		totalSize += request.Pointer.Size
	}
	if err != nil || totalSize == 0 || totalSize > maxEarlyUploadSize {
		return
	}
	upload := &earlyUpload{requests: requests, replicaURL: p.server.GetReplicaURL(), result: make(chan error, 1)}
	transfers := lfscache.Cache{WorkingCopy: p.repo, Server: p.server.Client}.GetTransfers()
	transfers.StartProgress, p.earlyUpload = nil, upload
	go func() { upload.result <- transfers.Upload(ctx, requests) }()
}

// finishEarlyUpload waits for the early upload, and returns what the current replica has from it. Its error counts as that of the push's first upload.
func (p *Pusher) finishEarlyUpload() ([]lfstransfer.Request, error) {
	upload := p.earlyUpload
	if p.earlyUpload = nil; upload == nil {
		return nil, nil
	}
	if err := <-upload.result; upload.replicaURL == p.server.GetReplicaURL() {
		return upload.requests, err
	}
	return nil, nil
}
