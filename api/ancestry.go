package api

// StaleMarkPrefix is the ref-prefix of the Git command ls-refs that makes the reply start with its stale marks. Each is
// a line with StaleMark and the name of a ref whose listed tip may lack acknowledged pushes, or StaleMarkAllRefs.
const StaleMarkPrefix = "refs/causal-stale-marks/"

// Parts of a stale mark.
const (
	StaleMark        = "stale "
	StaleMarkAllRefs = "*"
)

// MissingBasePrefix starts a line of the refusal of a push whose pack builds on an object that a replica without a
// majority lacks. A pack that is built from that replica's advertisement has the object.
const MissingBasePrefix = "This replica lacks an object that the push builds on: "

// AncestryQuery asks whether Ancestor is Descendant or one of its ancestors.
type AncestryQuery struct {
	Ancestor   string `json:"ancestor"`
	Descendant string `json:"descendant"`
}

// AncestryList is the body of POST {R}/revisions/ancestry, with at most MaxBatchSize
// entries, and its reply. The reply has the entries that the replica's stored commits confirm.
type AncestryList struct {
	Queries []AncestryQuery `json:"queries"`
}
