package workcopy

import (
	"context"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"causal.example/causal/internal/git/oid"
)

// prefetchedFileName is in the Git directory. It has a cone, and then the tips whose blobs in that cone were fetched.
const prefetchedFileName = "causal-prefetched"

// IsBlobless reports a partial clone that has every commit and tree, and fetches blobs on demand.
func (c *Copy) IsBlobless() bool {
	return strings.HasPrefix(c.Config.Get("remote."+c.Remote+".partialclonefilter"), "blob:")
}

// ListLocalTips returns the commits of the local branches.
func (c *Copy) ListLocalTips(ctx context.Context) ([]oid.ID, error) {
	return readIDs(ctx, c.Git, "for-each-ref", "--format=%(objectname)", "refs/heads/")
}

// PrefetchBlobs fetches the blobs that a checkout of any of tips needs, since Git looks for them only after it has
// deleted the files that the checkout removes. It returns the tips that are in the clone, and ignores the others.
func (c *Copy) PrefetchBlobs(ctx context.Context, cone Cone, tips []oid.ID) (isPrefetched map[oid.ID]bool, err error) {
	path, header := filepath.Join(c.gitDirectory, prefetchedFileName), strings.Join(cone, "\x00")+"\x00\n"
	isPrefetched, newTips := map[oid.ID]bool{}, []oid.ID{}
	wasPrefetched := readPrefetchedTips(path, header)
	for _, tip := range tips {
		if wasPrefetched[tip] {
			isPrefetched[tip] = true
		} else {
			newTips = append(newTips, tip)
		}
	}
	isLocal, err := c.findLocalObjects(ctx, newTips, "--no-walk")
	if err != nil || len(isLocal) == 0 {
		return isPrefetched, err
	}
	files, err := c.ListCheckoutFiles(cone, c.Head, slices.Collect(maps.Keys(isLocal))...)
	if err != nil {
		return nil, err
	}
	if err := c.fetchMissingBlobs(ctx, files); err != nil {
		return nil, err
	}
	maps.Copy(isPrefetched, isLocal)
	// A torn write only repeats work.
	content := header + formatIDLines(slices.Collect(maps.Keys(isPrefetched)))
	return isPrefetched, os.WriteFile(path, []byte(content), 0o666)
}

// readPrefetchedTips returns none if the file is absent, malformed or for another cone.
func readPrefetchedTips(path, header string) map[oid.ID]bool {
	content, _ := os.ReadFile(path)
	isPrefetched := map[oid.ID]bool{}
	if lines, hasHeader := strings.CutPrefix(string(content), header); hasHeader {
		tips, _ := parseIDs(lines)
		for _, tip := range tips {
			isPrefetched[tip] = true
		}
	}
	return isPrefetched
}

func (c *Copy) fetchMissingBlobs(ctx context.Context, files []File) error {
	blobs := make([]oid.ID, len(files))
	for index, file := range files {
		blobs[index] = file.ID
	}
	isLocal, err := c.findLocalObjects(ctx, blobs, "--objects")
	if err != nil {
		return err
	}
	blobs = slices.DeleteFunc(blobs, func(blob oid.ID) bool { return isLocal[blob] })
	// Without negotiation the server cannot take a blob for present because a commit is.
	git := c.Git.WithSetting("fetch.negotiationAlgorithm", "noop")
	return (&Copy{Git: git, Remote: c.Remote, Progress: c.Progress}).Fetch(ctx, nil, blobs)
}
