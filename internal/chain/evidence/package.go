package evidence

import "strconv"

const (
	nameSize = 2 * int32Size
	// maxNameLength bounds a name in UTF-8, since each use of it can make a copy. Unreal permits 1,024 UTF-16 code units.
	maxNameLength = 4096
)

// objectIndex is an FPackageIndex: 0 is null, n > 0 is export n-1, and n < 0 is import -n-1.
type objectIndex int64

// name is an FName. A number n > 0 stands for the suffix "_<n-1>".
type name struct {
	text   string
	number int64
}

func (n name) String() string {
	if n.number <= 0 {
		return n.text
	}
	return n.text + "_" + strconv.FormatInt(n.number-1, 10)
}

type objectImport struct {
	name  name
	outer objectIndex
	// externalPackage stores the object, if that is not the package of outer.
	externalPackage name
}

type objectExport struct {
	class, outer objectIndex
	data         []byte
}

// unrealPackage holds the tables of a .uasset or .umap file.
type unrealPackage struct {
	version int64
	names   []string
	imports []objectImport
	exports []objectExport
}

func parsePackage(content []byte) (*unrealPackage, bool) {
	r := &reader{content: content}
	header, ok := readSummary(r)
	if !ok {
		return nil, false
	}
	p := &unrealPackage{version: header.version}
	p.names = readTable(r, header.names, func() string { return p.readNameEntry(r) })
	p.imports = readTable(r, header.imports, func() objectImport { return p.readImport(r) })
	p.exports = readTable(r, header.exports, func() objectExport { return p.readExport(r) })
	return p, !r.hasFailed
}

func (p *unrealPackage) readNameEntry(r *reader) string {
	text := r.readString()
	r.hasFailed = r.hasFailed || len(text) > maxNameLength
	r.skipIf(p.version >= versionNameHashes, int32Size)
	return text
}

func (p *unrealPackage) readName(r *reader) name {
	index := r.readInt32()
	if index < 0 || index >= int64(len(p.names)) {
		r.hasFailed = true
		return name{}
	}
	return name{text: p.names[index], number: r.readInt32()}
}

func (p *unrealPackage) readImport(r *reader) objectImport {
	r.readBytes(2 * nameSize) // ClassPackage, ClassName
	outer := objectIndex(r.readInt32())
	result := objectImport{name: p.readName(r), outer: outer}
	if p.version >= versionImportPackageName {
		result.externalPackage = p.readName(r)
	}
	r.skipIf(p.version >= versionOptionalResources, int32Size)
	return result
}

func (p *unrealPackage) readExport(r *reader) objectExport {
	export := objectExport{class: objectIndex(r.readInt32())}
	r.readInt32() // SuperIndex
	r.skipIf(p.version >= versionTemplateIndex, int32Size)
	export.outer = objectIndex(r.readInt32())
	p.readName(r)
	r.readInt32() // ObjectFlags

	readSize := r.readInt32
	if p.version >= version64BitExportSizes {
		readSize = r.readInt64
	}
	size := readSize()
	data := reader{content: r.content, offset: readSize()}
	export.data = data.readBytes(size)

	r.readBytes(4 * int32Size) // bForcedExport, bNotForClient, bNotForServer, PackageFlags
	r.skipIf(p.version < versionWithoutExportGUID, guidSize)
	r.skipIf(p.version >= versionInheritedExportFlag, int32Size)
	r.skipIf(p.version >= versionEditorGameFlag, int32Size)
	r.skipIf(p.version >= versionAssetFlag, int32Size)
	r.skipIf(p.version >= versionOptionalResources, int32Size)
	r.skipIf(p.version >= versionPreloadDependencies, 5*int32Size)
	r.skipIf(p.version >= versionScriptOffsets, 2*int64Size)
	return export
}

func (p *unrealPackage) getImport(index objectIndex) (objectImport, bool) {
	if index >= 0 || -index > objectIndex(len(p.imports)) {
		return objectImport{}, false
	}
	return p.imports[-index-1], true
}

// findImportPackage returns the package of the top-level object at index, or "" if index is no such import.
func (p *unrealPackage) findImportPackage(index objectIndex) string {
	object, _ := p.getImport(index)
	outer, ok := p.getImport(object.outer)
	if !ok || outer.outer != 0 {
		return ""
	}
	return outer.name.String()
}
