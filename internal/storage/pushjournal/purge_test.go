package pushjournal_test

import (
	"io"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/storage/blobstore"
	"causal.example/causal/internal/storage/pushjournal"
)

func TestDeleteLFSObjectsCoversQueuedEntriesAndOneRepository(t *testing.T) {
	journal, err := pushjournal.Open(t.TempDir())
	require.NoError(t, err)
	object := blobstore.Object{ID: blobstore.ID{1}, Size: 7}
	enqueueEntry := func(repository string) (waitUntilDurable func() error) {
		entry := pushjournal.Entry{ID: repository, Repository: repository, LFSObjects: []blobstore.Object{object}}
		waitUntilDurable, err := journal.Enqueue(entry, 0, pushjournal.Attachment{Name: object.ID.String(), Write: func(file io.Writer) error {
			_, err := io.WriteString(file, "content")
			return err
		}})
		require.NoError(t, err)
		return waitUntilDurable
	}
	readObject := func(index int) (string, error) {
		file, err := journal.OpenAttachment(journal.List()[index], object.ID.String())
		if err != nil {
			return "", err
		}
		defer file.Close()
		content, err := io.ReadAll(file)
		return string(content), err
	}
	require.NoError(t, enqueueEntry("game")())
	require.NoError(t, enqueueEntry("other")())
	waitUntilDurable := enqueueEntry("game")

	require.NoError(t, journal.DeleteLFSObjects("game", func(id blobstore.ID) bool { return id == object.ID }))

	require.NoError(t, waitUntilDurable())
	_, err = readObject(0)
	require.ErrorIs(t, err, os.ErrNotExist)
	for index, expected := range map[int]string{1: "content", 2: ""} {
		content, err := readObject(index)
		require.NoError(t, err)
		require.Equal(t, expected, content)
	}
}
