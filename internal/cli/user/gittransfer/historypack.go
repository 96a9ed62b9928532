package gittransfer

import (
	"bufio"
	"bytes"
	"context"
	"crypto/sha1"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"

	"causal.example/causal/api"
	"causal.example/causal/internal/cli/user/atomicfile"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/git/gitproto"
	"causal.example/causal/internal/git/oid"
)

// DownloadHistory stores the reply of api.HistoryService as a promisor pack, and returns its tip.
func DownloadHistory(ctx context.Context, repo *gitrepo.Repository) (tip oid.ID, err error) {
	// "git gc" removes what a killed process leaves under this prefix.
	directory, err := os.MkdirTemp(filepath.Join(repo.CommonDirectory, "objects"), "tmp_history-")
	if err != nil {
		return oid.Zero, err
	}
	defer os.RemoveAll(directory)
	stem := filepath.Join(directory, "pack")
	var checksum oid.ID
	err = repo.Post(ctx, api.HistoryService, http.NoBody, func(reply io.Reader) (err error) {
		reader, writer := io.Pipe()
		defer reader.Close()
		go func() {
			writer.CloseWithError(gitproto.NewReader(bufio.NewReaderSize(reply, 1<<20)).CopySideband(writer, io.Discard))
		}()
		tip, checksum, err = receiveHistory(repo, bufio.NewReader(reader), stem)
		return err
	})
	if err != nil {
		return oid.Zero, err
	}
	// Git finds a pack by its index, which is therefore last.
	for _, extension := range []string{".promisor", ".pack", ".idx"} {
		target := filepath.Join(repo.CommonDirectory, "objects", "pack", "pack-"+checksum.String()+extension)
		if err := atomicfile.Rename(stem+extension, target); err != nil {
			return oid.Zero, err
		}
	}
	return tip, nil
}

// receiveHistory writes the files of a pack, with the names stem plus an extension.
func receiveHistory(repo *gitrepo.Repository, content *bufio.Reader, stem string) (tip, checksum oid.ID, err error) {
	var tipText string
	var packSize, indexSize int64
	if _, err := fmt.Fscanln(content, &tipText, &packSize, &indexSize); err != nil {
		return oid.Zero, oid.Zero, err
	}
	if checksum, err = receiveFile(repo, content, stem+".pack", packSize); err != nil {
		return oid.Zero, oid.Zero, err
	}
	_, indexError := receiveFile(repo, content, stem+".idx", indexSize)
	tip, err = oid.Parse(tipText)
	return tip, checksum, errors.Join(indexError, err, os.WriteFile(stem+".promisor", nil, 0o666))
}

// receiveFile copies size bytes that end with the SHA-1 of the others, as a pack and an index do.
func receiveFile(repo *gitrepo.Repository, content io.Reader, path string, size int64) (checksum oid.ID, err error) {
	const progressStep = 4 << 20
	file, err := os.Create(path)
	if err != nil {
		return oid.Zero, err
	}
	defer func() { err = errors.Join(err, file.Sync(), file.Close()) }()
	hash := sha1.New()
	for offset, end := int64(0), size-oid.Size; offset < end; offset += progressStep {
		if repo.Progress != nil {
			_, _ = fmt.Fprintf(repo.Progress, "\r\x1b[KReceiving history: %d%% of %d MiB", offset*100/end, size>>20)
		}
		if _, err := io.CopyN(io.MultiWriter(file, hash), content, min(progressStep, end-offset)); err != nil {
			return oid.Zero, err
		}
	}
	if _, err := io.ReadFull(io.TeeReader(content, file), checksum[:]); err != nil {
		return oid.Zero, err
	}
	if !bytes.Equal(checksum[:], hash.Sum(nil)) {
		return oid.Zero, fmt.Errorf("the download of %s has SHA-1 %x; expected %s", path, hash.Sum(nil), checksum)
	}
	return checksum, nil
}
