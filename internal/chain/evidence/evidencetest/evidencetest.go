// Package evidencetest builds synthetic Unreal packages for tests. They have the summary, the tables and the
// redirector data of UE 4.27, and nothing else that the editor needs.
package evidencetest

import (
	"encoding/binary"
	"path"
	"slices"
	"unicode/utf16"
)

// BuildRedirector returns a redirector to targetPackage, such as "/Game/Props/Crate", that ends with payload.
func BuildRedirector(targetPackage string, payload []byte) []byte {
	return buildPackage("ObjectRedirector", targetPackage, nil, nil, payload)
}

// BuildAsset returns a package that is no redirector, has names in its name table, and ends with payload.
func BuildAsset(names []string, payload []byte) []byte {
	return buildPackage("Material", "/Engine/EngineMaterials/DefaultMaterial", names, nil, payload)
}

// BuildSoftReferrer returns a package with a soft reference to the package "<baseName>_<suffix>".
func BuildSoftReferrer(baseName string, suffix int) []byte {
	softPackage := encodeIntegers(referencedObjectName+1, suffix+1)
	return buildPackage("Material", "/Engine/EngineMaterials/DefaultMaterial", []string{baseName}, softPackage, nil)
}

// Indexes in the name table.
const (
	noneName = iota
	corePackageName
	packageClassName
	classClassName
	exportClassName
	referencedPackageName
	referencedObjectName
)

// References to the import table.
const (
	corePackageImport = -1 - iota
	exportClassImport
	referencedPackageImport
	referencedObjectImport
	importCount = iota
)

// buildPackage returns a package with one export of class className, whose data ends with a reference to the asset of
// referencedPackage. softTable has the FName of each soft reference.
func buildPackage(className, referencedPackage string, extraNames []string, softTable, payload []byte) []byte {
	names := append([]string{
		"None", "/Script/CoreUObject", "Package", "Class", className, referencedPackage, path.Base(referencedPackage),
	}, extraNames...)
	var nameTable []byte
	for _, name := range names {
		nameTable = slices.Concat(nameTable, encodeString(name), encodeIntegers(0))
	}
	importTable := slices.Concat(
		encodeImport(packageClassName, 0, corePackageName),
		encodeImport(classClassName, corePackageImport, exportClassName),
		encodeImport(packageClassName, 0, referencedPackageName),
		encodeImport(classClassName, referencedPackageImport, referencedObjectName),
	)
	data := encodeIntegers(noneName, 0, 0, referencedObjectImport)

	nameOffset := len(encodeSummary(0, 0, 0, 0, 0, 0))
	importOffset := nameOffset + len(nameTable) + len(softTable)
	exportOffset := importOffset + len(importTable)
	dataOffset := exportOffset + len(encodeExport(0, 0))
	summary := encodeSummary(len(names), nameOffset, importOffset, exportOffset, dataOffset, len(softTable))
	return slices.Concat(summary, nameTable, softTable, importTable, encodeExport(len(data), dataOffset), data, payload)
}

func encodeSummary(nameCount, nameOffset, importOffset, exportOffset, headerSize, softTableSize int) []byte {
	const nameSize = 8
	const legacyVersion, ue3Version, ue4Version = -7, 864, 522
	return slices.Concat(
		[]byte{0xc1, 0x83, 0x2a, 0x9e},
		encodeIntegers(legacyVersion, ue3Version, ue4Version, 0, 0, headerSize),
		encodeString("None"),
		encodeIntegers(0, nameCount, nameOffset),
		encodeString(""),
		encodeIntegers(0, 0, 1, exportOffset, importCount, importOffset),
		encodeIntegers(0, softTableSize/nameSize, importOffset-softTableSize),
	)
}

func encodeImport(className, outer, objectName int) []byte {
	return encodeIntegers(corePackageName, 0, className, 0, outer, objectName, 0, noneName, 0)
}

func encodeExport(dataSize, dataOffset int) []byte {
	const trailingFieldsSize = 60
	fields := encodeIntegers(exportClassImport, 0, 0, 0, referencedObjectName, 0, 0, dataSize, 0, dataOffset, 0)
	return append(fields, make([]byte, trailingFieldsSize)...)
}

func encodeIntegers(values ...int) []byte {
	var encoded []byte
	for _, value := range values {
		encoded = binary.LittleEndian.AppendUint32(encoded, uint32(value))
	}
	return encoded
}

// encodeString returns an FString: ASCII with a positive length, or UTF-16 with a negative one.
func encodeString(text string) []byte {
	text += "\x00"
	codeUnits := utf16.Encode([]rune(text))
	if len(codeUnits) == len(text) {
		return append(encodeIntegers(len(text)), text...)
	}
	encoded := encodeIntegers(-len(codeUnits))
	for _, codeUnit := range codeUnits {
		encoded = binary.LittleEndian.AppendUint16(encoded, codeUnit)
	}
	return encoded
}
