package gittransfer

import (
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"causal.example/causal/internal/cli/user/atomicfile"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gitrepo/refdb"
	"causal.example/causal/internal/cli/user/gitrepo/trees"
	"causal.example/causal/internal/cli/user/pathspec"
	"causal.example/causal/internal/cli/user/sliceutil"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
)

// prefetchedFileName is in the Git directory. It has a cone, and then the tips whose blobs in that cone were fetched.
const prefetchedFileName = "causal-prefetched"

// IsBlobless reports a partial clone that has every commit and tree, and fetches blobs on demand.
func IsBlobless(repo *gitrepo.Repository) bool {
	return strings.HasPrefix(repo.Config.Get("remote."+repo.Remote+".partialclonefilter"), "blob:")
}

// ListLocalTips returns the commits of the local branches.
func ListLocalTips(ctx context.Context, repo *gitrepo.Repository) ([]oid.ID, error) {
	return repo.Refs.ListIDs(ctx, refdb.BranchPrefix)
}

// PrefetchBlobs fetches the blobs that a checkout of any of tips needs, since Git looks for them only after it has
// deleted the files that the checkout removes. It returns the tips that are in the clone, and ignores the others.
func PrefetchBlobs(ctx context.Context, repo *gitrepo.Repository, cone pathspec.Cone, tips []oid.ID) (isPrefetched map[oid.ID]bool, err error) {
	recordPath, header := filepath.Join(repo.GitDirectory, prefetchedFileName), strings.Join(cone, "\x00")+"\x00\n"
	isPrefetched, newTips := map[oid.ID]bool{}, []oid.ID{}
	wasPrefetched := readPrefetchedTips(recordPath, header)
	for _, tip := range tips {
		if wasPrefetched[tip] {
			isPrefetched[tip] = true
		} else {
			newTips = append(newTips, tip)
		}
	}
	isLocal := repo.Objects.FindPresent(newTips)
	if len(isLocal) == 0 {
		return isPrefetched, nil
	}
	targets := slices.Collect(maps.Keys(isLocal))
	// libgit2 opens only whole checkouts. It cannot fetch a blob, and its users show the last commit's diff.
	if slices.Equal(cone, pathspec.Cone{""}) {
		for tip := range isLocal {
			commit, err := repo.Objects.ReadCommit(tip)
			if err != nil {
				return nil, err
			}
			targets = append(targets, commit.Parents...)
		}
	}
	files, err := ListCheckoutFiles(repo, cone, repo.Head, targets...)
	if err != nil {
		return nil, err
	}
	if err := FetchMissingBlobs(ctx, repo, files); err != nil {
		return nil, err
	}
	maps.Copy(isPrefetched, isLocal)
	// A torn write only repeats work.
	content := header + gitrepo.FormatIDLines(slices.Collect(maps.Keys(isPrefetched)))
	return isPrefetched, atomicfile.WriteFile(recordPath, []byte(content), 0o666)
}

// readPrefetchedTips returns none if the file is absent, malformed or for another cone.
func readPrefetchedTips(recordPath, header string) map[oid.ID]bool {
	content, _ := os.ReadFile(recordPath)
	isPrefetched := map[oid.ID]bool{}
	if lines, hasHeader := strings.CutPrefix(string(content), header); hasHeader {
		tips, _ := oid.ParseAll(lines)
		for _, tip := range tips {
			isPrefetched[tip] = true
		}
	}
	return isPrefetched
}

// FetchMissingBlobs downloads the blobs of those of files that the clone lacks.
func FetchMissingBlobs(ctx context.Context, repo *gitrepo.Repository, files []trees.File) error {
	blobs := sliceutil.MapSlice(files, func(file trees.File) oid.ID { return file.ID })
	return FetchBlobs(ctx, repo, repo.Objects.ListMissing(blobs))
}

// FetchBlobs downloads blobs in one request.
func FetchBlobs(ctx context.Context, repo *gitrepo.Repository, blobs []oid.ID) error {
	// Without negotiation the server cannot take a blob for present because a commit is.
	if len(blobs) == 0 || (canFetchDirectly(repo) && fetchPack(ctx, repo, blobs, nil) == nil) {
		return nil
	}
	return runFetch(ctx, repo, WithProgress(repo).WithSetting("fetch.negotiationAlgorithm", "noop"), nil, blobs)
}

// ListCheckoutFiles returns the files in cone that a checkout of any of targets writes over one of source.
// It reads each version of a directory once, however many targets have it.
func ListCheckoutFiles(repo *gitrepo.Repository, cone pathspec.Cone, source oid.ID, targets ...oid.ID) ([]trees.File, error) {
	sourceTree, err := repo.Trees.GetRoot(source)
	if err != nil {
		return nil, err
	}
	walk := checkoutWalk{
		repo: repo, cone: cone, isSeen: map[trees.File]bool{}, sourceTrees: map[string]oid.ID{"": sourceTree},
	}
	walk.isSeen[trees.File{Mode: object.ModeTree, ID: sourceTree}] = true
	for _, target := range targets {
		tree, err := repo.Trees.GetRoot(target)
		if err != nil {
			return nil, err
		}
		if err := walk.visitEntry(trees.File{Mode: object.ModeTree, ID: tree}); err != nil {
			return nil, err
		}
	}
	return walk.files, nil
}

// checkoutWalk is the state of ListCheckoutFiles.
type checkoutWalk struct {
	repo   *gitrepo.Repository
	cone   pathspec.Cone
	isSeen map[trees.File]bool
	// sourceTrees has the source's directories whose entries are not in isSeen yet, by path.
	sourceTrees map[string]oid.ID
	files       []trees.File
}

func (w *checkoutWalk) visitEntry(entry trees.File) error {
	if w.isSeen[entry] {
		return nil
	}
	w.isSeen[entry] = true
	if entry.Mode.IsBlob() {
		w.files = append(w.files, entry)
	}
	if entry.Mode != object.ModeTree || (entry.Path != "" && !w.cone.HasDirectory(entry.Path)) {
		return nil
	}
	source := trees.File{Path: entry.Path, ID: w.sourceTrees[entry.Path]}
	delete(w.sourceTrees, entry.Path)
	if err := visitChildren(w.repo, source, w.skipSourceEntry); err != nil {
		return err
	}
	return visitChildren(w.repo, entry, w.visitEntry)
}

func (w *checkoutWalk) skipSourceEntry(entry trees.File) error {
	w.isSeen[entry] = true
	if entry.Mode == object.ModeTree {
		w.sourceTrees[entry.Path] = entry.ID
	}
	return nil
}

// visitChildren bypasses the cache of readTree, which would keep every version of a wide directory.
func visitChildren(repo *gitrepo.Repository, directory trees.File, visit func(trees.File) error) error {
	if directory.ID.IsZero() {
		return nil
	}
	content, err := repo.Objects.ReadTree(directory.ID)
	for err == nil && len(content) > 0 {
		entry, length, parseError := object.ParseTreeEntry(content)
		if parseError != nil {
			return fmt.Errorf("tree %s: %w", directory.ID, parseError)
		}
		content = content[length:]
		err = visit(trees.NewChild(directory, entry))
	}
	return err
}
