package lfsfiles

import (
	"bytes"
	"context"
	"io"
	"os"

	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gitrepo/trees"
	"causal.example/causal/internal/cli/user/gittransfer"
	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/lfspointer"
	"causal.example/causal/internal/git/oid"
)

// ReadContent passes to consume the content that a checkout of blob would write, unless that has more than maxSize
// bytes. It streams the content, and downloads it if necessary.
func ReadContent(ctx context.Context, repo *gitrepo.Repository, blob oid.ID, maxSize int64, consume func(io.Reader) error) error {
	var pointer lfspointer.Pointer
	var text []byte
	isPointer := false
	err := repo.Objects.StreamBlob(blob, func(content io.Reader, size int64) (err error) {
		if size <= lfspointer.MaxSize {
			text, err = io.ReadAll(content)
			if pointer, isPointer = lfspointer.Parse(text); err != nil || isPointer {
				return err
			}
			content = bytes.NewReader(text)
		}
		if size > maxSize {
			return nil
		}
		return consume(content)
	})
	if err != nil || !isPointer || pointer.Size > maxSize || pointer.Size == 0 {
		return err
	}
	if err := DownloadFiles(ctx, repo, []PointerFile{{Pointer: pointer}}); err != nil {
		return err
	}
	if lfspointer.HasExtensions(text) {
		return readSmudgedContent(ctx, repo, text, maxSize, consume)
	}
	file, err := GetLFSStore(repo).OpenObject(pointer)
	if err != nil {
		return err
	}
	defer file.Close()
	return consume(file)
}

// readSmudgedContent is ReadContent for a pointer file with extensions, whose object only their programs can decode.
func readSmudgedContent(ctx context.Context, repo *gitrepo.Repository, pointerFile []byte, maxSize int64, consume func(io.Reader) error) error {
	output, err := os.CreateTemp(repo.GitDirectory, "causal-blob-")
	if err != nil {
		return err
	}
	defer os.Remove(output.Name())
	defer output.Close()
	if err := WithSmudge(repo.Git).WithStreams(bytes.NewReader(pointerFile), output).Run(ctx, "lfs", "smudge"); err != nil {
		return err
	}
	info, err := output.Stat()
	if err != nil || info.Size() > maxSize {
		return err
	}
	return consume(io.NewSectionReader(output, 0, info.Size()))
}

// ReadSmallFile returns the content that a checkout of file would write, or nil if that has more than maxSize bytes.
func ReadSmallFile(ctx context.Context, repo *gitrepo.Repository, file trees.File, maxSize int64) (content []byte, err error) {
	err = ReadContent(ctx, repo, file.ID, maxSize, func(reader io.Reader) (err error) {
		content, err = io.ReadAll(reader)
		return err
	})
	return content, err
}

// PrefetchFiles downloads the blobs of files in one request, if this is a partial clone. Git would send one each.
func PrefetchFiles(ctx context.Context, repo *gitrepo.Repository, files []trees.File) error {
	if len(files) < 2 {
		return nil
	}
	return FetchFiles(ctx, repo, files)
}

// FetchFiles is PrefetchFiles for a caller that needs the blobs without reading them.
func FetchFiles(ctx context.Context, repo *gitrepo.Repository, files []trees.File) error {
	if len(files) == 0 || repo.Config.Get("remote."+repo.Remote+".promisor") != "true" {
		return nil
	}
	return gittransfer.FetchMissingBlobs(ctx, repo, files)
}

// PlaceholderKey makes Git LFS write a file's pointer if it cannot download the object. Without
// it Git stops there, having deleted and replaced some files, and leaves HEAD where it was.
const PlaceholderKey = "lfs.skipdownloaderrors"

// WithSmudge returns a runner whose Git LFS filter writes an object's content or fails, whatever the user's settings.
func WithSmudge(git gitcli.Runner) gitcli.Runner {
	git = git.WithEnvironment("GIT_LFS_SKIP_SMUDGE=0").WithSetting(PlaceholderKey, "false")
	git = git.WithSetting("filter.lfs.process", "git-lfs filter-process") // "git lfs install --skip-smudge" adds an option that no variable overrides.
	return git.WithSetting("lfs.fetchinclude", "").WithSetting("lfs.fetchexclude", "")
}
