package push

import (
	"fmt"
	"slices"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/pushcheck"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/gitproto"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/server/evaluation"
	"causal.example/causal/internal/server/refname"
	"causal.example/causal/internal/storage/state"
)

// Git resolves NAME as refs/NAME, refs/tags/NAME, refs/heads/NAME and refs/remotes/NAME, in that order: see gitrevisions(7).
// No path rule applies to the first two, so they must not have the name of a branch.

// getShortName returns the shortest name by which Git finds ref, other than a remote-tracking ref.
func getShortName(ref string) string {
	for _, prefix := range []string{state.BranchPrefix, refname.TagPrefix} {
		if name, hasPrefix := strings.CutPrefix(ref, prefix); hasPrefix {
			return name
		}
	}
	return strings.TrimPrefix(ref, "refs/")
}

// hasReservedShortName reports whether ref would take the place of HEAD or of a remote-tracking ref in every clone,
// or of a branch that must always be possible.
func hasReservedShortName(ref string) bool {
	name := string(filekey.FromPath(getShortName(ref)))
	if strings.HasPrefix(name+"/", "head/") || strings.HasPrefix(name+"/", "origin/") {
		return true
	}
	return !refname.IsBranch(ref) && (name == chain.DefaultBranch || strings.HasPrefix(name, pushcheck.ReservedRescuePrefix))
}

// listRivalRefs returns the refs that would shadow ref, if it is a branch, and the branches that it would shadow.
func listRivalRefs(ref string) (rivals []string) {
	if refname.IsPrivate(ref) || strings.HasPrefix(ref, refname.DivergedPrefix) || strings.HasPrefix(ref, refname.ReplayedPrefix) {
		return nil
	}
	name := getShortName(ref)
	if refname.IsBranch(ref) {
		rivals = append(rivals, "refs/"+name, refname.TagPrefix+name)
	} else {
		rivals = append(rivals, state.BranchPrefix+name)
	}
	if longName := strings.TrimPrefix(ref, "refs/"); longName != name {
		rivals = append(rivals, state.BranchPrefix+longName)
	}
	return rivals
}

// checkShadowedRefs refuses a new ref that shadows a branch, and a new branch that a ref shadows. An import reports them.
// Each creation writes the marker of its path, so the marker of a rival stands for the scan.
func (p *Attempt) checkShadowedRefs(s *evaluation.Session, commands []gitproto.Command, pendingTips map[string]oid.ID) error {
	var created, rivals []string
	for _, command := range commands {
		if command.Old.IsZero() && !command.New.IsZero() {
			created, rivals = append(created, command.Ref), append(rivals, listRivalRefs(command.Ref)...)
		}
	}
	if len(rivals) == 0 {
		return nil
	}
	paths := collectRefPaths(rivals, func(yield func(string) bool) {
		if !slices.ContainsFunc(created, func(ref string) bool { return !yield(ref) }) {
			listRemainingRefs(s, commands, pendingTips)(yield)
		}
	})
	for _, ref := range created {
		for _, rival := range listRivalRefs(ref) {
			key := getRefKey(rival)
			if s.Txn != nil {
				s.Keys.RefPathCreation(key).Require(s.Txn)
			}
			index := slices.IndexFunc(paths[key], func(path refPath) bool { return !path.isDirectory() })
			switch {
			case index < 0:
			case p.Options.IsImport:
				p.Messages = append(p.Messages, fmt.Sprintf("ref clash: %s and %s", ref, paths[key][index].ref))
			default:
				return api.Refusef(api.CodeConflict, "Ref %s cannot be created because %s exists, and Git would take one for the other.\n"+
					"Use another name.", ref, paths[key][index].ref)
			}
		}
	}
	return nil
}

// getRefKey returns the key of ref itself in listRefPaths.
func getRefKey(ref string) (lastKey string) {
	for key := range listRefPaths(ref) {
		lastKey = key
	}
	return lastKey
}
