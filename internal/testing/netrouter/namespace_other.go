//go:build !linux

package netrouter

import (
	"errors"
	"os"
)

var errNoNamespaces = errors.New("packet-level links need Linux")

// RunInNamespace fails, because only Linux has network namespaces.
func RunInNamespace(string) error { return errNoNamespaces }

func openDevice() (*os.File, error) { return nil, errNoNamespaces }
