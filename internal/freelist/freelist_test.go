package freelist

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestListRetainsABoundedNumberOfObjectsAcrossCollections(t *testing.T) {
	list := New(func() int { return -1 })
	for object := range 2 * maxIdleCount {
		list.Put(object)
	}
	runtime.GC()
	runtime.GC()
	for expected := maxIdleCount - 1; expected >= -1; expected-- {
		require.Equal(t, expected, list.Get())
	}
}
