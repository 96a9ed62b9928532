package chain

import (
	"fmt"

	"github.com/maypok86/otter/v2"

	"causal.example/causal/internal/chain/filekey"
	"causal.example/causal/internal/git/oid"
)

const (
	// minCachedChangeCount is the number of changes from which a diff is worth keeping.
	minCachedChangeCount = 256
	// maxCachedChangeCount bounds a RevisionCache to about 200 MB. A moved file is two changes.
	maxCachedChangeCount = 1 << 20
)

// revisionDiff is the difference between a revision and its parents. It never changes once it is read.
type revisionDiff struct {
	created, edited, deleted []keyedContent
	// byContent has the created and the edited files, and byName the created ones.
	byContent map[oid.ID][]keyedContent
	byName    map[string][]keyedContent
}

func (d *revisionDiff) countChanges() int { return len(d.created) + len(d.edited) + len(d.deleted) }

func (d *revisionDiff) addChange(change Change) {
	file := keyedContent{filekey.FromPath(change.Path), change.NewBlob}
	switch {
	case change.NewBlob.IsZero():
		d.deleted = append(d.deleted, file)
		return
	case change.OldBlob.IsZero():
		d.created = append(d.created, file)
		name := getFileName(file.key)
		d.byName[name] = append(d.byName[name], file)
	default:
		d.edited = append(d.edited, file)
	}
	d.byContent[file.content] = append(d.byContent[file.content], file)
}

// RevisionCache keeps the diffs of large revisions between requests, because each refused lock
// of a moved file needs the diff of the whole move. It is safe for concurrent use.
type RevisionCache struct {
	diffs *otter.Cache[string, *revisionDiff]
}

// NewRevisionCache returns an empty cache. Its keys are commit ids, so repositories may share it.
func NewRevisionCache() *RevisionCache {
	return &RevisionCache{otter.Must(&otter.Options[string, *revisionDiff]{
		MaximumWeight: maxCachedChangeCount,
		Executor:      func(task func()) { task() },
		Weigher:       func(_ string, diff *revisionDiff) uint32 { return uint32(diff.countChanges()) },
	})}
}

func (r *Rules) readRevisionDiff(parents []oid.ID, commit oid.ID) (*revisionDiff, error) {
	key := fmt.Sprint(commit, parents)
	if r.Revisions != nil {
		if diff, isCached := r.Revisions.diffs.GetIfPresent(key); isCached {
			return diff, nil
		}
	}
	diff := &revisionDiff{byContent: map[oid.ID][]keyedContent{}, byName: map[string][]keyedContent{}}
	for _, parent := range parents {
		err := r.History.Diff(parent, commit, func(change Change) error {
			diff.addChange(change)
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	if r.Revisions != nil && diff.countChanges() >= minCachedChangeCount {
		r.Revisions.diffs.Set(key, diff)
	}
	return diff, nil
}
