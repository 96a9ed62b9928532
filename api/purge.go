package api

// MaxPurgeObjectCount is the limit on the objects of one PurgeRequest.
const MaxPurgeObjectCount = 1000

// PurgeRequest deletes LFS objects of a repository for good: all of them, or none. It is safe to repeat.
type PurgeRequest struct {
	// ObjectIDs are SHA-256 hashes in hexadecimal.
	ObjectIDs []string `json:"object_ids"`
	// Reason goes to the audit log, and to everyone who asks for one of the objects. A dry run needs none.
	Reason string `json:"reason,omitempty"`
	// DryRun only reports the uses of the objects, including those that forbid the purge.
	DryRun bool `json:"dry_run,omitempty"`
}

// PurgeReport answers a PurgeRequest.
type PurgeReport struct {
	Objects []PurgeTarget `json:"objects"`
	// PendingReplicas have not confirmed that their copies are deleted. Each deletes them once it has the tombstones.
	PendingReplicas []PendingReplica `json:"pending_replicas,omitempty"`
}

// PurgeTarget describes one object of a PurgeRequest.
type PurgeTarget struct {
	OID  string `json:"oid"`
	Size int64  `json:"size"`
	// WasPurged reports that an earlier request has purged the object.
	WasPurged bool `json:"was_purged,omitempty"`
	// IsUnknown reports an id that a restored or recovered cluster has never had. Its tombstone refuses a later upload.
	IsUnknown bool `json:"is_unknown,omitempty"`
	// Uses has the first of UseCount uses, beginning with those that forbid a purge.
	Uses     []ObjectUse `json:"uses"`
	UseCount int         `json:"use_count"`
}

// UseKind says how a file refers to an LFS object.
type UseKind string

// The kinds of use. Only UseTip allows a purge.
const (
	UseHead  UseKind = "head"  // The head of the file's chain in a scope.
	UseTrunk UseKind = "trunk" // The file at the tip of a scope's trunk.
	UseTip   UseKind = "tip"   // The file at any other branch, tag or ref.
)

// ObjectUse is a file that points to an LFS object.
type ObjectUse struct {
	Kind UseKind `json:"kind"`
	Path string  `json:"path"`
	// Scope is empty for UseTip, and Ref for UseHead.
	Scope string `json:"scope,omitempty"`
	Ref   string `json:"ref,omitempty"`
}

// PendingReplica is a replica that may still have a copy of a purged object.
type PendingReplica struct {
	Name  string `json:"name"`
	Error string `json:"error"`
}

// IsBlocked reports whether a head or a trunk forbids the purge of t.
func (t PurgeTarget) IsBlocked() bool {
	return !t.WasPurged && len(t.Uses) > 0 && t.Uses[0].Kind != UseTip
}
