package state

import (
	"crypto/sha256"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/oid"
)

// These records share tableSubmitted with SubmittedCommit, whose ref names begin with "refs/".

// CommitCopies names the list of the commits that the server has made of commit, on any branch.
func (r RepositoryKeys) CommitCopies(commit oid.ID) Key[[]oid.ID] {
	return Key[[]oid.ID]{joinKey(tableSubmitted, string(r), "copies") + string(commit[:])}
}

// CopiedAuthorship names the original of a copied commit with this
// authorship, which is a text of the fields that "git commit --amend" keeps.
func (r RepositoryKeys) CopiedAuthorship(authorship string) Key[oid.ID] {
	const hashSize = 12
	hash := sha256.Sum256([]byte(authorship))
	return Key[oid.ID]{joinKey(tableSubmitted, string(r), "authorship") + string(hash[:hashSize])}
}

// UnauthorizedPush names the diverged ref at commit, if its provisional push diverged for lack of access.
func (r RepositoryKeys) UnauthorizedPush(commit oid.ID) Key[api.DivergedRef] {
	return Key[api.DivergedRef]{joinKey(tableSubmitted, string(r), "unauthorized") + string(commit[:])}
}

// SubmitBase names the tip on which a submit of commit landed, if that submit had no option "unlock".
func (r RepositoryKeys) SubmitBase(refName string, commit oid.ID) Key[oid.ID] {
	return Key[oid.ID]{joinKey(tableSubmitted, string(r), "base", refName) + string(commit[:])}
}
