package workcopy

import (
	"context"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"causal.example/causal/internal/cli/user/atomicfile"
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
	recordPath, header := filepath.Join(c.gitDirectory, prefetchedFileName), strings.Join(cone, "\x00")+"\x00\n"
	isPrefetched, newTips := map[oid.ID]bool{}, []oid.ID{}
	wasPrefetched := readPrefetchedTips(recordPath, header)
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
	targets := slices.Collect(maps.Keys(isLocal))
	// libgit2 opens only whole checkouts. It cannot fetch a blob, and its users show the last commit's diff.
	if slices.Equal(cone, Cone{""}) {
		for tip := range isLocal {
			commit, err := c.ReadCommit(tip)
			if err != nil {
				return nil, err
			}
			targets = append(targets, commit.Parents...)
		}
	}
	files, err := c.ListCheckoutFiles(cone, c.Head, targets...)
	if err != nil {
		return nil, err
	}
	if err := c.fetchMissingBlobs(ctx, files); err != nil {
		return nil, err
	}
	maps.Copy(isPrefetched, isLocal)
	// A torn write only repeats work.
	content := header + formatIDLines(slices.Collect(maps.Keys(isPrefetched)))
	return isPrefetched, atomicfile.WriteFile(recordPath, []byte(content), 0o666)
}

// readPrefetchedTips returns none if the file is absent, malformed or for another cone.
func readPrefetchedTips(recordPath, header string) map[oid.ID]bool {
	content, _ := os.ReadFile(recordPath)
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
	if len(blobs) == 0 || (c.canFetchDirectly() && c.fetchPack(ctx, blobs, nil) == nil) {
		return nil
	}
	return c.runFetch(ctx, c.withProgress().WithSetting("fetch.negotiationAlgorithm", "noop"), nil, blobs)
}

// prefetchDifferences fetches the blobs that a checkout of differences writes. Git would start five processes for it.
func (c *Copy) prefetchDifferences(ctx context.Context, differences []Difference) {
	if !c.canFetchDirectly() {
		return
	}
	// After any failure the checkout fetches them.
	if files, err := c.selectCheckedOut(ctx, differences); err == nil {
		_ = c.fetchMissingBlobs(ctx, files)
	}
}

// selectCheckedOut returns the new versions in differences that are in the cone.
func (c *Copy) selectCheckedOut(ctx context.Context, differences []Difference) ([]File, error) {
	cone, err := c.ReadCone(ctx)
	var files []File
	for _, difference := range differences {
		if difference.New.Mode.IsBlob() && cone.HasFile(difference.New.Path) {
			files = append(files, difference.New)
		}
	}
	return files, err
}
