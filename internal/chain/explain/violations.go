package explain

import (
	"fmt"
	"strings"
	"unicode/utf8"

	"al.essio.dev/pkg/shellescape"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain"
)

// RefuseViolation renders one violation of the chain rule. link is the API form
// of violation.Link, and lock is the file's current lock; either may be nil.
func RefuseViolation(violation chain.Violation, link *api.Link, lock *api.Lock) *api.Refusal {
	name, word := FormatName(violation.Path), quotePath(violation.Path)
	refuse := func(code api.Code, missing *api.Link, lines ...any) *api.Refusal {
		return newFileRefusal(code, violation.Path, violation.Branch, missing, lines)
	}
	switch violation.Cause {
	case chain.CauseHeld:
		return refuseHeldEdit(violation, link, lock)
	case chain.CauseBehind:
		if violation.MissingPath != "" || violation.OtherPath != "" || link.Content == "" && link.Author != "" {
			return refuse(api.CodeBehind, link, describeChangeOfMovedFile(violation, link))
		}
		return refuse(api.CodeBehind, link,
			fmt.Sprintf("%s has a newer edit that your change on branch %s is not based on.", name, violation.Branch),
			DescribeLink(link),
			"Save your version and make the branch pushable:  git causal rescue "+word, AdviseRetract(link))
	case chain.CauseCopiesVersion:
		return refuse(api.CodeBehind, link, describeCopiedVersion(violation, link))
	case chain.CauseNoLock:
		if link != nil {
			return refuse(api.CodeNoLock, link,
				fmt.Sprintf("%s was changed without holding its lock, by a merge that does not keep its latest version.", name),
				DescribeLink(link),
				"Correct the merge:  git causal merge")
		}
		advice := "Lock it, then push again:  git causal lock "
		if !utf8.ValidString(violation.Path) {
			advice = "Its name is not UTF-8, so lock it by its quoted name, in the top directory:  git lfs lock "
		}
		change := "changed"
		if violation.IsDelete {
			change = "deleted or moved"
		}
		return refuse(api.CodeNoLock, nil,
			fmt.Sprintf("%s was %s without holding its lock.", name, change),
			"  commit "+violation.Commit.String(),
			advice+word)
	case chain.CauseDiscards:
		return refuse(api.CodeDiscardsEdit, link,
			fmt.Sprintf("%s: this push discards an edit by keeping older content.", name),
			DescribeLink(link),
			"Correct the merge, keeping the later edit:  git causal merge",
			"Or discard the edit on purpose, holding the lock:  git causal submit --overwrite")
	case chain.CauseUnchosen:
		return refuseUnchosenEdit(violation, link)
	case chain.CauseKeyClash:
		undoCommand := "git reset " + violation.Commit.String() + "~"
		if violation.IsRootCommit {
			undoCommand = "git update-ref -d HEAD"
		}
		return refuse(api.CodeKeyClash, nil,
			fmt.Sprintf("%s and %s clash: they are one file on Windows and macOS.", name, FormatName(violation.OtherPath)),
			"Undo the commits from the clash on, which changes none of your files:  "+undoCommand,
			"Then rename or remove one of the two, commit, and push again.")
	case chain.CauseWindowsName:
		return refuseWindowsName(violation)
	case chain.CausePointerConflict:
		if violation.IsMergeable {
			return refuse(api.CodeConflictMarkers, nil,
				name+" contains conflict markers from an unresolved merge, not an asset. Commit one version of it, and push again.",
				"To restore the one from before that commit:  git restore --source "+violation.Commit.String()+"~ -- "+
					shellescape.Quote(":(top,literal)"+violation.Path))
		}
		return refuse(api.CodeConflictMarkers, nil,
			name+" contains conflict markers from an unresolved merge, not an asset.",
			"  commit "+violation.Commit.String(),
			"Correct the merge, keeping the later edit:  git causal merge",
			"Or, if that commit is no merge, take the file out of it:  git causal rescue "+word)
	case chain.CauseMakesMergeable:
		return refuse(api.CodeForbidden, nil,
			"This change to .gitattributes would make "+name+" mergeable, which only an admin may do.",
			"Ask an admin to push the change.",
			"Or undo your changes to the attributes:  "+restoreAttributesCommand)
	case chain.CauseInvalidAttributes:
		return refuse(api.CodeInvalid, nil, name+" cannot be read: "+violation.Detail)
	case chain.CauseNoSuchLink:
		return refuse(api.CodeNotFound, nil, name+" has no such edit to retract.", "List its edits:  git causal log "+word)
	case chain.CauseOnTrunk:
		return refuse(api.CodeConflict, nil,
			name+" has this edit on the trunk, so it cannot be retracted.", DescribeLink(link),
			"Lock the file and push the earlier content as a new edit:  git causal lock "+word)
	case chain.CauseNotAuthor:
		return refuse(api.CodeForbidden, nil, name+" has an edit by another user, which only an admin may retract.", DescribeLink(link))
	case chain.CauseSplitsMove:
		return refuse(api.CodeConflict, nil,
			fmt.Sprintf("%s and %s are the two halves of a move, and %[2]s has a later edit.",
				FormatName(violation.OtherPath), name),
			DescribeLink(link),
			"Retract that edit first:  git causal retract "+word)
	default:
		return refuseBranchViolation(violation)
	}
}

// describeChangeOfMovedFile returns the lines that refuse a change which is behind a delete or a move.
func describeChangeOfMovedFile(violation chain.Violation, link *api.Link) []string {
	name, missingName := FormatName(violation.Path), FormatName(violation.MissingPath)
	var summary string
	switch {
	case violation.IsRetracted:
		summary = fmt.Sprintf("%s is part of a retracted move, which your change undoes only in part.", name)
	case link.MovedToCount > 0 || link.Content == "" && link.Author != "":
		summary = fmt.Sprintf("%s %s, and your change on branch %s is not based on that.",
			name, DescribeDelete(link), violation.Branch)
	case violation.MissingPath != "":
		summary = fmt.Sprintf("%s is part of a move, which branch %s takes only in part.", name, violation.Branch)
	default:
		summary = name + " has a newer or retracted edit, and your change moves the file without it."
	}
	lines := []string{summary}
	if link.Author != "" {
		lines = append(lines, DescribeLink(link))
	}
	lines = append(lines, DescribeAddedFiles(link)...)
	if violation.MissingPath != "" {
		lines = append(lines, fmt.Sprintf("Commit %s would also need to change %s.", violation.Commit, missingName))
	}
	paths := []string{violation.Path}
	if violation.OtherPath != "" {
		paths = append(paths, violation.OtherPath)
		lines = append(lines, FormatName(violation.OtherPath)+" would be a second copy of it.")
	}
	return append(lines,
		"Save your version and make the branch pushable:  git causal rescue "+QuotePaths(paths...),
		"Then take the newer change as a whole:  git causal lock --take "+quotePath(violation.Path))
}

// describeCopiedVersion explains a commit that creates a file with a version that link retracted or moved away.
func describeCopiedVersion(violation chain.Violation, link *api.Link) []string {
	name, word := FormatName(violation.Path), quotePath(violation.Path)
	summary := fmt.Sprintf("%s %s, and commit %s puts an old copy back.", name, DescribeDelete(link), violation.Commit)
	if violation.IsRetracted {
		summary = fmt.Sprintf("%s has a retracted change, and commit %s puts an old copy back.", name, violation.Commit)
	}
	return []string{
		summary, DescribeLink(link),
		"Take the old copy off the branch:  git causal rescue " + word,
		"Or, if you mean to have this copy, lock it and push again:  git causal lock " + word,
	}
}

// DescribeAddedFiles returns a line that lists api.Link.Added, or none.
func DescribeAddedFiles(link *api.Link) []string {
	if len(link.Added) == 0 {
		return nil
	}
	names := make([]string, len(link.Added))
	for index, path := range link.Added {
		names[index] = FormatName(path)
	}
	return []string{"  The same commit added " + strings.Join(names, ", ")}
}

// DescribeDelete returns a predicate such as "was moved to Maps/Dock.umap" for a link that is a delete.
func DescribeDelete(link *api.Link) string {
	const maxNamedPaths = 3
	var names []string
	for _, path := range link.MovedTo[:min(len(link.MovedTo), maxNamedPaths)] {
		names = append(names, FormatName(path))
	}
	destinations := strings.Join(names, " or ")
	if otherCount := link.MovedToCount - len(names); otherCount > 0 {
		destinations = fmt.Sprintf("%s or one of %d other files", strings.Join(names, ", "), otherCount)
	}
	switch {
	case link.IsBase:
		return "does not exist"
	case len(names) == 0:
		return "was deleted"
	case link.MayBeCopy:
		return "got new content while its previous version was copied or moved to " + destinations
	default:
		return "was moved to " + destinations
	}
}

func refuseHeldEdit(violation chain.Violation, missing *api.Link, lock *api.Lock) *api.Refusal {
	lines := []string{fmt.Sprintf("%s is locked by %s.", FormatName(violation.Path), violation.Holder)}
	if lock != nil {
		lines[0] = describeLock(lock)
	}
	word := quotePath(violation.Path)
	if missing == nil {
		lines = append(lines, "Wait for the lock, then try again:  git causal lock --wait "+word)
	} else {
		lines = append(lines, "It also has a newer edit that your change is not based on.", DescribeLink(missing))
	}
	if !violation.Commit.IsZero() {
		lines = append(lines, "Save your version and make the branch pushable:  git causal rescue "+word)
	}
	refusal := newFileRefusal(api.CodeHeld, violation.Path, violation.Branch, missing, lines)
	refusal.Lock = lock
	return refusal
}

func refuseBranchViolation(violation chain.Violation) *api.Refusal {
	refuse := func(code api.Code, lines ...string) *api.Refusal {
		return newFileRefusal(code, "", violation.Branch, nil, lines)
	}
	switch violation.Cause {
	case chain.CauseForcedTrunk:
		return refuse(api.CodeConflict,
			fmt.Sprintf("Branch %s is the trunk of scope %s, and refuses forced updates.", violation.Branch, violation.Scope),
			fmt.Sprintf("Build on its last tip:  git fetch origin %[1]s && git merge %[1]s", violation.Commit))
	case chain.CauseDeletedTrunk:
		return refuseTrunkDeletion(violation)
	case chain.CauseAmbiguousScope:
		return refuseAmbiguousScope(violation)
	case chain.CauseArchivedScope:
		return RefuseArchivedScope(violation.Scope)
	case chain.CauseTooManyChanges:
		return refuse(api.CodeTooLarge,
			fmt.Sprintf("At commit %s, the push to branch %s exceeds the limit on changed files.", violation.Commit, violation.Branch),
			"Split the change, and push it in several steps.")
	case chain.CauseNoDefaultBranch:
		return refuse(api.CodeConflict,
			fmt.Sprintf("This repository has no branch %s yet, and it must come first.", api.DefaultBranch),
			fmt.Sprintf("Push your work there:  git push origin %s", shellescape.Quote(violation.Branch+":"+api.DefaultBranch)))
	default:
		return refuse(api.CodeInvalid, fmt.Sprintf("Branch %s cannot join scope %q: %s", violation.Branch, violation.Scope, violation.Detail))
	}
}

// RefuseMissingLFSObject refuses a push whose file points to an object that was never uploaded.
func RefuseMissingLFSObject(path, objectID string) *api.Refusal {
	return newFileRefusal(api.CodeMissingObject, path, "", nil,
		fmt.Sprintf("%s points to LFS object %s, which is missing on the server.", FormatName(path), objectID),
		"Upload it, then push again:  git lfs push --object-id origin "+objectID)
}

// RefuseOverlap refuses a submit that changes a file which also changed on the branch.
func RefuseOverlap(path, branch, updateCommand string) *api.Refusal {
	return newFileRefusal(api.CodeRefMoved, path, branch, nil,
		fmt.Sprintf("%s also changed on branch %s since your work began.", FormatName(path), branch),
		"Bring in that change, then submit again:  "+updateCommand)
}

// DescribeRetractor returns "retracted by USER", or "retracted" for an empty user.
func DescribeRetractor(user string) string {
	if user == "" {
		return "retracted"
	}
	return "retracted by " + user
}

// restoreAttributesCommand commits the default branch's version of every attributes file.
const restoreAttributesCommand = "git fetch origin && git restore --source origin/" + api.DefaultBranch +
	" --staged --worktree -- " + attributesPathspec + " && git commit -m 'Restore the attributes' -- " + attributesPathspec

const attributesPathspec = "':(top,glob)**/.gitattributes'"
