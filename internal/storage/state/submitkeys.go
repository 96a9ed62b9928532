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

// UnauthorizedCommit is a commit of a provisional push that diverged for lack of access.
type UnauthorizedCommit struct {
	Commit   oid.ID          `cbor:"1,keyasint"`
	Diverged api.DivergedRef `cbor:"2,keyasint"`
}

// UnauthorizedCommit names the record for identity, which is a commit id, or a text of the fields that a rebase keeps.
func (r RepositoryKeys) UnauthorizedCommit(identity string) Key[UnauthorizedCommit] {
	hash := sha256.Sum256([]byte(identity))
	return Key[UnauthorizedCommit]{joinKey(tableSubmitted, string(r), "unauthorized") + string(hash[:])}
}

// UnauthorizedCommitMarker names the marker that the repository has an UnauthorizedCommit.
func (r RepositoryKeys) UnauthorizedCommitMarker() Key[Marker] {
	return Key[Marker]{joinKey(tableSubmitted, string(r), "has-unauthorized")}
}

// SubmitBase names the tip on which a submit of commit landed, if that submit had no option "unlock".
func (r RepositoryKeys) SubmitBase(refName string, commit oid.ID) Key[oid.ID] {
	return Key[oid.ID]{joinKey(tableSubmitted, string(r), "base", refName) + string(commit[:])}
}

// DivergedCommit identifies the copies of a commit of a diverged push.
type DivergedCommit struct {
	Pusher string `cbor:"1,keyasint"`
	// Changes maps the CRC-32 of a path that the commit changes to a hash of its added and removed lines.
	Changes map[uint32]uint32 `cbor:"3,keyasint"`
}

// DivergedCommits names the records for identity, which is a text of the fields that a rebase keeps.
func (r RepositoryKeys) DivergedCommits(identity string) Key[[]DivergedCommit] {
	hash := sha256.Sum256([]byte(identity))
	return Key[[]DivergedCommit]{joinKey(tableSubmitted, string(r), "diverged") + string(hash[:])}
}

// DivergenceEpoch is rewritten by each replay that diverges or copies commits. It stands for their records in a push's read set.
func (r RepositoryKeys) DivergenceEpoch() Key[Marker] {
	return Key[Marker]{joinKey(tableSubmitted, string(r), "divergence-epoch")}
}
