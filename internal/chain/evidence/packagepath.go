package evidence

import (
	"path"
	"strings"

	"golang.org/x/text/unicode/norm"
)

const (
	projectMount     = "game"
	contentDirectory = "/content/"
	pluginsDirectory = "/plugins/"
)

// GetPackageKey returns the key under which to look targetPackage up in an index of paths by GetPathKey. The keys are
// equal whenever NamesPath is true; NamesPath decides among the paths with that key.
func GetPackageKey(targetPackage string) string {
	return path.Base(normalizeName(targetPackage))
}

// GetPathKey returns the index key of a repository path. See GetPackageKey.
func GetPathKey(filePath string) string {
	return path.Base(normalizePath(filePath))
}

// NamesPath reports whether a redirector at sourcePath with the target targetPackage names the file at candidatePath.
// Letter case and Unicode form are ignored.
//
// Mount points are inferred from the directory layout. /Game is the Content directory of the project that contains
// sourcePath. A plugin's mount point is the name of its .uplugin file, which its directory need not have, so any other
// mount point matches a directory of that name, any plugin of the project, and the source's own Content directory.
func NamesPath(targetPackage, sourcePath, candidatePath string) bool {
	mount, relativePath, ok := strings.Cut(strings.TrimPrefix(normalizeName(targetPackage), "/"), "/")
	if !ok || !CanBeRedirector(candidatePath) || normalizeName(sourcePath) == normalizeName(candidatePath) {
		return false
	}
	source, candidate := normalizePath(sourcePath), normalizePath(candidatePath)
	root, ok := strings.CutSuffix(candidate, contentDirectory+relativePath)
	if !ok {
		// The repository itself may be a Content directory.
		return candidate == "/"+relativePath
	}
	project, _, isPlugin := strings.Cut(root, pluginsDirectory)
	isSameRoot := strings.HasPrefix(source, root+contentDirectory)
	isSameProject := strings.HasPrefix(source, project+contentDirectory) ||
		strings.HasPrefix(source, project+pluginsDirectory)
	if mount == projectMount {
		return isSameProject && !isPlugin
	}
	return path.Base(root) == mount && !isPlugin || isPlugin && isSameProject || isSameRoot
}

func normalizeName(text string) string {
	return strings.ToLower(norm.NFC.String(text))
}

// normalizePath returns filePath in lower case, with a leading slash and without its extension.
func normalizePath(filePath string) string {
	return "/" + normalizeName(strings.TrimSuffix(filePath, path.Ext(filePath)))
}
