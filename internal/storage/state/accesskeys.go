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

// StatusIndex lists who has set a status of one commit. Each change of a status rewrites it, so it stands for all of them in a read set.
type StatusIndex struct {
	Authors []string `cbor:"1,keyasint"`
	// LastOrdinal is the Ordinal of the newest Status.
	LastOrdinal uint64 `cbor:"2,keyasint"`
}

// Status is a commit status. Ordinal orders the statuses of one commit across authors.
type Status struct {
	Status  api.CommitStatus `cbor:"1,keyasint"`
	Ordinal uint64           `cbor:"2,keyasint"`
}

// StatusIndex names the StatusIndex of commit.
func (r RepositoryKeys) StatusIndex(commit oid.ID) Key[StatusIndex] {
	return Key[StatusIndex]{joinKey(tableStatus, string(r), "") + string(commit[:])}
}

// Statuses names the statuses that author has set on commit, oldest first.
func (r RepositoryKeys) Statuses(commit oid.ID, author string) Key[[]Status] {
	return Key[[]Status]{joinKey(tableStatus, string(r), author) + string(commit[:])}
}
