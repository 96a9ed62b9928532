// Package repogen generates a game studio's repository from a seed.
//
// It writes packs directly and keeps a model of what it wrote, from which a
// load driver builds further commits and predicts the server's answers.
//
// Invariants:
//   - The same Size and seed give the same objects and refs.
//   - No asset ever returns to earlier content, so a commit has the trunk's
//     content of an asset exactly if it forked after the asset's last edit.
//   - Branches other than main edit only text files and create new assets, so
//     a server accepts them without locks, however stale they are.
package repogen

import (
	"errors"
	"fmt"
)

// HotFileCount is the number of hot files. They have the lowest file indexes.
const HotFileCount = 50

// Size holds the dimensions of a repository. Each can be varied alone.
type Size struct {
	FileCount   int `json:"files"`
	BranchCount int `json:"branches"`
	CommitCount int `json:"commits"`
	// WideDirectoryCount directories hold at least DirectoryWidth files each.
	WideDirectoryCount int `json:"wide_directories"`
	DirectoryWidth     int `json:"directory_width"`
	// EditableFileCount assets, besides the hot files, have an LFS object of
	// their own. All other assets draw from SharedObjectCount objects.
	EditableFileCount int `json:"editable_files"`
	SharedObjectCount int `json:"shared_lfs_objects"`
	// WorkingBranchCount branches, main included, keep their tree in the model.
	WorkingBranchCount int `json:"working_branches"`
}

// The standard sizes.
var (
	Small = Size{
		FileCount: 20_000, BranchCount: 200, CommitCount: 2_000, WideDirectoryCount: 1, DirectoryWidth: 5_000,
		EditableFileCount: 200, SharedObjectCount: 100, WorkingBranchCount: 60,
	}
	Studio = Size{
		FileCount: 2_500_000, BranchCount: 12_000, CommitCount: 200_000, WideDirectoryCount: 8, DirectoryWidth: 20_000,
		EditableFileCount: 2_000, SharedObjectCount: 1_000, WorkingBranchCount: 600,
	}
	TenTimes = Size{
		FileCount: 25_000_000, BranchCount: 120_000, CommitCount: 1_000_000, WideDirectoryCount: 80, DirectoryWidth: 20_000,
		EditableFileCount: 10_000, SharedObjectCount: 1_000, WorkingBranchCount: 3_000,
	}
)

const (
	minFileCount   = 1_000
	minCommitCount = 20
	minBranchCount = 10
	// textFileDivisor is the number of files per text file.
	textFileDivisor = 10
)

func (s Size) getAssetCount() int { return s.FileCount - s.FileCount/textFileDivisor }

// getWideDirectorySize returns between 1 and 1.375 times DirectoryWidth.
func (s Size) getWideDirectorySize(index int) int {
	return s.DirectoryWidth + s.DirectoryWidth*(index%4)/8
}

func (s Size) getReleaseCount() int { return max(2, s.BranchCount/1_000) }

// Validate reports dimensions that do not fit each other.
func (s Size) Validate() error {
	wideFileCount := 0
	for index := range s.WideDirectoryCount {
		wideFileCount += s.getWideDirectorySize(index)
	}
	switch {
	case s.FileCount < minFileCount || s.CommitCount < minCommitCount || s.BranchCount < minBranchCount:
		return fmt.Errorf("%d files, %d commits and %d branches are below the minimum of %d, %d and %d",
			s.FileCount, s.CommitCount, s.BranchCount, minFileCount, minCommitCount, minBranchCount)
	case s.WideDirectoryCount < 0 || s.DirectoryWidth < 1 || s.SharedObjectCount < 2:
		return errors.New("the wide directory count must be at least 0, the width 1 and the shared object count 2")
	case HotFileCount+wideFileCount >= s.getAssetCount():
		return fmt.Errorf("the wide directories need %d files, but there are only %d assets", wideFileCount, s.getAssetCount())
	case s.EditableFileCount < 1 || s.EditableFileCount > s.getAssetCount()/4:
		return fmt.Errorf("the editable file count %d is not between 1 and %d", s.EditableFileCount, s.getAssetCount()/4)
	case s.WorkingBranchCount < 1 || s.WorkingBranchCount > s.BranchCount-s.getReleaseCount():
		return fmt.Errorf("the working branch count %d is not between 1 and %d", s.WorkingBranchCount, s.BranchCount-s.getReleaseCount())
	}
	return nil
}
