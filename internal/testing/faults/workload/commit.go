package workload

import (
	"time"

	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/testing/bench/repogen"
)

// commit is a commit together with its tree.
type commit struct {
	id   oid.ID
	tree *repogen.Tree
}

// newCommit adds a child of parent to pack. A parent without an id gives a root commit.
func newCommit(pack *repogen.Pack, parent commit, subject string, edits []repogen.Edit) commit {
	tree := parent.tree
	if len(edits) > 0 {
		tree = tree.Apply(edits, pack)
	}
	signature := object.Signature{Name: "Artist", Email: "artist@example.com", Time: time.Now()}
	fields := &object.Commit{Tree: tree.ID, Author: signature, Committer: signature, Message: subject + "\n"}
	if !parent.id.IsZero() {
		fields.Parents = []oid.ID{parent.id}
	}
	return commit{pack.AddCommit(fields), tree}
}

func (c commit) getContent(path string) string { return c.tree.FindBlob(path).String() }
