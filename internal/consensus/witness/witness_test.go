package witness

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyACompleteRecordOfThisBootIsRead(t *testing.T) {
	path, record := filepath.Join(t.TempDir(), "witness"), Record{MemberID: 7, MinWriteCount: 3, MaxWriteCount: 4}
	requireRecord := func(expected Record) {
		t.Helper()
		actual, err := Read(path)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
	requireRecord(Record{})
	file, err := Open(path)
	require.NoError(t, err)
	defer file.Close()
	require.NoError(t, file.Write(record))
	requireRecord(record)

	require.NoError(t, os.Truncate(path, 50))
	requireRecord(Record{})
	file.header.BootIDHash[0] ^= 1
	require.NoError(t, file.Write(record))
	requireRecord(Record{})
}
