package api

// StaleMarkPrefix, as a ref-prefix of the Git command ls-refs, makes the reply start with its stale marks. Each is a
// line with StaleMark and the name of a ref whose listed tip may lack acknowledged pushes, or StaleMarkAllRefs.
const StaleMarkPrefix = "refs/causal-stale-marks/"

// Parts of a stale mark.
const (
	StaleMark        = "stale "
	StaleMarkAllRefs = "*"
)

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
