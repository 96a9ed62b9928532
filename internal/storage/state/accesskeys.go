package state

import (
	"causal.example/causal/api"
	"causal.example/causal/internal/git/oid"
)

// Group is a named set of users. Its members are the users whose User.Groups have its name, and each
// change of them rewrites this record. A Group is never deleted, so no user inherits its name in a rule.
type Group struct {
	Name  string          `cbor:"1,keyasint"`
	Roles map[string]Role `cbor:"2,keyasint,omitempty"`
}

// Groups is the range of all groups.
var Groups = newRange[Group](joinKey(tableGroup))

// GroupKey names a group.
func GroupKey(name string) Key[Group] { return Key[Group]{joinKey(tableGroup, name)} }

// Rule names one rule. Each write of it must also write Settings, which stands for all rules in a read set.
func (r RepositoryKeys) Rule(id uint64) Key[api.Rule] {
	return Key[api.Rule]{joinKey(tableRule, string(r)) + encodeNumber(id)}
}

// Rules is the range of the repository's rules, oldest first.
func (r RepositoryKeys) Rules() Range[api.Rule] {
	return newRange[api.Rule](joinKey(tableRule, string(r)))
}

// Statuses names the statuses of commit, oldest first.
func (r RepositoryKeys) Statuses(commit oid.ID) Key[[]api.CommitStatus] {
	return Key[[]api.CommitStatus]{joinKey(tableStatus, string(r)) + string(commit[:])}
}
