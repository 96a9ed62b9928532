package gittransfer

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"

	"causal.example/causal/api"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/git/gitproto"
)

const (
	// maxSpeculativeReplySize bounds the memory of a SpeculativePack. It exceeds the server's own limit.
	maxSpeculativeReplySize = 4 << 20
	// A pack starts with its signature, its version and its object count, of four bytes each.
	objectCountOffset, packHeaderSize = 8, 12
)

// SpeculativePack has the new commits of some branches, in memory. Discarding it leaves no trace in the clone.
type SpeculativePack []byte

// PrepareSpeculativeFetch returns a function that downloads what the clone lacks of branches, without knowing their tips, or nil if
// the clone cannot fetch directly. That function does not use repo, so it can run beside anything. It fails if the pack is large.
func PrepareSpeculativeFetch(ctx context.Context, repo *gitrepo.Repository, branches []string) func() (SpeculativePack, error) {
	haves := listHaves(ctx, repo)
	if len(haves) == 0 {
		return nil
	}
	var wantLines []string
	for _, branch := range branches {
		wantLines = append(wantLines, "want-ref "+api.BranchRefPrefix+branch)
	}
	post, request := repo.Post, formatFetchRequest(wantLines, haves)
	return func() (SpeculativePack, error) {
		var pack bytes.Buffer
		err := post(ctx, string(gitproto.UploadPack), bytes.NewReader(request), func(reply io.Reader) error {
			packets, err := skipToPack(io.LimitReader(reply, maxSpeculativeReplySize))
			if err != nil {
				return err
			}
			return packets.CopySideband(&pack, io.Discard)
		})
		return pack.Bytes(), err
	}
}

// Store adds the objects of p to the clone, and moves no ref.
func (p SpeculativePack) Store(ctx context.Context, repo *gitrepo.Repository) error {
	if len(p) < packHeaderSize {
		return errors.New("the pack is truncated")
	}
	if binary.BigEndian.Uint32(p[objectCountOffset:]) == 0 {
		return nil
	}
	return indexPack(ctx, repo, func(output io.Writer) error { _, err := output.Write(p); return err })
}
