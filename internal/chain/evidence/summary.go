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
	versionGatherableText      = 459
	versionAssetFlag           = 485
	versionNameHashes          = 504
	versionPreloadDependencies = 507
	versionTemplateIndex       = 508
	version64BitExportSizes    = 511
	versionLocalizationID      = 516
	versionImportPackageName   = 520
	versionOptionalResources   = 1003
	versionWithoutExportGUID   = 1005
	versionInheritedExportFlag = 1006
	versionSoftObjectPaths     = 1008
	versionScriptOffsets       = 1010
	versionSavedHash           = 1016
)

// summary is the part of FPackageFileSummary that locates a package's tables.
type summary struct {
	version                 int64
	names, imports, exports table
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
	r.readInt32()                                                  // FileVersionLicenseeUE
	r.skipIf(version >= versionSavedHash, savedHashSize+int32Size) // SavedHash, TotalHeaderSize
	skipCustomVersions(r, legacyVersion)
	r.skipIf(version < versionSavedHash, int32Size) // TotalHeaderSize
	r.readString()                                  // PackageName
	flags := r.readInt32()

	result := summary{version: version, names: r.readTableLocation()}
	r.skipIf(version >= versionSoftObjectPaths, 2*int32Size)
	if version >= versionLocalizationID {
		r.readString()
	}
	r.skipIf(version >= versionGatherableText, 2*int32Size)
	result.exports = r.readTableLocation()
	result.imports = r.readTableLocation()
	return result, !r.hasFailed && flags&filterEditorOnlyFlag == 0
}

func skipCustomVersions(r *reader, legacyVersion int64) {
	for count := r.readInt32(); count > 0 && !r.hasFailed; count-- {
		r.readBytes(guidSize + int32Size)
		if legacyVersion > legacyUnnamedCustomVersions {
			r.readString()
		}
	}
}
