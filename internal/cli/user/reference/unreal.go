package reference

import (
	"bytes"
	"io"
	"path"
	"regexp"
	"strings"

	"causal.example/causal/internal/chain/evidence"
	"causal.example/causal/internal/git/filekey"
)

var (
	// numberSuffix is the part of a name that Unreal stores as an integer, outside the name table.
	numberSuffix = regexp.MustCompile(`_(0|[1-9][0-9]*)$`)
	// objectPathPattern matches the package in a string such as "StaticMesh'/Game/Props/Crate.Crate'".
	objectPathPattern = regexp.MustCompile(`/[^/.']+/[^.']+`)
	// externalPackagePattern matches the path of a package of One File Per Actor. Its groups are the Content directory
	// and the owner's path in it. The two directories after those come from a hash.
	externalPackagePattern = regexp.MustCompile(`(?i)^(.*/)?__External(?:Actors|Objects)__/(.+)/[^/]{1,2}/[^/]{2}/[^/]+$`)
)

// getExternalOwner returns the getPackageOwnerKey of the map or asset that filePath is an external actor or object of.
// The owner does not name such packages: the editor lists their directory.
func getExternalOwner(filePath string) (owner filekey.Key, isExternal bool) {
	match := externalPackagePattern.FindStringSubmatch(filePath)
	if match == nil {
		return "", false
	}
	return filekey.FromPath(match[1] + match[2]), true
}

// getPackageOwnerKey returns the key of filePath without its extension, or "" if it is no package.
func getPackageOwnerKey(filePath string) filekey.Key {
	if !evidence.CanBeRedirector(filePath) {
		return ""
	}
	return filekey.FromPath(strings.TrimSuffix(filePath, path.Ext(filePath)))
}

func (i *Index) addPackage(filePath string) {
	if !evidence.CanBeRedirector(filePath) {
		return
	}
	key := evidence.GetPathKey(filePath)
	i.packagesByKey[key] = append(i.packagesByKey[key], filePath)
	if owner, isExternal := getExternalOwner(filePath); isExternal {
		i.packagesByOwner[owner] = append(i.packagesByOwner[owner], filePath)
	}
}

func isUnrealPackage(file asset) bool { return evidence.CanBeRedirector(file.path) }

// searchUnrealPackage parses the header, which lists all that the editor loads or cooks with the package. It also
// finds a package's path in a string property, such as a cell of a data table, from which code loads it.
func (i *Index) searchUnrealPackage(file asset) Result {
	size, isPackage := evidence.ParseHeaderSize([]byte(file.header))
	if !isPackage || size > maxParsedSize {
		return i.searchUnknownFormat(file)
	}
	header, _ := io.ReadAll(io.LimitReader(file.content, size)) // Search reports the error.
	dependencies, isParsed := evidence.ParseDependencies(header)
	if !isParsed {
		file.content = io.MultiReader(bytes.NewReader(header), file.content)
		return i.searchUnknownFormat(file)
	}
	result := Result{IsComplete: true}
	for _, packageName := range dependencies.Declared {
		result.Paths = append(result.Paths, i.resolvePackage(file.path, packageName)...)
	}
	// The name table of Rock_2 has its own name as "Rock".
	ownName := numberSuffix.ReplaceAllString(getStem(file.path), "")
	for _, packageName := range dependencies.Mentioned {
		if !strings.EqualFold(path.Base(packageName), ownName) {
			result.Paths = append(result.Paths, i.resolvePackage(file.path, packageName)...)
		}
	}
	result.Paths = append(result.Paths, resolveStrings(file.content, func(text []byte) []string {
		return i.resolvePackage(file.path, string(objectPathPattern.Find(text)))
	})...)
	return result
}

// resolvePackage returns the targets that packageName names in the package at sourcePath.
func (i *Index) resolvePackage(sourcePath, packageName string) (paths []string) {
	for _, target := range i.packagesByKey[evidence.GetPackageKey(packageName)] {
		if evidence.NamesPath(packageName, sourcePath, target) || matchUnmountedPackage(packageName, target) {
			paths = append(paths, target)
		}
	}
	return paths
}

// matchUnmountedPackage reports whether packageName may name target in a repository that has no Content directory,
// and so does not show its mount points.
func matchUnmountedPackage(packageName, target string) bool {
	_, relativePath, _ := strings.Cut(strings.TrimPrefix(packageName, "/"), "/")
	name, targetName := "/"+string(filekey.FromPath(relativePath)), "/"+string(getPackageOwnerKey(target))
	return !strings.Contains(strings.ToLower(targetName), "/content/") &&
		(strings.HasSuffix(name, targetName) || strings.HasSuffix(targetName, name))
}
