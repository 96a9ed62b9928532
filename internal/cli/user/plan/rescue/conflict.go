package rescue

import (
	"causal.example/causal/internal/cli/user/gitrepo/trees"
	"causal.example/causal/internal/cli/user/positions"
	"causal.example/causal/internal/cli/user/snapshot"
)

// ConflictedFile has the versions of one file during an unfinished Git operation.
type ConflictedFile struct {
	snapshot.LocalVersions
	// Unmerged has its stages in the index, if any.
	Unmerged *snapshot.UnmergedFile
	// Picked is the version of the picked commit, if Git has moved that onto this path. It takes precedence over Unmerged.
	Picked *trees.File
	// Planned is the version that the chain gives the operation's result, if that has decided the file.
	Planned *trees.File
	// HasMarkers reports conflict markers on disk.
	HasMarkers bool
}

// Division divides the versions of conflicted files into those to keep and those to save.
type Division struct {
	// Kept are the entries that the index and the working tree get.
	Kept []trees.File
	// Saved are the versions that leave the working copy, one per file.
	Saved []trees.File
	// Superseded are further versions, which precede Saved in the rescue branch's history.
	Superseded []trees.File
	// Staged are the versions that only the index has. They precede Superseded.
	Staged []trees.File
}

// AddFile keeps the planned version of file, or that of HEAD where there is none. It also saves a working file that
// the user has changed since the conflict, which counts as the user's version unless it has conflict markers.
func (d *Division) AddFile(file ConflictedFile) {
	kept, saved, working := file.Committed, file.Working, file.Working
	if file.HasStagedOnlyEdit() {
		d.Staged = append(d.Staged, file.Staged)
	}
	if file.Picked != nil {
		saved = *file.Picked
	} else if file.Unmerged != nil {
		saved = file.Unmerged.Theirs
	}
	if file.Planned != nil && !positions.HasSameContent(*file.Planned, kept) {
		kept, saved = *file.Planned, kept
	}
	if stages := file.Unmerged; file.Picked != nil && stages != nil && !working.IsAbsent() && (working.ID == stages.Ours.ID || working.ID == stages.Theirs.ID) {
		working.ID = kept.ID // The merge driver has left a stage on disk, which is no resolution by the user.
	}
	switch {
	case positions.HasSameContent(working, kept) || positions.HasSameContent(working, saved):
	case file.HasMarkers || working.IsAbsent():
		d.Superseded = append(d.Superseded, working)
	default:
		d.Superseded, saved = append(d.Superseded, saved), working
	}
	d.Kept, d.Saved = append(d.Kept, kept), append(d.Saved, saved)
}
