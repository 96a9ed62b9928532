package workload

import (
	"bytes"
	"context"
	"time"

	"causal.example/causal/client"
	"causal.example/causal/internal/git/lfspointer"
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

// asset is an LFS object with its pointer file.
type asset struct {
	content []byte
	object  client.Object
	pointer []byte
}

func newAsset(text string) asset {
	content := []byte(text + "\n")
	identity := client.HashObject(content)
	return asset{content, identity, lfspointer.Pointer{OID: identity.OID, Size: identity.Size}.Encode()}
}

func (a asset) upload(ctx context.Context, replicaClient *client.Client) error {
	return replicaClient.UploadObject(ctx, a.object, bytes.NewReader(a.content))
}
