package user

import (
	"cmp"
	"context"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/artist"
)

func (a *application) newStatusCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "status [PATH...]",
		Short: "Say which changed or locked files are safe to edit and to push",
		RunE: withResult(a, renderStatus, func(ctx context.Context, session *artist.Session, paths []string) (artist.StatusResult, error) {
			return session.Status(ctx, paths)
		}),
	}
}

func renderStatus(w *textWriter, result artist.StatusResult) {
	w.printf("On branch %s, in scope %s.", cmp.Or(result.Branch, "(none)"), result.Scope)
	if result.IsOffline {
		w.printf("%s", result.Describe())
	}
	if len(result.Files) == 0 {
		w.printf("You have no changed or locked files.")
	}
	for _, file := range result.Files {
		w.printf("%s: %s%s; %s", file.Path, describeChange(file), describeState(file), describeSafety(file))
		if link := file.MissingLink; link != nil {
			w.printf("  newer edit: %s", describeLink(*link))
		}
		if file.Problem != "" {
			w.printf("  %s", file.Problem)
		}
		switch {
		case file.NextCommand == "":
		case result.IsOffline && strings.Contains(file.NextCommand, "git causal "):
			w.printf("  next, once you are connected:  %s", file.NextCommand)
		default:
			w.printf("  next:  %s", file.NextCommand)
		}
	}
	for _, line := range result.DescribeTaken() {
		w.printf("%s", line)
	}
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
	command := &cobra.Command{
		Use:   "locks [PATH...]",
		Short: "Show who holds what, also offline",
		RunE: a.inSession(func(ctx context.Context, session *artist.Session, paths []string) error {
			if options.Paths = paths; isWatching {
				return session.WatchLocks(ctx, options, func(event artist.WatchEvent) error { return printResult(a.printer, event, renderWatchEvent) })
			}
			result, err := session.ListLocks(ctx, options)
			if err != nil {
				return err
			}
			return printResult(a.printer, result, renderLocks)
		}),
	}
	command.Flags().BoolVarP(&isWatching, "watch", "w", false, "keep printing changes until interrupted")
	command.Flags().BoolVar(&options.OnlyMine, "mine", false, "show only your locks")
	addScopeFlag(command, &options.Scope)
	return command
}

func addScopeFlag(command *cobra.Command, scope *string) {
	command.Flags().StringVar(scope, "scope", "", "use this `scope` instead of the current branch's")
}

func renderLocks(w *textWriter, result artist.LocksResult) {
	w.printf("Locks in scope %s: %d. %s", result.Scope, len(result.Locks), result.Describe())
	for _, lock := range result.Locks {
		w.printf("%s\t%s\ton %s\t%s", lock.Path, lock.Owner.Name, lock.Branch, humanize.Time(lock.LockedAt))
	}
}

func renderWatchEvent(w *textWriter, event artist.WatchEvent) {
	if event.View != nil {
		renderLocks(w, *event.View)
	}
	now := time.Now().Format(time.TimeOnly)
	for _, record := range event.Records {
		if record.State == api.StateHeld {
			w.printf("%s  %s locked by %s on %s", now, record.Path, record.Owner, record.Branch)
		} else {
			w.printf("%s  %s released", now, record.Path)
		}
	}
}
