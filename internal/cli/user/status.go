package user

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/artist"
)

func (a *application) newStatusCommand() *cobra.Command {
	var listsAll bool
	render := func(w *textWriter, result artist.StatusResult) { renderStatus(w, result, listsAll) }
	command := &cobra.Command{
		Use:   "status [PATH...]",
		Short: "Say which changed or locked files are safe to edit and to push",
		RunE: withResult(a, render, func(ctx context.Context, session *artist.Session, paths []string) (artist.StatusResult, error) {
			return session.Status(ctx, paths)
		}),
	}
	addAllFlag(command, &listsAll)
	return command
}

func addAllFlag(command *cobra.Command, listsAll *bool) {
	command.Flags().BoolVarP(listsAll, "all", "a", false, "list every file, however many there are")
}

func renderStatus(w *textWriter, result artist.StatusResult, listsAll bool) {
	w.printf("On branch %s, in scope %s.", cmp.Or(result.Branch, "(none)"), result.Scope)
	if result.IsOffline {
		w.printf("%s", result.Describe())
	}
	if len(result.Files) == 0 && len(result.OtherScopeLocks) == 0 {
		w.printf("You have no changed or locked files.")
	}
	if len(result.Files) > maxStatusEntries && !listsAll {
		renderFileGroups(w, result)
	} else {
		for _, file := range combineLockCommands(result.Files) {
			renderFile(w, file, result.IsOffline)
		}
	}
	w.printLines(result.DescribeTaken())
	w.printLines(result.Waiters.Describe())
	w.printLines(result.OtherScopeLocks.Describe())
}

func renderFile(w *textWriter, file artist.FileReport, isOffline bool) {
	w.printf("%s: %s", file.Path, describeFile(file))
	if link := file.MissingLink; link != nil {
		w.printf("  newer edit: %s", describeLink(*link))
	}
	renderRemedy(w, file.Problem, file.NextCommand, isOffline)
}

func renderRemedy(w *textWriter, problem, command string, isOffline bool) {
	if problem != "" {
		w.printf("  %s", problem)
	}
	switch {
	case command == "":
	case isOffline && strings.Contains(command, "git causal "):
		w.printf("  next, once you are connected:  %s", command)
	default:
		w.printf("  next:  %s", command)
	}
}

// getNextCommand returns none for a carried delete, which leaves nothing to edit.
func getNextCommand(file artist.FileReport) string {
	if file.State == artist.StateCarried && file.IsDeleted {
		return ""
	}
	return file.NextCommand
}

// combineLockCommands joins the lock commands that differ only in their paths, and leaves each result at its last file.
func combineLockCommands(files []artist.FileReport) []artist.FileReport {
	files = slices.Clone(files)
	pathsByPrefix, lastIndexes := map[string][]string{}, map[string]int{}
	for index := range files {
		file := &files[index]
		file.NextCommand = getNextCommand(*file)
		prefix := strings.TrimSuffix(file.NextCommand, explain.QuotePaths(file.Path))
		if prefix == "git causal lock " || prefix == "git causal lock --sync " {
			pathsByPrefix[prefix], lastIndexes[prefix] = append(pathsByPrefix[prefix], file.Path), index
			file.NextCommand = ""
		}
	}
	for prefix, index := range lastIndexes {
		files[index].NextCommand = prefix + explain.QuotePaths(pathsByPrefix[prefix]...)
	}
	return files
}

func describeFile(file artist.FileReport) string {
	return describeChange(file) + describeState(file) + "; " + describeSafety(file)
}

func describeChange(file artist.FileReport) string {
	switch {
	case file.Change == artist.ChangeNone:
		return ""
	case file.IsDeleted:
		return string(file.Change) + " delete, "
	}
	return string(file.Change) + " change, "
}

func describeState(file artist.FileReport) string {
	switch file.State {
	case artist.StateLocked:
		return "locked by you"
	case artist.StateMergeable:
		return "needs no lock"
	case artist.StateNew:
		return "new file"
	case artist.StateCarried:
		return "takes over a pushed edit"
	case artist.StateHeld:
		return "locked by " + file.Lock.Owner.Name
	case artist.StateElsewhere:
		return "locked by you in another working copy, " + explain.DescribeWorkingCopy(file.Lock.WorkingCopy)
	case artist.StateBehind:
		return "behind"
	case artist.StateConflict:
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

func describeSafety(file artist.FileReport) string {
	switch {
	case file.IsSafeToEdit && file.IsSafeToPush:
		return "safe to edit and to push"
	case file.Change == artist.ChangeNone:
		return "NOT safe to edit"
	case file.IsSafeToPush:
		return "safe to push, NOT safe to edit"
	default:
		return "NOT safe to edit or to push"
	}
}

func describeLink(link api.Link) string { return strings.TrimSpace(explain.DescribeLink(&link)) }

func (a *application) newLocksCommand() *cobra.Command {
	var options artist.LocksOptions
	var isWatching bool
	var renderer locksRenderer
	command := &cobra.Command{
		Use:   "locks [PATH...]",
		Short: "Show who holds what, also offline",
		RunE: a.inSession(func(ctx context.Context, session *artist.Session, paths []string) error {
			if options.Paths = paths; isWatching {
				return session.WatchLocks(ctx, options, func(event artist.WatchEvent) error { return printResult(a.printer, event, renderer.renderWatchEvent) })
			}
			result, err := session.ListLocks(ctx, options)
			session.RecordIndex(ctx)
			if err != nil {
				return err
			}
			return printResult(a.printer, result, renderer.renderLocks)
		}),
	}
	command.Flags().BoolVarP(&isWatching, "watch", "w", false, "keep printing changes until interrupted")
	command.Flags().BoolVar(&options.OnlyMine, "mine", false, "show only your locks")
	addScopeFlag(command, &options.Scope)
	addAllFlag(command, &renderer.listsAll)
	return command
}

func addScopeFlag(command *cobra.Command, scope *string) {
	command.Flags().StringVar(scope, "scope", "", "use this `scope` instead of the current branch's")
}

// maxListedLocks is the number of locks above which they are counted by holder.
const maxListedLocks = 20

type locksRenderer struct{ listsAll bool }

func (r *locksRenderer) renderLocks(w *textWriter, result artist.LocksResult) {
	w.printf("Locks in scope %s: %d. %s", result.Scope, len(result.Locks), result.Describe())
	if len(result.Locks) <= maxListedLocks || r.listsAll {
		for _, lock := range result.Locks {
			w.printf("%s\t%s\ton %s\t%s", lock.Path, lock.Owner.Name, lock.Branch, humanize.Time(lock.LockedAt))
		}
	} else {
		renderHolders(w, result.Locks)
	}
	w.printLines(result.Waiters.Describe())
}

// renderHolders counts the locks of the users who hold the most.
func renderHolders(w *textWriter, locks []api.Lock) {
	pathsByHolder := map[string][]string{}
	for _, lock := range locks {
		pathsByHolder[lock.Owner.Name] = append(pathsByHolder[lock.Owner.Name], lock.Path)
	}
	holders := slices.SortedFunc(maps.Keys(pathsByHolder), func(left, right string) int {
		return cmp.Or(len(pathsByHolder[right])-len(pathsByHolder[left]), cmp.Compare(left, right))
	})
	for _, holder := range holders[:min(len(holders), maxListedItems)] {
		paths := pathsByHolder[holder]
		w.printf("%s\t%s\tsuch as %s", holder, explain.FormatFileCount(len(paths)), paths[0])
	}
	if len(holders) > maxListedItems {
		w.printf("Other holders: %d", len(holders)-maxListedItems)
	}
	w.printf("To list each file, name a directory or add --all.")
}

func (r *locksRenderer) renderWatchEvent(w *textWriter, event artist.WatchEvent) {
	if event.View != nil {
		r.renderLocks(w, *event.View)
	}
	now := time.Now().Format(time.TimeOnly)
	for _, line := range event.Waiters.Describe() {
		w.printf("%s  %s", now, line)
	}
	if event.Waiters != nil && len(event.Waiters) == 0 {
		w.printf("%s  Nobody is waiting for your files now.", now)
	}
	var changes []string
	pathsByChange := map[string][]string{}
	for _, record := range event.Records {
		change := "released"
		if record.State == api.StateHeld {
			change = "locked by " + record.Owner + " on " + record.Branch
		}
		if pathsByChange[change] == nil {
			changes = append(changes, change)
		}
		pathsByChange[change] = append(pathsByChange[change], record.Path)
	}
	for _, change := range changes {
		paths := pathsByChange[change]
		if len(paths) > maxListedLocks && !r.listsAll {
			paths = []string{explain.FormatList(paths)}
		}
		for _, path := range paths {
			w.printf("%s  %s %s", now, path, change)
		}
	}
}
