package locks

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/clonesetup"
	"causal.example/causal/internal/cli/user/invocation"
	"causal.example/causal/internal/cli/user/lockledger"
	"causal.example/causal/internal/cli/user/output"
	"causal.example/causal/internal/cli/user/workspace"
)

// NewCommand returns the command with its flags.
func NewCommand(a *invocation.Invocation) *cobra.Command {
	var options Options
	var isWatching bool
	var renderer locksRenderer
	command := &cobra.Command{
		Use:   "locks [PATH...]",
		Short: "Show who holds what, also offline",
		RunE: a.InClone(func(ctx context.Context, clone *workspace.Workspace, paths []string) error {
			if options.Paths = paths; isWatching {
				return newLister(clone.Repo, clone.Server, clone.Store, clone.Reporter).WatchLocks(ctx, options, func(event lockledger.WatchEvent) error {
					return output.PrintResult(a.Printer, event, renderer.renderWatchEvent)
				})
			}
			result, err := newLister(clone.Repo, clone.Server, clone.Store, clone.Reporter).ListLocks(ctx, options)
			clonesetup.RecordIndex(ctx, clone.Repo, clone.Reporter)
			if err != nil {
				return err
			}
			return output.PrintResult(a.Printer, result, renderer.renderLocks)
		}),
	}
	command.Flags().BoolVarP(&isWatching, "watch", "w", false, "keep printing changes until interrupted")
	command.Flags().BoolVar(&options.OnlyMine, "mine", false, "show only your locks")
	invocation.AddScopeFlag(command, &options.Scope)
	invocation.AddAllFlag(command, &renderer.listsAll)
	return command
}

type locksRenderer struct{ listsAll bool }

func (r *locksRenderer) renderLocks(w *output.TextWriter, result lockledger.LocksResult) {
	w.Printf("Locks in scope %s: %d. %s", result.Scope, len(result.Locks), result.Describe())
	if len(result.Locks) <= output.MaxListedLocks || r.listsAll {
		for _, lock := range result.Locks {
			w.Printf("%s\t%s\ton %s\t%s", lock.Path, lock.Owner.Name, lock.Branch, humanize.Time(lock.LockedAt))
		}
	} else {
		renderHolders(w, result.Locks)
	}
	w.PrintLines(result.Waiters.Describe())
}

// renderHolders counts the locks of the users who hold the most.
func renderHolders(w *output.TextWriter, locks []api.Lock) {
	pathsByHolder := map[string][]string{}
	for _, lock := range locks {
		pathsByHolder[lock.Owner.Name] = append(pathsByHolder[lock.Owner.Name], lock.Path)
	}
	holders := slices.SortedFunc(maps.Keys(pathsByHolder), func(left, right string) int {
		return cmp.Or(len(pathsByHolder[right])-len(pathsByHolder[left]), cmp.Compare(left, right))
	})
	for _, holder := range holders[:min(len(holders), output.MaxListedItems)] {
		paths := pathsByHolder[holder]
		w.Printf("%s\t%s\tsuch as %s", holder, explain.FormatFileCount(len(paths)), paths[0])
	}
	if len(holders) > output.MaxListedItems {
		w.Printf("Other holders: %d", len(holders)-output.MaxListedItems)
	}
	w.Printf("To list each file, name a directory or add --all.")
}

func (r *locksRenderer) renderWatchEvent(w *output.TextWriter, event lockledger.WatchEvent) {
	if event.View != nil {
		r.renderLocks(w, *event.View)
	}
	now := time.Now().Format(time.TimeOnly)
	for _, line := range event.Waiters.Describe() {
		w.Printf("%s  %s", now, line)
	}
	if event.Waiters != nil && len(event.Waiters) == 0 {
		w.Printf("%s  Nobody is waiting for your files now.", now)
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
		if len(paths) > output.MaxListedLocks && !r.listsAll {
			paths = []string{explain.FormatList(paths)}
		}
		for _, path := range paths {
			w.Printf("%s  %s %s", now, path, change)
		}
	}
}
