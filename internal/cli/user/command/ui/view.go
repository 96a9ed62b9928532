package ui

import (
	"context"
	"maps"
	"sync"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/cli/user/changeset"
	"causal.example/causal/internal/cli/user/filestate"
	"causal.example/causal/internal/cli/user/localstate"
	"causal.example/causal/internal/cli/user/workspace"
	"causal.example/causal/internal/git/filekey"
)

// viewCache has the clone's lock view in memory while the feed is followed. Reading 50,000 locks from its file takes 0.4 s.
type viewCache struct {
	mutex sync.Mutex
	// scope is empty while there is no view.
	scope string
	view  localstate.View
}

// load replaces the view by the stored one of scope, or by none if scope is empty.
func (c *viewCache) load(store *localstate.Store, scope string) {
	view, err := store.ReadView(scope)
	if err != nil {
		scope = "" // read reports the error.
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.scope, c.view = scope, view
}

func (c *viewCache) mergeRecords(records []api.Record) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.view.Merge(records)
	c.view.UpdatedAt = time.Now()
}

// read returns a view of the current branch's scope that has at least the records for paths, or all if paths is nil.
func (c *viewCache) read(ctx context.Context, clone *workspace.Workspace, paths []string) (filestate.LocalView, error) {
	checker := filestate.NewChecker(clone.Repo, clone.Server, clone.Store, clone.Reporter)
	return checker.ReadLocalViewWith(ctx, "", func(scope string) (localstate.View, error) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if scope != c.scope {
			return clone.Store.ReadView(scope)
		}
		selected := localstate.View{Checkpoint: c.view.Checkpoint, Records: map[filekey.Key]api.Record{}}
		if paths == nil {
			maps.Copy(selected.Records, c.view.Records)
		}
		for _, path := range paths {
			for _, key := range []filekey.Key{filekey.FromPath(path), filekey.GetGroupKey(filekey.FromPath(path))} {
				if record, isKnown := c.view.Records[key]; isKnown {
					selected.Records[key] = record
				}
			}
		}
		return selected, nil
	})
}

// checkFiles answers without a round trip.
func (c *viewCache) checkFiles(ctx context.Context, clone *workspace.Workspace, files changeset.LocalFiles) ([]filestate.FileReport, error) {
	view, err := c.read(ctx, clone, files.ListPaths())
	if err != nil {
		return nil, err
	}
	return filestate.CheckOffline(ctx, clone.Repo, clone.Server, view, files)
}
