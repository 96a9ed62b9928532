package protocol

import (
	"bytes"
	"context"
	"io"
	"os"
	"path/filepath"

	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/git/pack"
)

// FetchCommits returns the commits that tip adds to known, by id.
func (e *Endpoint) FetchCommits(user *User, tip, known oid.ID) (map[oid.ID]*object.Commit, error) {
	body := encodeUploadCommand("fetch", "ofs-delta", "no-progress", "filter blob:none",
		"want "+tip.String(), "have "+known.String(), "done")
	request := &request{user: user, path: "/git-upload-pack", headers: uploadHeaders, body: body}
	var content bytes.Buffer
	request.readStream = func(stream io.Reader) error { return copyPack(stream, &content) }
	if err := e.exchange(request, ignoreReply); err != nil {
		return nil, err
	}
	return parseCommits(context.Background(), &content)
}

// parseCommits returns the commits of a self-contained pack.
func parseCommits(ctx context.Context, content io.Reader) (map[oid.ID]*object.Commit, error) {
	directory, err := os.MkdirTemp("", "causal-bench-pack-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(directory)
	received, err := pack.Scan(ctx, content, filepath.Join(directory, "fetched"))
	if err != nil {
		return nil, err
	}
	commits := map[oid.ID]*object.Commit{}
	addCommit := func(entry pack.Object) (err error) {
		if entry.Type == object.TypeCommit {
			commits[entry.ID], err = object.ParseCommit(entry.Content.Bytes())
		}
		return err
	}
	return commits, received.Resolve(ctx, pack.ResolveOptions{
		FindBaseSize: func(oid.ID) (int64, bool) { return 0, false }, Visit: addCommit, WorkerCount: 1,
	})
}
