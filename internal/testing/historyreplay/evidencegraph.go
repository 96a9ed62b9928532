package historyreplay

import (
	"path"
	"strings"

	"causal.example/causal/internal/chain/evidence"
)

// evidenceGraph connects the paths that a branch's commits may have moved to each other. It is independent of the
// product's detector and more permissive, so a reported move between unconnected paths has no evidence at all.
// It is a union-find structure that maps a path to its parent.
type evidenceGraph map[string]string

func (g evidenceGraph) findRoot(filePath string) string {
	parent, ok := g[filePath]
	if !ok {
		return filePath
	}
	g[filePath] = g.findRoot(parent)
	return g[filePath]
}

func (g evidenceGraph) areConnected(first, second string) bool {
	return g.findRoot(first) == g.findRoot(second)
}

// addCommit connects the changed paths that share a key before or after the commit.
func (g evidenceGraph) addCommit(before, changes tree) {
	pathsByKey := map[string]string{}
	for filePath, version := range changes {
		sidecarPath := filePath + ".meta"
		oldKeys := listEvidenceKeys(filePath, before[filePath], before[sidecarPath])
		for _, key := range append(oldKeys, listEvidenceKeys(filePath, version, changes[sidecarPath])...) {
			if other, ok := pathsByKey[key]; ok && !g.areConnected(filePath, other) {
				g[g.findRoot(filePath)] = g.findRoot(other)
			}
			pathsByKey[key] = filePath
		}
	}
}

func listEvidenceKeys(filePath string, version, sidecar *file) []string {
	if version == nil {
		return nil
	}
	keys := []string{"blob " + version.blobID, "name " + strings.ToLower(path.Base(filePath))}
	if evidence.CanBeRedirector(filePath) {
		keys = append(keys, "package "+evidence.GetPathKey(filePath))
	}
	if target, ok := evidence.ParseRedirector(version.content); ok {
		keys = append(keys, "package "+evidence.GetPackageKey(target))
	}
	for _, candidate := range []*file{version, sidecar} {
		if candidate == nil {
			continue
		}
		if guid, ok := evidence.ParseGUID(candidate.content); ok {
			keys = append(keys, "guid "+guid)
		}
	}
	return keys
}
