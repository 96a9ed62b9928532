package historyreplay

import (
	"maps"
	"slices"
)

// file is one version of a replayed file.
type file struct {
	content []byte
	blobID  string
}

// tree maps paths to files. As a set of changes, it maps a deleted path to nil.
type tree map[string]*file

func (t tree) listPaths() []string {
	return slices.Sorted(maps.Keys(t))
}

func (t tree) applyChanges(changes tree) {
	maps.Copy(t, changes)
	maps.DeleteFunc(t, func(_ string, version *file) bool { return version == nil })
}

// listDifferences returns the paths at which blobIDs, which maps paths to blob ids, differs from t.
func (t tree) listDifferences(blobIDs map[string]string) []string {
	var paths []string
	for path, version := range t {
		if blobIDs[path] != version.blobID {
			paths = append(paths, path)
		}
	}
	for path := range blobIDs {
		if t[path] == nil {
			paths = append(paths, path)
		}
	}
	slices.Sort(paths)
	return paths
}

func (s *contentSource) addFile(destination tree, path string, content []byte) error {
	blobID, err := s.computeBlobID(path, content)
	destination[path] = &file{content: content, blobID: blobID}
	return err
}

func (s *contentSource) readChanges(commit sourceCommit) (tree, error) {
	changes := tree{}
	for _, change := range commit.changes {
		if change.newBlob == "" {
			changes[change.path] = nil
			continue
		}
		content, err := s.readContent(change.path, change.newBlob)
		if err != nil {
			return nil, err
		}
		if err := s.addFile(changes, change.path, content); err != nil {
			return nil, err
		}
	}
	return changes, nil
}
