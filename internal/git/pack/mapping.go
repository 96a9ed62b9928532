package pack

import (
	"fmt"
	"os"
	"runtime"
	"runtime/debug"

	"github.com/edsrzf/mmap-go"
)

// mapping is a read-only memory mapping of a file. It is unmapped once it is
// unreachable, so readers need no lock and outlive the removal of the file. A
// function that reads data defers endAccess, and returns no slice of it.
type mapping struct{ data []byte }

func mapFile(path string) (*mapping, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }() // The file is read-only.
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	if info.Size() == 0 {
		return &mapping{}, nil
	}
	data, err := mmap.MapRegion(file, int(info.Size()), mmap.RDONLY, 0, 0)
	if err != nil {
		return nil, &os.PathError{Op: "mmap", Path: path, Err: err}
	}
	mapped := &mapping{data: data}
	runtime.AddCleanup(mapped, func(data mmap.MMap) { _ = data.Unmap() }, data)
	return mapped, nil
}

// beginAccess turns the SIGBUS of a failed disk read or a truncated file into a
// panic that endAccess recovers. Use it as: defer endAccess(owner, beginAccess(), &err).
func beginAccess() (previousSetting bool) { return debug.SetPanicOnFault(true) }

// endAccess keeps the mappings of owner alive up to this point and reports a fault in *err.
func endAccess(owner any, previousSetting bool, err *error) {
	debug.SetPanicOnFault(previousSetting)
	runtime.KeepAlive(owner)
	switch recovered := recover().(type) {
	case nil:
	case interface{ Addr() uintptr }:
		*err = fmt.Errorf("read of a mapped pack failed at address %#x", recovered.Addr())
	default:
		panic(recovered)
	}
}
