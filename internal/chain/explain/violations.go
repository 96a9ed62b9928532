package explain

import (
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"causal.example/causal/api"
	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/git/filekey"
)

// RefuseViolation renders one violation of the chain rule. link is the API form
// of violation.Link, and lock is the file's current lock; either may be nil.
func RefuseViolation(violation chain.Violation, link *api.Link, lock *api.Lock) *api.Refusal {
	name := FormatName(violation.Path)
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
			advice.NewRemedy("Save your version and make the branch pushable", advice.Run("git causal rescue", violation.Path)), AdviseRetract(link))
	case chain.CauseCopiesVersion:
		return refuse(api.CodeBehind, link, describeCopiedVersion(violation, link))
	case chain.CauseNoLock:
		if link != nil {
			return refuse(api.CodeNoLock, link,
				fmt.Sprintf("%s was changed without holding its lock, by a merge that does not keep its latest version.", name),
				DescribeLink(link),
				advice.NewRemedy("Correct the merge", advice.Run("git causal merge")))
		}
		remedy := advice.NewRemedy("Lock it, then push again", advice.Run("git causal lock", violation.Path))
		if !utf8.ValidString(violation.Path) {
			remedy = advice.NewRemedy("Its name is not UTF-8, so lock it by its quoted name, in the top directory",
				advice.Run("git lfs lock", violation.Path))
		}
		change := "changed"
		if violation.IsDelete {
			change = "deleted or moved"
		}
		return refuse(api.CodeNoLock, nil,
			fmt.Sprintf("%s was %s without holding its lock.", name, change),
			"  commit "+violation.Commit.String(),
			remedy)
	case chain.CauseDiscards:
		return refuse(api.CodeDiscardsEdit, link,
			fmt.Sprintf("%s: this push discards an edit by keeping older content.", name),
			DescribeLink(link),
			advice.NewRemedy("Correct the merge, keeping the later edit", advice.Run("git causal merge")),
			advice.NewRemedy("Or discard the edit on purpose, holding the lock", advice.Run("git causal submit --overwrite")))
	case chain.CauseUnchosen:
		return refuseUnchosenEdit(violation, link)
	case chain.CauseKeyClash:
		undoCommand := advice.Run("git reset", violation.Commit.String()+"~")
		if violation.IsRootCommit {
			undoCommand = advice.Run("git update-ref -d HEAD")
		}
		return refuse(api.CodeKeyClash, nil,
			fmt.Sprintf("%s and %s clash: they are one file on Windows and macOS.", name, FormatName(violation.OtherPath)),
			advice.NewRemedy("Undo the commits from the clash on, which changes none of your files", undoCommand),
			"Then rename or remove one of the two, commit, and push again.")
	case chain.CauseWindowsName:
		return refuseWindowsName(violation)
	case chain.CausePointerConflict:
		if violation.IsMergeable {
			return refuse(api.CodeConflictMarkers, nil,
				name+" contains conflict markers from an unresolved merge, not an asset. Commit one version of it, and push again.",
				advice.NewRemedy("To restore the one from before that commit",
					advice.Run("git restore --source", violation.Commit.String()+"~").With("--").WithPathspecs(violation.Path)))
		}
		return refuse(api.CodeConflictMarkers, nil,
			name+" contains conflict markers from an unresolved merge, not an asset.",
			"  commit "+violation.Commit.String(),
			advice.NewRemedy("Correct the merge, keeping the later edit", advice.Run("git causal merge")),
			advice.NewRemedy("Or, if that commit is no merge, take the file out of it", advice.Run("git causal rescue", violation.Path)))
	case chain.CauseMakesMergeable:
		return refuse(api.CodeForbidden, nil,
			"This change to .gitattributes would make "+name+" mergeable, which only an admin may do.",
			"Ask an admin to push the change.",
			advice.NewRemedy("Or undo your changes to the attributes", restoreAttributesCommand))
	case chain.CauseInvalidAttributes:
		return refuse(api.CodeInvalid, nil, name+" cannot be read: "+violation.Detail)
	case chain.CauseNoSuchLink:
		return refuse(api.CodeNotFound, nil, name+" has no such edit to retract.", advice.NewRemedy("List its edits", advice.Run("git causal log", violation.Path)))
	case chain.CauseOnTrunk:
		return refuse(api.CodeConflict, nil,
			name+" has this edit on the trunk, so it cannot be retracted.", DescribeLink(link),
			advice.NewRemedy("Lock the file and push the earlier content as a new edit", advice.Run("git causal lock", violation.Path)))
	case chain.CauseNotAuthor:
		return refuse(api.CodeForbidden, nil, name+" has an edit by another user, which only an admin may retract.", DescribeLink(link))
	case chain.CauseSplitsMove:
		return refuse(api.CodeConflict, nil,
			fmt.Sprintf("%s and %s are the two halves of a move, and %[2]s has a later edit.",
				FormatName(violation.OtherPath), name),
			DescribeLink(link),
			advice.NewRemedy("Retract that edit first", advice.Run("git causal retract", violation.Path)))
	case chain.CauseBuiltUpon:
		return refuse(api.CodeConflict, nil,
			fmt.Sprintf("%s and its sidecars have a later edit, which builds on the one to retract.", FormatName(filekey.GetGroupPath(violation.Path))),
			DescribeLink(link),
			advice.NewRemedy("Retract that edit first", BuildRetractCommand(RetractCommand{Revision: link.Revision, Paths: []string{violation.MissingPath}})))
	default:
		return refuseBranchViolation(violation)
	}
}

// describeChangeOfMovedFile returns the lines that refuse a change which is behind a delete or a move.
func describeChangeOfMovedFile(violation chain.Violation, link *api.Link) advice.Message {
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
	lines := advice.Message{summary}
	if link.Author != "" {
		lines = append(lines, DescribeLink(link))
	}
	lines = append(lines, DescribeAddedFiles(link))
	if violation.MissingPath != "" {
		lines = append(lines, fmt.Sprintf("Commit %s would also need to change %s.", violation.Commit, missingName))
	}
	paths := []string{violation.Path}
	if violation.OtherPath != "" {
		paths = append(paths, violation.OtherPath)
		lines = append(lines, FormatName(violation.OtherPath)+" would be a second copy of it.")
	}
	return append(lines,
		advice.NewRemedy("Save your version and make the branch pushable", advice.Run("git causal rescue", paths...)),
		advice.NewRemedy("Then take the newer change as a whole", advice.Run("git causal lock --take", violation.Path)))
}

// describeCopiedVersion explains a commit that creates a file with a version that link retracted or moved away.
func describeCopiedVersion(violation chain.Violation, link *api.Link) advice.Message {
	name := FormatName(violation.Path)
	summary := fmt.Sprintf("%s %s, and commit %s puts an old copy back.", name, DescribeDelete(link), violation.Commit)
	if violation.IsRetracted {
		summary = fmt.Sprintf("%s has a retracted change, and commit %s puts an old copy back.", name, violation.Commit)
	}
	return advice.Message{
		summary, DescribeLink(link),
		advice.NewRemedy("Take the old copy off the branch", advice.Run("git causal rescue", violation.Path)),
		advice.NewRemedy("Or, if you mean to have this copy, lock it and push again", advice.Run("git causal lock", violation.Path)),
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
	lines := advice.Message{fmt.Sprintf("%s is locked by %s.", FormatName(violation.Path), violation.Holder)}
	if lock != nil {
		lines[0] = describeLock(lock)
	}
	if missing == nil {
		lines = append(lines, advice.NewRemedy("Wait for the lock, then try again", advice.Run("git causal lock --wait", violation.Path)))
	} else {
		lines = append(lines, "It also has a newer edit that your change is not based on.", DescribeLink(missing))
	}
	if !violation.Commit.IsZero() {
		lines = append(lines, advice.NewRemedy("Save your version and make the branch pushable", advice.Run("git causal rescue", violation.Path)))
	}
	refusal := newFileRefusal(api.CodeHeld, violation.Path, violation.Branch, missing, lines)
	refusal.Lock = lock
	return refusal
}

func refuseBranchViolation(violation chain.Violation) *api.Refusal {
	refuse := func(code api.Code, lines ...any) *api.Refusal {
		return newFileRefusal(code, "", violation.Branch, nil, lines)
	}
	switch violation.Cause {
	case chain.CauseForcedTrunk:
		return refuse(api.CodeConflict,
			fmt.Sprintf("Branch %s is the trunk of scope %s, and refuses forced updates.", violation.Branch, violation.Scope),
			advice.NewRemedy("Build on its last tip", advice.Run("git fetch origin", violation.Commit.String()), advice.Run("git merge", violation.Commit.String())))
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
			advice.NewRemedy("Push your work there", advice.Run("git push origin", violation.Branch+":"+api.DefaultBranch)))
	case chain.CauseInvalidScope:
		return refuse(api.CodeInvalid, fmt.Sprintf("Branch %s cannot join scope %q: %s", violation.Branch, violation.Scope, violation.Detail))
	default:
		return refuse(api.CodeConflict, fmt.Sprintf("The chain rule refuses %s with cause %s.", FormatName(violation.Path), violation.Cause))
	}
}

// RefuseMissingLFSObject refuses a push whose file points to an object that was never uploaded.
func RefuseMissingLFSObject(path, objectID string) *api.Refusal {
	return newFileRefusal(api.CodeMissingObject, path, "", nil,
		fmt.Sprintf("%s points to LFS object %s, which is missing on the server.", FormatName(path), objectID),
		advice.NewRemedy("Upload it, then push again", advice.Run("git lfs push --object-id origin", objectID)))
}

// RefuseOverlap refuses a submit that changes a file which also changed on the branch.
func RefuseOverlap(path, branch string, updateCommand advice.Script) *api.Refusal {
	return newFileRefusal(api.CodeRefMoved, path, branch, nil,
		fmt.Sprintf("%s also changed on branch %s since your work began.", FormatName(path), branch),
		advice.NewRemedy("Bring in that change, then submit again", updateCommand))
}

// DescribeRetractor returns "retracted by USER", or "retracted" for an empty user.
func DescribeRetractor(user string) string {
	if user == "" {
		return "retracted"
	}
	return "retracted by " + user
}

// restoreAttributesCommand commits the default branch's version of every attributes file.
var restoreAttributesCommand = slices.Concat(advice.Run("git fetch origin"),
	advice.Run("git restore --source origin/"+api.DefaultBranch+" --staged --worktree --", attributesPathspec),
	advice.Run("git commit -m", "Restore the attributes").With("--", attributesPathspec))

const attributesPathspec = ":(top,glob)**/.gitattributes"
