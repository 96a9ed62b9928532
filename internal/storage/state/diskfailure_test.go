package state

import (
	"errors"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestFullDiskFailsFlushAndApplyInsteadOfBlocking(t *testing.T) {
	var isFull atomic.Bool
	store := openTestStore(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFull.Load() && operation.Kind == errorfs.OpCreate {
			return syscall.ENOSPC
		}
		return nil
	})))
	applyCommands(t, store, buildLockCommand(t, store, "a", "lock-1"))
	isFull.Store(true)
	if _, err := store.Flush(); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("Flush = %v, expected ENOSPC", err)
	}
	if _, err := store.Apply(store.GetAppliedIndex()+1, nil); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("Apply = %v, expected ENOSPC", err)
	}
	if ids := readValue(t, store, listLockIDs); len(ids) != 1 {
		t.Errorf("locks after the failure = %v, expected lock-1", ids)
	}
}
