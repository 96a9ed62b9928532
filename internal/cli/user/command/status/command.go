package status

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"causal.example/causal/api"
	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/changeset"
	"causal.example/causal/internal/cli/user/filestate"
	"causal.example/causal/internal/cli/user/invocation"
	"causal.example/causal/internal/cli/user/output"
	"causal.example/causal/internal/cli/user/workspace"
)

// NewCommand returns the command with its flags.
func NewCommand(a *invocation.Invocation) *cobra.Command {
	var listsAll bool
	render := func(w *output.TextWriter, result Result) { renderStatus(w, result, listsAll) }
	command := &cobra.Command{
		Use:   "status [PATH...]",
		Short: "Say which changed or locked files are safe to edit and to push",
		RunE: invocation.WithResult(a, render, func(ctx context.Context, clone *workspace.Workspace, paths []string) (Result, error) {
			result, err := newInspector(clone.Repo, clone.Server, clone.Store, clone.Reporter).Status(ctx, paths)
			for index, file := range result.Files {
				result.Files[index].NextArguments = file.NextCommand
			}
			return result, err
		}),
	}
	invocation.AddAllFlag(command, &listsAll)
	return command
}

func renderStatus(w *output.TextWriter, result Result, listsAll bool) {
	w.Printf("On branch %s, in scope %s.", cmp.Or(result.Branch, "(none)"), result.Scope)
	if result.IsOffline {
		w.Printf("%s", result.Describe())
	}
	if len(result.Files) == 0 && len(result.OtherScopeLocks) == 0 {
		w.Printf("You have no changed or locked files.")
	}
	if len(result.Files) > maxStatusEntries && !listsAll {
		renderFileGroups(w, result)
	} else {
		for _, file := range combineLockCommands(result.Files) {
			renderFile(w, file, result.IsOffline)
		}
	}
	w.PrintLines(filestate.DescribeTaken(result.Taken))
	w.PrintLines(result.Waiters.Describe())
	w.PrintLines(result.OtherScopeLocks.Describe())
}

func renderFile(w *output.TextWriter, file filestate.FileReport, isOffline bool) {
	w.Printf("%s: %s", file.Path, describeFile(file))
	if link := file.MissingLink; link != nil {
		w.Printf("  newer edit: %s", DescribeLink(*link))
	}
	renderRemedy(w, file.Problem, file.NextCommand, isOffline)
}

func renderRemedy(w *output.TextWriter, problem string, command advice.Script, isOffline bool) {
	if problem != "" {
		w.Printf("  %s", problem)
	}
	switch {
	case command == nil:
	case isOffline && command.HasCommand("git causal"):
		w.PrintRemedy("  next, once you are connected", command)
	default:
		w.PrintRemedy("  next", command)
	}
}

// getNextCommand returns none for a carried delete, which leaves nothing to edit.
func getNextCommand(file filestate.FileReport) advice.Script {
	if file.State == filestate.StateCarried && file.IsDeleted {
		return nil
	}
	return file.NextCommand
}

// combineLockCommands joins the lock commands that differ only in their paths, and leaves each result at its last file.
func combineLockCommands(files []filestate.FileReport) []filestate.FileReport {
	files = slices.Clone(files)
	pathsByPrefix, lastIndexes := map[string][]string{}, map[string]int{}
	for index := range files {
		file := &files[index]
		file.NextCommand = getNextCommand(*file)
		prefix := file.NextCommand.CutPath(file.Path).String()
		if prefix == "git causal lock" || prefix == "git causal lock --sync" {
			pathsByPrefix[prefix], lastIndexes[prefix] = append(pathsByPrefix[prefix], file.Path), index
			file.NextCommand = nil
		}
	}
	for prefix, index := range lastIndexes {
		files[index].NextCommand = advice.Run(prefix, pathsByPrefix[prefix]...)
	}
	return files
}

func describeFile(file filestate.FileReport) string {
	return describeChange(file) + describeState(file) + "; " + describeSafety(file)
}

func describeChange(file filestate.FileReport) string {
	switch {
	case file.Change == changeset.ChangeNone:
		return ""
	case file.IsDeleted:
		return string(file.Change) + " delete, "
	}
	return string(file.Change) + " change, "
}

func describeState(file filestate.FileReport) string {
	switch file.State {
	case filestate.StateLocked:
		return "locked by you"
	case filestate.StateMergeable:
		return "needs no lock"
	case filestate.StateNew:
		return "new file"
	case filestate.StateCarried:
		return "takes over a pushed edit"
	case filestate.StateHeld:
		return "locked by " + file.Lock.Owner.Name
	case filestate.StateElsewhere:
		return "locked by you in another working copy, " + explain.DescribeWorkingCopy(file.Lock.WorkingCopy)
	case filestate.StateBehind:
		return "behind"
	case filestate.StateConflict:
		if file.Problem != "" {
			return "conflict"
		}
		if file.Lock != nil {
			return "conflicts with a newer edit, locked by " + file.Lock.Owner.Name
		}
		return "conflicts with a newer edit"
	default:
		return "not locked"
	}
}

func describeSafety(file filestate.FileReport) string {
	switch {
	case file.IsSafeToEdit && file.IsSafeToPush:
		return "safe to edit and to push"
	case file.Change == changeset.ChangeNone:
		return "NOT safe to edit"
	case file.IsSafeToPush:
		return "safe to push, NOT safe to edit"
	default:
		return "NOT safe to edit or to push"
	}
}

// DescribeLink returns the revision, author, branch and age of link on one line.
func DescribeLink(link api.Link) string { return strings.TrimSpace(explain.DescribeLink(&link)) }
