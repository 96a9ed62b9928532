package evidence

import (
	"slices"
	"strings"
)

// PackageDependencies are the packages that an Unreal package names, such as "/Game/Props/Crate".
type PackageDependencies struct {
	// Declared are the packages of its imports and soft references.
	Declared []string
	// Mentioned are the other packages in its name table. Unreal stores a suffix such as "_2" outside that table, so
	// these may lack one.
	Mentioned []string
}

// ParseHeaderSize returns the number of bytes that ParseDependencies needs, if prefix has a package's whole summary.
func ParseHeaderSize(prefix []byte) (size int64, isPackage bool) {
	header, isPackage := readSummary(&reader{content: prefix})
	return header.headerSize, isPackage
}

// ParseDependencies returns false unless content starts with the complete header of an uncooked package.
func ParseDependencies(content []byte) (PackageDependencies, bool) {
	r := &reader{content: content}
	header, isPackage := readSummary(r)
	if !isPackage {
		return PackageDependencies{}, false
	}
	softPackages := readSoftPackageLocation(r, header.version)
	p := &unrealPackage{version: header.version}
	p.names = readTable(r, header.names, func() string { return p.readNameEntry(r) })
	declared := slices.Concat(
		readTable(r, softPackages, func() name { return p.readSoftPackage(r) }),
		readTable(r, header.softObjects, func() name { return p.readSoftObject(r) }),
	)
	for _, object := range readTable(r, header.imports, func() objectImport { return p.readImport(r) }) {
		declared = append(declared, object.name, object.externalPackage)
	}
	var dependencies PackageDependencies
	isDeclared := map[string]bool{}
	for _, objectName := range declared {
		isDeclared[objectName.text] = true
		dependencies.Declared = appendPackage(dependencies.Declared, objectName.String())
	}
	for _, text := range p.names {
		if !isDeclared[text] {
			dependencies.Mentioned = appendPackage(dependencies.Mentioned, text)
		}
	}
	return dependencies, !r.hasFailed
}

func (p *unrealPackage) readSoftPackage(r *reader) name {
	if p.version < versionSoftPackageNames {
		return name{text: r.readString()}
	}
	return p.readName(r)
}

// readSoftObject returns the package of an FSoftObjectPath.
func (p *unrealPackage) readSoftObject(r *reader) name {
	packageName := p.readName(r)
	p.readName(r)  // AssetName
	r.readString() // SubPathString
	return packageName
}

// appendPackage appends the package of objectPath, such as "/Game/Props/Crate.Crate", unless that is a plain name.
func appendPackage(packages []string, objectPath string) []string {
	if !strings.HasPrefix(objectPath, "/") {
		return packages
	}
	packageName, _, _ := strings.Cut(objectPath, ".")
	return append(packages, packageName)
}
