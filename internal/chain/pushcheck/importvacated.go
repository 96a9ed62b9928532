package pushcheck

import (
	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/sets"
)

// addVacatedPathDepartures forks each file that a branch fills at a path which another branch has deleted or moved
// concurrently. An absent path identifies no version, so by content alone that would be a new file on top of the head,
// and a moved asset would be lockable at both paths.
func (i *importer) addVacatedPathDepartures() error {
	for _, file := range i.EditedFiles.Values {
		fileChain, scope := i.Chains[file], i.Scopes[file.Scope]
		// removal is the commit of the previous link, if that link lacks the file.
		removal, removalBranch := scope.TrunkTip, scope.Trunk
		for _, link := range fileChain.NewLinks {
			if !link.IsBase() && link.Branch != scope.Trunk && !link.Content.IsZero() && !removal.IsZero() {
				if isConcurrent, err := i.isConcurrentRemoval(file, removal, link.Revision); err != nil {
					return err
				} else if isConcurrent {
					i.departures = append(i.departures, departure{file: file, path: fileChain.Record.Path, branches: []string{link.Branch, removalBranch}})
				}
			}
			switch {
			case !link.Content.IsZero():
				removal = oid.Zero
			case !link.IsBase():
				removal, removalBranch = link.Revision, link.Branch
			}
		}
	}
	return nil
}

// isConcurrentRemoval reports whether removal lacks file, and a merge base of removal and edit has it.
func (i *importer) isConcurrentRemoval(file chain.FileID, removal, edit oid.ID) (bool, error) {
	hasFile := func(commit oid.ID) (bool, error) {
		at, err := i.ReadSnapshot(commit, file.Key)
		return !at.IsAbsent(), err
	}
	if isPresent, err := hasFile(removal); err != nil || isPresent {
		return false, err
	}
	bases, err := i.FindMergeBases(removal, edit)
	if err != nil {
		return false, err
	}
	return sets.ContainsMatch(bases, hasFile)
}
