package overlay

import (
	"slices"

	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/sets"
)

// Overlay is the Ledger with the scopes, commits and links that one request has added so far.
// It caches its reads, and is not safe for concurrent use.
type Overlay struct {
	chain.Rules

	// Scopes caches the scopes that were read, created or moved.
	Scopes map[string]chain.Scope
	// sortedScopes is nil until ListScopes has read all scopes.
	sortedScopes []chain.Scope
	// scopesByTrunk is nil until FindScopeOfTrunk has run.
	scopesByTrunk map[string]string
	// Standings has the Memberships of the branches that were checked so far.
	Standings map[chain.ScopedCommit]chain.Standing
	// NewCommits has the commits that no scope had accepted before the request.
	NewCommits sets.Ordered[oid.ID]
	// IncomingStandings has the commits that the branch under check brings into its scope.
	IncomingStandings map[oid.ID]chain.Standing
	// origins caches FindOrigin while one branch is checked.
	origins map[oid.ID]Origin
	// mergeBases caches FindMergeBases.
	mergeBases map[[2]oid.ID][]oid.ID
	// Chains holds only the files with new links or anchors.
	Chains     map[chain.FileID]*chain.FileChain
	reusedKeys map[chain.ScopedCommit][]filekey.Key
	// moves caches ReadMove.
	moves map[chain.ScopedLink]*chain.Move
}

// New returns an overlay without additions.
func New(rules chain.Rules) *Overlay {
	return &Overlay{
		Rules:      rules,
		Scopes:     map[string]chain.Scope{},
		Standings:  map[chain.ScopedCommit]chain.Standing{},
		origins:    map[oid.ID]Origin{},
		mergeBases: map[[2]oid.ID][]oid.ID{},
		Chains:     map[chain.FileID]*chain.FileChain{},
		moves:      map[chain.ScopedLink]*chain.Move{},
		reusedKeys: map[chain.ScopedCommit][]filekey.Key{},
	}
}

// AddReusedKey adds the key of file to the result of ListReusedKeys for commit.
func (o *Overlay) AddReusedKey(file chain.FileID, commit oid.ID) {
	id := chain.ScopedCommit{Commit: commit, Scope: file.Scope}
	o.reusedKeys[id] = append(o.reusedKeys[id], file.Key)
}

// GetChain returns the chain of key with the links and anchors added so far.
func (o *Overlay) GetChain(scope chain.Scope, key filekey.Key, known ...chain.Snapshot) (*chain.FileChain, error) {
	if fileChain := o.Chains[chain.FileID{Scope: scope.Name, Key: key}]; fileChain != nil {
		return fileChain, nil
	}
	return o.OpenChain(scope, key, known...)
}

// GetScopedChain is GetChain for a scope that is known by name.
func (o *Overlay) GetScopedChain(scopeName string, key filekey.Key) (*chain.FileChain, error) {
	scope, _, err := o.GetScope(scopeName)
	if err != nil {
		return nil, err
	}
	return o.GetChain(scope, key)
}

// ReadLink returns the link with id in scope, and its chain.
func (o *Overlay) ReadLink(scope string, id chain.LinkID) (*chain.FileChain, chain.Link, error) {
	fileChain, err := o.GetScopedChain(scope, id.Key)
	if err != nil {
		return nil, chain.Link{}, err
	}
	link, err := fileChain.GetLink(id.Index)
	return fileChain, link, err
}

// FindMergeBases is History.FindMergeBases with a cache, since the files of a merge share their commits.
func (o *Overlay) FindMergeBases(left, right oid.ID) ([]oid.ID, error) {
	pair := [2]oid.ID{left, right}
	if bases, isCached := o.mergeBases[pair]; isCached {
		return bases, nil
	}
	bases, err := o.History.FindMergeBases(left, right)
	if err == nil {
		o.mergeBases[pair] = bases
	}
	return bases, err
}

// ListReusedKeys is Ledger.ListReusedKeys with the keys that this push adds.
func (o *Overlay) ListReusedKeys(scope string, commit oid.ID) ([]filekey.Key, error) {
	storedKeys, err := o.Ledger.ListReusedKeys(scope, commit)
	return slices.Concat(storedKeys, o.reusedKeys[chain.ScopedCommit{Commit: commit, Scope: scope}]), err
}
