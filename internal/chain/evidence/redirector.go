// Package evidence parses the file contents that prove a move: Unreal's redirectors and the GUIDs of Unity's and
// Godot's sidecars.
//
// Every function is pure and accepts arbitrary bytes. Content that does not parse is no evidence. No count or length
// in the content causes an allocation before the bytes that it describes have been read.
package evidence

import (
	"path"
	"strings"
)

// MaxRedirectorSize is the size in bytes of the largest file that can be a redirector.
const MaxRedirectorSize = 64 << 10

const (
	redirectorClass = "ObjectRedirector"
	metadataClass   = "MetaData"
)

// CanBeRedirector reports whether filePath has the extension of an Unreal package.
func CanBeRedirector(filePath string) bool {
	extension := path.Ext(filePath)
	return strings.EqualFold(extension, ".uasset") || strings.EqualFold(extension, ".umap")
}

// ParseRedirector returns the package, such as "/Game/Props/Crate", that content redirects to. isRedirector is true
// only if content is an Unreal package whose assets are all of class ObjectRedirector, and one of them has its
// destination in another package.
func ParseRedirector(content []byte) (targetPackage string, isRedirector bool) {
	if len(content) > MaxRedirectorSize {
		return "", false
	}
	parsed, ok := parsePackage(content)
	if !ok {
		return "", false
	}
	for _, export := range parsed.exports {
		class, _ := parsed.getImport(export.class)
		if export.outer != 0 || class.name == (name{text: metadataClass}) {
			continue
		}
		if class.name != (name{text: redirectorClass}) {
			return "", false
		}
		if targetPackage == "" {
			targetPackage = parsed.findImportPackage(readDestination(export))
		}
	}
	return targetPackage, targetPackage != ""
}

// readDestination returns the DestinationObject of a redirector, which is the last field of its data.
func readDestination(redirector objectExport) objectIndex {
	data := reader{content: redirector.data}
	data.seek(int64(len(redirector.data)) - int32Size)
	return objectIndex(data.readInt32())
}
