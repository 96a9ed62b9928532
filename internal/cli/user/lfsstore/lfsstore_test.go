package lfsstore_test

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"causal.example/causal/internal/cli/user/lfsstore"
	"causal.example/causal/internal/git/lfspointer"
)

func generateContent(size int) []byte {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(content)
	return content
}

func writeWorkingFile(t *testing.T, content []byte) string {
	path := filepath.Join(t.TempDir(), "asset.bin")
	require.NoError(t, os.WriteFile(path, content, 0o666))
	return path
}

func runGit(t *testing.T, directory string, input []byte, arguments ...string) []byte {
	command := exec.CommandContext(t.Context(), "git", arguments...)
	command.Dir, command.Stdin = directory, bytes.NewReader(input)
	command.Env = append(os.Environ(), "GIT_CONFIG_GLOBAL="+os.DevNull, "GIT_CONFIG_NOSYSTEM=1")
	output, err := command.Output()
	require.NoError(t, err)
	return output
}

func TestAddFileAgreesWithGitLFS(t *testing.T) {
	pointerFile := lfspointer.Pointer{OID: string(bytes.Repeat([]byte("a"), 64)), Size: 7}.Encode()
	for name, content := range map[string][]byte{
		"empty": {}, "one byte": {1}, "several chunks": generateContent(5<<20 + 3), "whole chunks": generateContent(2 << 20),
		"pointer": pointerFile, "pointer with CRLF": bytes.ReplaceAll(pointerFile, []byte("\n"), []byte("\r\n")),
		"pointer and text": append(bytes.Clone(pointerFile), "text\n"...),
	} {
		t.Run(name, func(t *testing.T) {
			repository, path := t.TempDir(), writeWorkingFile(t, content)
			runGit(t, repository, nil, "init")
			runGit(t, repository, nil, "config", "lfs.storage", "assets")
			store := lfsstore.New(filepath.Join(repository, ".git"), "assets")
			cleaned, err := store.AddFile(t.Context(), path, nil)
			require.NoError(t, err)
			hashed, err := lfsstore.HashFile(t.Context(), path, nil)
			require.NoError(t, err)
			require.Equal(t, cleaned.Blob, hashed.Blob)
			if !cleaned.IsPlaceholder {
				require.True(t, bytes.Equal(content, runGit(t, repository, cleaned.Blob, "lfs", "smudge")))
				output, err := os.Create(path + ".copy")
				require.NoError(t, err)
				defer output.Close()
				require.NoError(t, store.WriteObject(t.Context(), cleaned.Pointer, output, nil))
				written, err := os.ReadFile(output.Name())
				require.NoError(t, err)
				require.True(t, bytes.Equal(content, written))
			}
			require.Equal(t, string(runGit(t, repository, content, "lfs", "clean")), string(cleaned.Blob))
		})
	}
}

// callbackWriter calls its function at each write.
type callbackWriter func()

func (w callbackWriter) Write(data []byte) (int, error) {
	w()
	return len(data), nil
}

func TestAddFileDetectsSaveDuringRead(t *testing.T) {
	content, pastTime := generateContent(3<<20), time.Now().Add(-time.Hour)
	for name, save := range map[string]func(t *testing.T, path string){
		"in place": func(t *testing.T, path string) {
			require.NoError(t, os.WriteFile(path, make([]byte, len(content)), 0o666))
		},
		"truncated": func(t *testing.T, path string) { require.NoError(t, os.Truncate(path, 1)) },
		"deleted":   func(t *testing.T, path string) { require.NoError(t, os.Remove(path)) },
		"replaced with the same size and time": func(t *testing.T, path string) {
			replacement := writeWorkingFile(t, make([]byte, len(content)))
			require.NoError(t, os.Chtimes(replacement, pastTime, pastTime))
			require.NoError(t, os.Rename(replacement, path))
		},
	} {
		t.Run(name, func(t *testing.T) {
			store, path := lfsstore.New(t.TempDir(), ""), writeWorkingFile(t, content)
			require.NoError(t, os.Chtimes(path, pastTime, pastTime))
			_, err := store.AddFile(t.Context(), path, callbackWriter(sync.OnceFunc(func() { save(t, path) })))
			require.ErrorIs(t, err, lfsstore.ErrFileChanged)
			stored, err := store.ListObjects()
			require.NoError(t, err)
			require.Empty(t, stored)
		})
	}
}

func TestWriteObjectRefusesCorruptObject(t *testing.T) {
	content := generateContent(1 << 20)
	store, path := lfsstore.New(t.TempDir(), ""), writeWorkingFile(t, content)
	cleaned, err := store.AddFile(t.Context(), path, nil)
	require.NoError(t, err)
	writeObject := func() error {
		output, err := os.Create(path + ".copy")
		require.NoError(t, err)
		defer output.Close()
		return store.WriteObject(t.Context(), cleaned.Pointer, output, nil)
	}
	for _, corrupt := range [][]byte{content[1:], append(bytes.Clone(content), 0), make([]byte, len(content))} {
		require.NoError(t, os.WriteFile(store.GetPath(cleaned.Pointer), corrupt, 0o666))
		require.ErrorIs(t, writeObject(), lfsstore.ErrCorruptObject)
	}
	_, err = store.AddFile(t.Context(), path, nil)
	require.NoError(t, err)
	require.NoError(t, writeObject())
	require.NoError(t, store.RemoveObject(cleaned.Pointer))
	require.ErrorIs(t, writeObject(), fs.ErrNotExist)
}

func TestReceiveObjectResumesOnWhatAFailedCallHasLeft(t *testing.T) {
	content := generateContent(2 << 20)
	hashed, err := lfsstore.HashFile(t.Context(), writeWorkingFile(t, content), nil)
	require.NoError(t, err)
	store, pointer := lfsstore.New(t.TempDir(), ""), hashed.Pointer
	require.ErrorIs(t, store.ReceiveObject(t.Context(), pointer, func(file *os.File) error {
		_, err := file.Write(content[:1000])
		return errors.Join(err, io.ErrUnexpectedEOF)
	}), io.ErrUnexpectedEOF)
	require.False(t, store.HasObject(pointer))

	var receivers errgroup.Group
	var callCount atomic.Int64
	for range 4 {
		receivers.Go(func() error {
			return store.ReceiveObject(t.Context(), pointer, func(file *os.File) error {
				callCount.Add(1)
				prefix, readError := io.ReadAll(file)
				assert.Len(t, prefix, 1000)
				_, err := file.Write(content[len(prefix):])
				return errors.Join(readError, err)
			})
		})
	}
	require.NoError(t, receivers.Wait())
	require.EqualValues(t, 1, callCount.Load())
	output, err := os.Create(filepath.Join(t.TempDir(), "asset.bin"))
	require.NoError(t, err)
	defer output.Close()
	require.NoError(t, store.WriteObject(t.Context(), pointer, output, nil))
	written, err := os.ReadFile(output.Name())
	require.NoError(t, err)
	require.True(t, bytes.Equal(content, written))
}
