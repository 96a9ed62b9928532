package evidence

const (
	packageTag = "\xc1\x83\x2a\x9e"
	// filterEditorOnlyFlag marks a cooked package. The editor cannot move one.
	filterEditorOnlyFlag = 1 << 31
	savedHashSize        = 20
)

// Values of the summary's LegacyFileVersion, which decreases with each change of the summary's first fields.
const (
	legacyCustomVersionGUIDs    = -3
	legacyWithoutUE3Version     = -4
	legacyUnnamedCustomVersions = -6
	legacyWithUE5Version        = -8
)

// The first object versions with each field that the parser reads or skips. UE5's versions start at 1000.
const (
	versionOldestLoadable      = 214
	versionEditorGameFlag      = 365
	versionSoftPackages        = 384
	versionGatherableText      = 459
	versionAssetFlag           = 485
	versionNameHashes          = 504
	versionPreloadDependencies = 507
	versionTemplateIndex       = 508
	version64BitExportSizes    = 511
	versionSoftPackageNames    = 514
	versionLocalizationID      = 516
	versionImportPackageName   = 520
	versionOptionalResources   = 1003
	versionWithoutExportGUID   = 1005
	versionInheritedExportFlag = 1006
	versionSoftObjectPaths     = 1008
	versionScriptOffsets       = 1010
	versionMetadataOffset      = 1014
	versionVerseCells          = 1015
	versionSavedHash           = 1016
)

// summary is the part of FPackageFileSummary that locates a package's tables.
type summary struct {
	// headerSize is the offset at which the tables end and the data of the exports starts.
	version, headerSize                  int64
	names, imports, exports, softObjects table
}

// readSummary returns false unless r starts with the summary of an uncooked UE4 or UE5 package.
func readSummary(r *reader) (summary, bool) {
	if string(r.readBytes(int32Size)) != packageTag {
		return summary{}, false
	}
	legacyVersion := r.readInt32()
	r.skipIf(legacyVersion != legacyWithoutUE3Version, int32Size)
	version := r.readInt32()
	if legacyVersion <= legacyWithUE5Version {
		version = max(version, r.readInt32())
	}
	if legacyVersion > legacyCustomVersionGUIDs || version < versionOldestLoadable {
		return summary{}, false
	}
	r.readInt32() // FileVersionLicenseeUE
	result := summary{version: version}
	if version >= versionSavedHash {
		r.readBytes(savedHashSize)
		result.headerSize = r.readInt32()
		skipCustomVersions(r, legacyVersion)
	} else {
		skipCustomVersions(r, legacyVersion)
		result.headerSize = r.readInt32()
	}
	r.readString() // PackageName
	flags := r.readInt32()

	result.names = r.readTableLocation()
	if version >= versionSoftObjectPaths {
		result.softObjects = r.readTableLocation()
	}
	if version >= versionLocalizationID {
		r.readString()
	}
	r.skipIf(version >= versionGatherableText, 2*int32Size)
	result.exports = r.readTableLocation()
	result.imports = r.readTableLocation()
	return result, !r.hasFailed && flags&filterEditorOnlyFlag == 0
}

// readSoftPackageLocation continues the summary where readSummary has stopped.
func readSoftPackageLocation(r *reader, version int64) table {
	if version < versionSoftPackages {
		return table{}
	}
	r.skipIf(version >= versionVerseCells, 4*int32Size)
	r.skipIf(version >= versionMetadataOffset, int32Size)
	r.readInt32() // DependsOffset
	return r.readTableLocation()
}

func skipCustomVersions(r *reader, legacyVersion int64) {
	for count := r.readInt32(); count > 0 && !r.hasFailed; count-- {
		r.readBytes(guidSize + int32Size)
		if legacyVersion > legacyUnnamedCustomVersions {
			r.readString()
		}
	}
}
