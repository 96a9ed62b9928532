package api

import "strings"

// DegradedSuffix ends the CodeUnavailable refusal of a replica that is much slower than the others.
const DegradedSuffix = "\nUse another replica, as git causal does by itself, and tell an admin."

// IsDegraded reports a refusal with DegradedSuffix.
func IsDegraded(err error) bool {
	return GetCode(err) == CodeUnavailable && strings.HasSuffix(err.Error(), DegradedSuffix)
}
