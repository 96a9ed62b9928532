package objectsync

import (
	"context"
	"fmt"
	"time"

	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/git/pack"
	"causal.example/causal/internal/storage/state"
)

const (
	// retiredTipsPerCommit is the number of retired tips that one commit replaces.
	retiredTipsPerCommit = 256
	retiredTipInterval   = time.Minute
)

// combineRetiredTips bounds the retired tips, which every mirror, repair, snapshot and collection lists, although
// each private carry leaves one. Their commits were accepted and must stay reachable. So the leader replaces
// them with a commit that has them as parents, and that is itself a retired tip.
func (s *Service) combineRetiredTips(ctx context.Context) error {
	if status := s.getStatus(); status.Leader != s.config.Name || !status.HasQuorum {
		return nil
	}
	database, err := s.waitForDatabase(ctx)
	if err != nil {
		return err
	}
	return s.forEachRepository(func(name string) error {
		repository, err := s.openGitRepository(name)
		for hasWork := true; hasWork && err == nil; {
			// Database.Update would take a barrier to find that there is nothing to do.
			err = s.config.State.Read(func(view *state.View) error {
				hasWork = len(repository.listCombinableTips(view)) == retiredTipsPerCommit
				return nil
			})
			if hasWork && err == nil {
				_, err = database.Update(ctx, repository.writeCombinedTip)
			}
		}
		return err
	})
}

// listCombinableTips returns up to retiredTipsPerCommit retired tips that are commits in this replica's store.
func (r *gitRepository) listCombinableTips(view *state.View) (tips []oid.ID) {
	for tip := range state.RepositoryKeys(r.name).RetiredTips().Scan(view) {
		if objectType, err := r.GetType(tip); err == nil && objectType == object.TypeCommit {
			tips = append(tips, tip)
		}
		if len(tips) == retiredTipsPerCommit {
			break
		}
	}
	return tips
}

func (r *gitRepository) writeCombinedTip(txn *state.Txn) error {
	tips := r.listCombinableTips(txn.GetView())
	if len(tips) < retiredTipsPerCommit {
		return nil
	}
	tree, err := r.GetTree(tips[0])
	if err != nil {
		return err
	}
	author := object.Signature{Name: "causald", Email: "causald@invalid", Time: time.Now().UTC()}
	commit := object.Commit{
		Tree: tree, Parents: tips, Author: author, Committer: author,
		Message: fmt.Sprintf("Keep %d retired tips reachable\n", len(tips)),
	}
	content := commit.Encode()
	id, err := object.ComputeID(object.TypeCommit, content)
	if err != nil {
		return err
	}
	var builder pack.Builder
	builder.Add(pack.Entry{Type: object.TypeCommit, Data: content})
	txn.AttachPack(r.name, builder.Finish())
	keys := state.RepositoryKeys(r.name)
	for _, tip := range tips {
		keys.RetiredTip(tip).Require(txn)
		keys.RetiredTip(tip).Delete(txn)
	}
	keys.RetiredTip(id).Put(txn, id)
	return nil
}
