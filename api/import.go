package api

// An admin's push with the option PushOptionImport accepts all history of its
// branches. The option may be repeated with each argument, as in "import=dry-run".
const (
	PushOptionImport = "import"
	// ImportDryRun reports what the import finds, then refuses it with CodeDryRun.
	ImportDryRun = "dry-run"
	// ImportAllowMissingLFS accepts pointers to LFS objects that were not uploaded.
	ImportAllowMissingLFS = "allow-missing-lfs"
)
