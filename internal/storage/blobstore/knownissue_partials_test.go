package blobstore_test

import (
	"context"
	"io"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/storage/blobstore"
	"causal.example/causal/internal/storage/diskspace"
	"causal.example/causal/internal/testing/testcluster"
)

// With a fix, alice's prefix stays, because dropping it cannot make bob's object fit.
func TestKnownIssueOversizedUploadDropsThePrefixesOfOtherUsers(t *testing.T) {
	t.Parallel()
	const prefixSize, sizeAboveAnyDisk = 1000, 1 << 60
	f := newPartialsFixture(t, time.Hour)
	f.putAndCut(f.key, 0, f.content[:prefixSize])
	require.EqualValues(t, prefixSize, f.GetOffset(f.key))
	oversized := blobstore.PartialKey{Namespace: "game", Owner: "bob", Object: blobstore.Object{Size: sizeAboveAnyDisk}}

	// This is the check with which a Put begins. A Put itself takes only MaxObjectSize, which a test's disk may have free.
	err := f.Resume(t.Context(), oversized, 0, strings.NewReader(""), func(context.Context, io.Reader) error {
		return diskspace.Check(t.TempDir(), diskspace.Bulk, oversized.Object.Size)
	})

	require.ErrorIs(t, err, syscall.ENOSPC)
	testcluster.FailIfFixed(t, f.GetOffset(f.key) > 0, f.GetOffset(f.key))
}
