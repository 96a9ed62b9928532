package snapshot

import (
	"path"
	"slices"

	"causal.example/causal/internal/cli/user/gitrepo/trees"
	"causal.example/causal/internal/git/filekey"
)

// addGUIDMoves adds to known the moves of mergeable assets and of directories, for which the server records none. Each
// is a deleted sidecar and one with its GUID, with the changed files of their groups.
func addGUIDMoves(known Moves, differences []trees.Difference, reader localEvidence) (Moves, error) {
	isKnown := map[string]bool{}
	for _, knownPath := range slices.Concat(known...) {
		isKnown[knownPath] = true
	}
	sourcesByGUID := map[string]string{}
	for _, difference := range differences {
		if !difference.New.IsAbsent() || isKnown[difference.New.Path] {
			continue
		}
		if guid := reader.readSidecarGUID(difference.New.Path, difference.Old); guid != "" {
			sourcesByGUID[guid] = difference.New.Path
		}
	}
	if len(sourcesByGUID) == 0 {
		return known, reader.ctx.Err()
	}
	pathsByGroup := map[filekey.Key][]string{}
	for _, difference := range differences {
		group := filekey.GetGroupKey(filekey.FromPath(difference.New.Path))
		pathsByGroup[group] = append(pathsByGroup[group], difference.New.Path)
	}
	for _, difference := range differences {
		destination := difference.New.Path
		source := sourcesByGUID[reader.readSidecarGUID(destination, difference.New)]
		if source == "" {
			continue
		}
		paths := slices.Concat(
			pathsByGroup[filekey.GetGroupKey(filekey.FromPath(source))],
			pathsByGroup[filekey.GetGroupKey(filekey.FromPath(destination))])
		known = append(known, paths)
	}
	return known, reader.ctx.Err()
}

// readSidecarGUID returns the GUID of version followed by the suffix of filePath, or "" if that is no sidecar with a GUID.
func (e localEvidence) readSidecarGUID(filePath string, version trees.File) string {
	key := filekey.FromPath(filePath)
	if _, isSidecar := filekey.GetSidecarOwner(key); !isSidecar || version.IsAbsent() {
		return ""
	}
	guid, _ := e.ReadGUID(version.ID) // The caller checks the context, which gives the only error.
	if guid == "" {
		return ""
	}
	return guid + path.Ext(string(key))
}
