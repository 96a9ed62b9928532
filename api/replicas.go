package api

// Replica is a replica that clients can call.
type Replica struct {
	Name string `json:"name"`
	// URL is the base URL of the replica's HTTP API.
	URL string `json:"url"`
}

// ReplicaList is the reply to GET /api/v1/replicas. It omits replicas whose URL
// the answering replica does not know.
type ReplicaList struct {
	Replicas []Replica `json:"replicas"`
}
