package api

// VerifyRequest is the body of POST /api/v1/verify.
type VerifyRequest struct {
	// IsQuick checks that objects are present without reading them.
	IsQuick bool `json:"quick,omitempty"`
}

// VerifyReport compares all replicas as of one sequence number.
type VerifyReport struct {
	Sequence uint64                `json:"sequence"`
	Replicas []ReplicaVerification `json:"replicas"`
	// Problems is empty if the replicas agree and each has every object.
	Problems []string `json:"problems"`
}

// ReplicaVerification is what one replica found in its own stores.
type ReplicaVerification struct {
	Name string `json:"name"`
	// ChainsDigest covers locks and chains, and StateDigest the other records.
	// Both are empty if the replica did not answer.
	ChainsDigest   string `json:"chains_digest"`
	StateDigest    string `json:"state_digest"`
	RecordCount    int    `json:"record_count"`
	LinkCount      int    `json:"link_count"`
	GitTipCount    int    `json:"git_tip_count"`
	LFSObjectCount int    `json:"lfs_object_count"`
	LFSByteCount   int64  `json:"lfs_byte_count"`
	// CorruptCount is the number of damaged LFS objects and Git packs that the
	// check found. One that could not be replaced is also a problem.
	CorruptCount int `json:"corrupt_count"`
	// FetchedCount is the number of absent tips and LFS objects that the replica
	// copied from its peers during the check.
	FetchedCount int      `json:"fetched_count"`
	Problems     []string `json:"problems,omitempty"`
}

// GCRequest is the body of POST /api/v1/gc.
type GCRequest struct {
	// GraceSeconds is the age below which unreferenced objects are kept. The
	// default is one day.
	GraceSeconds *uint32 `json:"grace_seconds,omitempty"`
}

// GCReport is the result of a garbage collection on all replicas.
type GCReport struct {
	Replicas []ReplicaCollection `json:"replicas"`
}

// ReplicaCollection counts what one replica deleted.
type ReplicaCollection struct {
	Name                 string `json:"name"`
	GitObjectCount       int    `json:"git_object_count"`
	LFSObjectCount       int    `json:"lfs_object_count"`
	LFSByteCount         int64  `json:"lfs_byte_count"`
	AbandonedUploadCount int    `json:"abandoned_upload_count"`
	// Error says why the collection is incomplete.
	Error string `json:"error,omitempty"`
}

// PackRequest is the body of POST /api/v1/repos/{repo}/backup/pack. The reply is
// a thin Git pack of what Wants reach and Haves do not. Both have hexadecimal object ids.
type PackRequest struct {
	Wants []string `json:"wants"`
	Haves []string `json:"haves,omitempty"`
	// VerifiesPacks makes the replica first read the repository's packs, and replace the corrupt ones.
	VerifiesPacks bool `json:"verify_packs,omitempty"`
}

// ClusterIDsHeader is in the reply to GET /api/v1/backup/state. It has the ids of the clusters that this one was
// recovered from and then its own, separated by spaces. Each bootstrap, restore and recovery creates a random id.
const ClusterIDsHeader = "Causal-Cluster-Ids"
