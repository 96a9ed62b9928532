package access

import (
	"cmp"
	"maps"
	"slices"

	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/server/access/policy"
	"causal.example/causal/internal/server/ancestry"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/server/refname"
	"causal.example/causal/internal/storage/state"
)

// listPublishers returns the recorded pushers of the commits and the links that update.revision adds to its ref.
// A new ref is compared with the default branch. No record relates an amend to its original, so only links show that relation.
func listPublishers(objects *evaluation.History, update *refUpdate) ([]string, error) {
	if objectType, err := objects.Git.GetType(update.revision); err != nil || objectType != object.TypeCommit {
		return listCommitPushers(objects.Session, update.revision), err
	}
	defaultBranch, _ := objects.Keys.Ref(refname.DefaultBranch).Get(objects.Reader)
	oldTip := defaultBranch.Tip
	if refname.IsBranch(update.Ref) {
		oldTip = cmp.Or(update.Old, oldTip)
	}
	if oldTip.IsZero() {
		return listCommitPushers(objects.Session, update.revision), nil
	}
	commits, err := ancestry.ListExclusiveCommits(objects, objects.Git, update.revision, oldTip)
	if err != nil {
		return nil, err
	}
	isPublisher := map[string]bool{}
	// The revision counts even if the ref has it already, as after a forced update to an ancestor.
	for _, commit := range append(commits, update.revision) {
		for _, name := range listCommitPushers(objects.Session, commit) {
			isPublisher[name] = true
		}
	}
	newTip, _, err := objects.Git.PeelTag(update.New)
	if err != nil {
		return nil, err
	}
	branch, _ := objects.Keys.Branch(update.Ref).Get(objects.Reader)
	err = objects.Diff(oldTip, newTip, func(change chain.Change) error {
		file := state.FileID{Repository: objects.Request.Repository, Scope: cmp.Or(branch.Scope, chain.DefaultScope), Key: filekey.FromPath(change.Path)}
		for _, name := range listLinkAuthors(objects.Session, file, change.OldBlob, change.NewBlob) {
			isPublisher[name] = true
		}
		return nil
	})
	return slices.Collect(maps.Keys(isPublisher)), err
}

// listCommitPushers returns the users who brought commit to a branch, or to a ref of policy.ListReviewRefs.
func listCommitPushers(current *evaluation.Session, commit oid.ID) (names []string) {
	if name, _ := current.Keys.CommitPusher(commit).Get(current.Reader); name != "" {
		names = append(names, name)
	}
	for _, refName := range policy.ListReviewRefs(commit) {
		if ref, _ := current.Keys.Ref(refName).Get(current.Reader); ref.Tip == commit && !refname.IsBranch(refName) {
			names = append(names, ref.Pusher)
		}
	}
	return names
}

// listLinkAuthors returns the authors of the live links of file after the last one with oldContent, up to the last one with
// newContent. If no link has newContent, the push appends it, so the range ends at the head.
func listLinkAuthors(current *evaluation.Session, file state.FileID, oldContent, newContent oid.ID) (names []string) {
	record, _ := file.Record().Get(current.Reader)
	lastIndex := record.LinkCount - 1
	if lastIndex < 1 {
		return nil
	}
	if indexes, _ := file.LinksWithContent(newContent).Get(current.Reader); len(indexes) > 0 {
		lastIndex = indexes[len(indexes)-1]
	}
	for index := lastIndex; index > 0; index-- {
		switch link, _ := file.Link(index).Get(current.Reader); {
		case link.Content == oldContent:
			return names
		case !link.IsVoid && !link.IsBase():
			names = append(names, link.Author)
		}
	}
	return names
}
