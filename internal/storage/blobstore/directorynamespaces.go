package blobstore

import (
	"os"
	"path/filepath"
)

// ListNamespaces returns the namespaces that have ever had an object.
func (d *Directory) ListNamespaces() (namespaces []string, err error) {
	entries, err := os.ReadDir(filepath.Join(d.root, objectsName))
	for _, entry := range entries {
		if entry.IsDir() && checkNamespaces(entry.Name()) == nil {
			namespaces = append(namespaces, entry.Name())
		}
	}
	return namespaces, err
}
