package ui

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/fsnotify/fsnotify"

	"causal.example/causal/api"
	"causal.example/causal/internal/cli/user/changeset"
	"causal.example/causal/internal/cli/user/gitindex"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/cli/user/workspace"
	"causal.example/causal/internal/cli/user/worktree"
	"causal.example/causal/internal/git/filekey"
)

const (
	// eventDelay collects the events of one save. A longer save is examined once per maxEventDelay.
	eventDelay, maxEventDelay = 10 * time.Millisecond, time.Second
	// statusDelay collects the steps of one Git command, or the saves of one "Save all", into one status.
	statusDelay = 200 * time.Millisecond
	// maxExaminedPaths is the number of paths with events above which only status examines them.
	maxExaminedPaths = 100
	// maxKqueueFiles bounds a working copy that is watched on macOS, where each file takes a descriptor.
	maxKqueueFiles = 5000
	// mergeFilePrefix starts the names of the temporary files that Git creates in the root for a merge driver, also without index.lock.
	mergeFilePrefix = ".merge_file_"
)

// followFileEvents reports saves, until the system refuses a watch. It then returns all its watches, which the user's
// editors need too, and status polls instead.
func (m *monitor) followFileEvents() {
	watcher, err := fsnotify.NewWatcher()
	if err == nil {
		err = errors.Join(m.readFileEvents(&treeWatcher{Watcher: watcher}), watcher.Close())
	}
	if err != nil {
		m.updateState(func(state *pageState) { state.IsPolling = true })
		requestRun(m.statusRequests)
	}
}

// readFileEvents returns an error if it cannot add a watch or read the events.
func (m *monitor) readFileEvents(watcher *treeWatcher) error {
	gitDirectory := filepath.Clean(m.clone.Load().Repo.GitDirectory)
	batch := eventBatch{isPending: map[string]bool{}, timer: time.NewTimer(maxEventDelay)}
	statusTimer := time.AfterFunc(rescanInterval, func() { requestRun(m.statusRequests) })
	statusTimer.Stop()
	err := watcher.Add(gitDirectory)
	for err == nil {
		select {
		case <-m.ctx.Done():
			return nil
		case eventError := <-watcher.Errors:
			if requestRun(m.statusRequests); !errors.Is(eventError, fsnotify.ErrEventOverflow) {
				return eventError
			}
		case <-m.watchRequests:
			m.mutex.Lock()
			files := m.state.listFiles()
			m.mutex.Unlock()
			var hasAdded bool
			// A save between the status and the watch has caused no event.
			if hasAdded, err = watcher.addDirectories(m.clone.Load().Repo, files); hasAdded {
				requestRun(m.statusRequests)
			}
		case event := <-watcher.Events:
			if filepath.Dir(event.Name) != gitDirectory {
				batch.addEvent(m.root, event)
			} else if name := filepath.Base(event.Name); name == "index" || name == "HEAD" {
				statusTimer.Reset(statusDelay)
			}
		case <-batch.timer.C:
			paths := batch.takePaths(gitDirectory)
			watcher.removeMovedDirectories(m.clone.Load().Repo, paths)
			err = watcher.addNewDirectories(m.ctx, m.clone.Load().Repo, paths)
			if len(paths) > 0 && m.examineSaves(paths) {
				statusTimer.Reset(statusDelay)
			}
		}
	}
	return err
}

// eventBatch collects the paths of events until timer fires. It keeps at most one more than maxExaminedPaths.
type eventBatch struct {
	isPending map[string]bool
	startTime time.Time
	timer     *time.Timer
}

func (b *eventBatch) addEvent(root string, event fsnotify.Event) {
	path, err := filepath.Rel(root, event.Name)
	if err != nil || path == ".git" || strings.HasPrefix(path, mergeFilePrefix) || event.Op == fsnotify.Chmod {
		return
	}
	if len(b.isPending) == 0 {
		b.startTime = time.Now()
	}
	if len(b.isPending) <= maxExaminedPaths {
		b.isPending[filepath.ToSlash(path)] = true
	}
	b.timer.Reset(min(eventDelay, maxEventDelay-time.Since(b.startTime)))
}

// takePaths postpones the batch while index.lock exists. A checkout causes the same events as a save, and holds that lock until the index has its files.
func (b *eventBatch) takePaths(gitDirectory string) []string {
	if isIndexLocked(gitDirectory) {
		b.timer.Reset(statusDelay)
		return nil
	}
	defer clear(b.isPending)
	return slices.Sorted(maps.Keys(b.isPending))
}

func isIndexLocked(gitDirectory string) bool {
	_, err := os.Lstat(filepath.Join(gitDirectory, "index.lock"))
	return err == nil
}

// examineSaves updates the reports of the files at and below paths. Above maxExaminedPaths, paths is incomplete.
func (m *monitor) examineSaves(paths []string) (needsStatus bool) {
	reports, savedPaths, needsStatus := checkSavesAtOneIndex(m.getClone, func(clone *workspace.Workspace) ([]fileReport, []string, bool) {
		return m.checkSaves(clone, paths)
	})
	files := newWorkingFiles(m.clone.Load().Repo)
	isAffected := func(reportPath string) bool {
		prefix := api.DecodePath(reportPath) + "/"
		return len(paths) > maxExaminedPaths || slices.ContainsFunc(paths, func(path string) bool { return strings.HasPrefix(prefix, path+"/") })
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	state := &m.state
	needsStatus = needsStatus || slices.ContainsFunc(state.listFiles(), func(file fileReport) bool { return isAffected(file.Path) })
	hasWithdrawn := state.withdrawOutdatedReports(files, isAffected)
	if len(savedPaths) > 0 {
		state.LastSavedPaths, state.SaveCount = savedPaths, state.SaveCount+1
	}
	for _, path := range savedPaths {
		m.isInStatus[filekey.GetGroupKey(filekey.FromPath(path))] = true // A record can arrive after the server has answered the next status.
	}
	for _, report := range reports[:min(len(reports), max(0, maxStatusFiles-len(state.Saves)))] {
		report.saveNumber = state.SaveCount
		state.Saves = append(state.Saves, report)
	}
	if hasWithdrawn || len(savedPaths) > 0 {
		m.notifyPages()
	}
	return needsStatus
}

// checkSavesAtOneIndex repeats a check during which the index has changed. A submit can have committed and unlocked
// a file between the scan and the read of the locks, which would make it look edited without a lock.
func checkSavesAtOneIndex(
	getClone func() *workspace.Workspace, checkSaves func(*workspace.Workspace) ([]fileReport, []string, bool),
) (reports []fileReport, savedPaths []string, needsStatus bool) {
	for range maxStatusAttempts {
		clone := getClone()
		oldIndex, _ := clone.Repo.Index.Read() // Status reports the error.
		reports, savedPaths, needsStatus = checkSaves(clone)
		if index, _ := clone.Repo.Index.Read(); index == oldIndex {
			return reports, savedPaths, needsStatus
		}
	}
	return nil, nil, true
}

// checkSaves reports the changed files at and below paths, from the clone's view. Its cost does not depend on the other files.
// It leaves an absent file to status, because a save can start with a delete or a rename.
func (m *monitor) checkSaves(clone *workspace.Workspace, paths []string) (reports []fileReport, savedPaths []string, needsStatus bool) {
	if len(paths) > maxExaminedPaths {
		return nil, nil, true
	}
	changes, err := snapshot.ListChangesAt(m.ctx, clone.Repo, paths)
	if err != nil || len(changes) > maxExaminedPaths {
		return nil, nil, true
	}
	// A checkout moves HEAD after the index, and in between its files look staged.
	changes = slices.DeleteFunc(changes, func(change snapshot.Change) bool { return !change.IsUnstaged })
	needsStatus = len(changes) > 0
	saved := changeset.LocalFiles{}
	saved.AddChanges(slices.DeleteFunc(changes, func(change snapshot.Change) bool { return change.IsMissing }))
	if len(saved) == 0 {
		return nil, nil, needsStatus
	}
	checked, _ := m.view.checkFiles(m.ctx, clone, saved) // Status reports a failure.
	files := newWorkingFiles(clone.Repo)
	for _, file := range checked {
		report := newFileReport(file, file.NextCommand)
		if report.signature = files.readSignature(file.Path); report.signature.isOnDisk && !file.IsDeleted {
			reports = append(reports, report)
		}
	}
	return reports, saved.ListPaths(), true
}

// treeWatcher watches the directories that Git does not ignore. An editor's ignored caches can have more than the project.
type treeWatcher struct{ *fsnotify.Watcher }

// addDirectories watches the directories of the checked-out files, and of untracked.
func (w *treeWatcher) addDirectories(repo *gitrepo.Repository, untracked []fileReport) (hasAdded bool, _ error) {
	index, err := repo.Index.Read()
	if err != nil {
		index = &gitindex.Index{} // Status reports the error, and then this is repeated.
	}
	if runtime.GOOS == "darwin" && len(index.Entries) > maxKqueueFiles {
		return false, errors.ErrUnsupported
	}
	isNeeded := map[string]bool{"": true}
	addParents := func(path string) {
		for path = gitrepo.GetParent(path); !isNeeded[path]; path = gitrepo.GetParent(path) {
			isNeeded[path] = true
		}
	}
	for position := range index.Entries {
		if entry := &index.Entries[position]; !entry.SkipWorktree {
			addParents(entry.Path)
		}
	}
	for _, file := range untracked {
		addParents(api.DecodePath(file.Path))
	}
	isWatched := map[string]bool{}
	for _, directory := range w.WatchList() {
		isWatched[directory] = true
	}
	for path := range isNeeded {
		if directory := repo.GetAbsolutePath(path); !isWatched[directory] {
			if err := w.addDirectory(directory); err != nil {
				return false, err
			}
		}
	}
	return len(w.WatchList()) > len(isWatched), nil
}

// addNewDirectories watches the directories at and below paths, which have no file yet that status would name.
func (w *treeWatcher) addNewDirectories(ctx context.Context, repo *gitrepo.Repository, paths []string) error {
	for _, path := range paths {
		info, _ := repo.GetWorktree().Lstat(path) // Most temporary files are gone by now.
		if isIgnored := func() bool { return repo.Git.Run(ctx, "check-ignore", "--quiet", "./"+path) == nil }; info == nil || !info.IsDir() || isIgnored() {
			continue
		}
		err := filepath.WalkDir(repo.GetAbsolutePath(path), func(directory string, entry fs.DirEntry, err error) error {
			if err == nil && entry.IsDir() {
				return w.addDirectory(directory)
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// removeMovedDirectories ends the watches below each of paths that is gone. They would report events under the old path.
func (w *treeWatcher) removeMovedDirectories(repo *gitrepo.Repository, paths []string) {
	for _, path := range slices.DeleteFunc(slices.Clone(paths), repo.IsOnDisk) {
		prefix := repo.GetAbsolutePath(path) + string(filepath.Separator)
		for _, directory := range w.WatchList() {
			if strings.HasPrefix(directory, prefix) {
				_ = w.Remove(directory) // The system may have removed it.
			}
		}
	}
}

// addDirectory fails only at a limit of the system.
func (w *treeWatcher) addDirectory(directory string) error {
	if err := w.Add(directory); worktree.MayExist(err) && !errors.Is(err, fs.ErrPermission) {
		return err
	}
	return nil
}
