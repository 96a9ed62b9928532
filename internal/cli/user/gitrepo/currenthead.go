package gitrepo

import "context"

// IsHeadCurrent reports whether HEAD still has repo.Branch and repo.Head. Another process can have moved it.
func (repo *Repository) IsHeadCurrent(ctx context.Context) (bool, error) {
	head, err := repo.Refs.ReadHead(ctx)
	if err != nil {
		return false, err
	}
	return head.Branch == repo.Branch && head.Commit == repo.Head, nil
}
