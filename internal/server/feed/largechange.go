package feed

import (
	"slices"
	"time"

	"causal.example/causal/internal/storage/state"
)

const (
	// largeChangeFileCount is the number of files above which a command's files are spread over several
	// batches, and the least number that each of those takes.
	largeChangeFileCount = 2000
	// largeChangeDuration is the time after which all files of a large change are in the history.
	largeChangeDuration = 2 * time.Second
	// largeChangeInterval replaces coalescingInterval while files are delayed, so that 20,000 take 200 ms.
	largeChangeInterval = 20 * time.Millisecond
)

// largeChanges delays the files of large commands, so that later changes overtake them instead of
// waiting in every stream behind megabytes.
//
// Invariant: a file leaves only in its newest version. So the versions of a file never decrease in
// the history, and a file that leaves for one command has also left for all that preceded it.
type largeChanges struct {
	// commands is in order of version.
	commands []delayedCommand
	// newestFiles has the newest version of each file that is still delayed.
	newestFiles map[state.FileID]*state.VersionedFile
}

type delayedCommand struct {
	files    []*state.VersionedFile // those that are left; never empty
	deadline time.Time
}

// selectBatchFiles takes the files that changed since the last call, in order of version, and returns
// those for the next batch.
func (l *largeChanges) selectBatchFiles(changed []*state.VersionedFile, now time.Time) []*state.VersionedFile {
	var selected []*state.VersionedFile
	for len(changed) > 0 {
		count := 1
		for count < len(changed) && changed[count].Version == changed[0].Version {
			count++
		}
		if count > largeChangeFileCount {
			l.delayCommand(changed[:count], now.Add(largeChangeDuration))
		} else {
			selected = append(selected, changed[:count]...)
			for _, file := range changed[:count] {
				delete(l.newestFiles, file.FileID)
			}
		}
		changed = changed[count:]
	}
	return l.appendDueFiles(selected, now)
}

func (l *largeChanges) delayCommand(files []*state.VersionedFile, deadline time.Time) {
	if l.newestFiles == nil {
		l.newestFiles = make(map[state.FileID]*state.VersionedFile, len(files))
	}
	for _, file := range files {
		l.newestFiles[file.FileID] = file
	}
	l.commands = append(l.commands, delayedCommand{files: files, deadline: deadline})
}

// appendDueFiles divides each command's files evenly among the batches that remain until its deadline.
func (l *largeChanges) appendDueFiles(selected []*state.VersionedFile, now time.Time) []*state.VersionedFile {
	for index := range l.commands {
		command := &l.commands[index]
		batchCount := max(1, int(command.deadline.Sub(now)/largeChangeInterval))
		dueCount := min(len(command.files), max(largeChangeFileCount, len(command.files)/batchCount))
		for _, file := range command.files[:dueCount] {
			if newest := l.newestFiles[file.FileID]; newest != nil {
				selected = append(selected, newest)
				delete(l.newestFiles, file.FileID)
			}
		}
		command.files = command.files[dueCount:]
	}
	l.commands = slices.DeleteFunc(l.commands, func(command delayedCommand) bool { return len(command.files) == 0 })
	if len(l.commands) == 0 {
		l.newestFiles = nil
	}
	return selected
}

// limitCursor returns the newest cursor, up to newest, before which no file is delayed.
func (l *largeChanges) limitCursor(newest cursor) cursor {
	if len(l.commands) > 0 {
		newest.sequence = l.commands[0].files[0].Version - 1
	}
	return newest
}
