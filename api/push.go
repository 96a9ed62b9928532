package api

import "strings"

// Prefixes of ref names, each followed by a branch's name.
const (
	BranchRefPrefix = "refs/heads/"
	// SubmitRefPrefix makes a push a submit, which lands on the branch's newest tip.
	SubmitRefPrefix = "refs/for/"
)

// Push options.
const (
	// PushOptionUnlock releases the locks of the pushed files.
	PushOptionUnlock = "unlock"
	// PushOptionOverwrite lets the holder's merge discard an edit.
	PushOptionOverwrite = "overwrite"
	// PushOptionLand lets a trunk gain unlanded edits without their own revisions or a later edit.
	// As "land=COMMIT", it instead publishes that commit of another user's diverged push, and its ancestors.
	PushOptionLand = "land"
	// PushOptionBulk lets one push delete or rewind several refs that hold other users' unlanded commits.
	PushOptionBulk = "bulk"
	// PushOptionVersion makes a push with PushOptionUnlock answer with VersionPrefix.
	PushOptionVersion = "version"
	// PushOptionScope, as "scope=NAME", puts new branches in that scope.
	PushOptionScope = "scope"
	// PushOptionParentScope, as "parent-scope=NAME", replaces the registration of a new branch, which needs a majority.
	PushOptionParentScope = "parent-scope"
)

// SyncTrailer begins a line in the message of each commit that "git causal lock --sync" makes.
const SyncTrailer = "Causal-Sync: "

// DiskFullSuffix follows a replica's name in its refusal of a write that its disk has no room for.
const DiskFullSuffix = " is full. Tell an admin, and use another replica meanwhile."

// IsDiskFull reports an error with DiskFullSuffix. It reads the message, because Git and Git LFS pass on nothing else.
func IsDiskFull(err error) bool { return err != nil && strings.Contains(err.Error(), DiskFullSuffix) }

// QuotaPrefix begins the refusal of an upload past the user's quota. Git LFS prints only a refusal's message.
const QuotaPrefix = "This upload exceeds your quota"

// Prefixes of the lines with which the server answers an accepted push.
const (
	// SubmittedPrefix precedes the revision that a submit became.
	SubmittedPrefix = "submitted as "
	// ReleasedPrefix precedes the number of locks that PushOptionUnlock released.
	ReleasedPrefix = "Locks released: "
	// VersionPrefix precedes what ReleaseReply.Version would be for those releases.
	VersionPrefix = "Release version: "
	// CreatedScopePrefix precedes the name of a scope that the push created.
	CreatedScopePrefix = "Created scope "
)

// FormatBranchScopePrefix returns what precedes the scope of a branch that the push created, and a period.
func FormatBranchScopePrefix(branch string) string { return "Branch " + branch + " is in scope " }

// FormatPublishedPrefix returns what precedes the number of files whose edits by
// author on branch an accepted push has brought to another branch.
func FormatPublishedPrefix(author, branch string) string {
	return "Files published that " + author + " edited on branch " + branch + ": "
}

// An admin's push with the option PushOptionImport accepts all history of its
// branches. The option may be repeated with each argument, as in "import=dry-run".
const (
	PushOptionImport = "import"
	// ImportDryRun reports what the import finds, then refuses it with CodeDryRun.
	ImportDryRun = "dry-run"
	// ImportAllowMissingLFS accepts pointers to LFS objects that were not uploaded.
	ImportAllowMissingLFS = "allow-missing-lfs"
	// PushOptionImportScopes gives scopes to an import's new branches. Its argument is a list of
	// PATTERN:SCOPE, separated by spaces, and it may be repeated. The first match decides.
	PushOptionImportScopes = "import-scopes"
)
