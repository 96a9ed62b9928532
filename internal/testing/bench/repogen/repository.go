package repogen

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
)

// Branch is a generated branch.
type Branch struct {
	Name string
	Tip  oid.ID
	// Scope is set for a release branch, which is the trunk of its own scope.
	Scope string
	// Tree is the tip's tree, and Edits what the branch did since its fork. Only working branches have them.
	Tree  *Tree
	Edits []Edit
	// forkTime is the number of commits in main's history at the fork.
	forkTime int
}

// ForkPoint is a commit of main from which a driver can start branches.
type ForkPoint struct {
	ID   oid.ID
	Tree *Tree
}

// Batch is one push that loads a part of the repository.
type Batch struct {
	Branches []*Branch
	// Pack is thin relative to the first Batch, except in that one.
	Pack [][]byte
}

// Repository is a generated repository.
type Repository struct {
	*Layout
	Size Size
	Seed uint64
	// Branches has main first, then the other working branches, and release branches last.
	Branches []*Branch
	// Batches creates main, then the ordinary branches, then one release branch each.
	Batches []*Batch
	// LFSObjectCount is the number of LFS objects. They are NewLFSObject(Seed, n)
	// for each n below it: shared objects, editable files, then branches' new assets.
	LFSObjectCount int
	// TrunkRevisions is the first-parent history of main, oldest first.
	TrunkRevisions []oid.ID
	// ForkPoints are evenly spaced commits among the last maxForkLag of main.
	ForkPoints []ForkPoint

	// editTimes has, for each asset, the number of commits in main's history after its last edit.
	editTimes []int32
}

// HasTrunkContent reports whether the generated tip of branch has the content
// of asset that the generated tip of its scope's trunk has.
func (r *Repository) HasTrunkContent(branch *Branch, asset int) bool {
	return branch.Scope != "" || int(r.editTimes[asset]) <= branch.forkTime
}

// Streams of random numbers. Text and LFS content use lower stream numbers.
const (
	streamLayout = 1<<63 + iota
	streamHistory
	streamForks
	streamFirstBranch
)

// directoriesPerTask is the unit of parallel work on the first commit.
const directoriesPerTask = 256

// Generate generates a repository on all cores.
func Generate(size Size, seed uint64) (*Repository, error) {
	if err := size.Validate(); err != nil {
		return nil, err
	}
	repository := &Repository{Layout: newLayout(size, rand.New(rand.NewPCG(seed, streamLayout))), Size: size, Seed: seed}
	repository.editTimes = make([]int32, repository.AssetCount)
	repository.LFSObjectCount = size.SharedObjectCount + repository.GetEditableCount()
	generator := &generator{
		Repository: repository,
		random:     rand.New(rand.NewPCG(seed, streamHistory)),
		editCounts: make([]uint16, repository.AssetCount),
	}
	for number := range repository.LFSObjectCount {
		generator.pointers = append(generator.pointers, NewLFSObject(seed, uint64(number)).Pointer.Encode())
		generator.pointerIDs = append(generator.pointerIDs, computeID(object.TypeBlob, generator.pointers[number]))
	}
	generator.isPointerUsed = make([]bool, repository.LFSObjectCount)
	generator.writeHistory(generator.planBranches())
	return repository, nil
}

// generator holds the state of one call of Generate.
type generator struct {
	*Repository
	random *rand.Rand
	pack   Pack

	pointers      [][]byte
	pointerIDs    []oid.ID
	isPointerUsed []bool
	editCounts    []uint16

	// tip, tree and commitCount describe main.
	tip         oid.ID
	tree        *Tree
	commitCount int
}

// getObjectNumber returns the LFS object that an asset now has on main.
func (g *generator) getObjectNumber(asset int) int {
	if rank, isEditable := g.FindEditableRank(asset); isEditable {
		return g.Size.SharedObjectCount + rank
	}
	return (int(uint64(asset)*scatterPrime>>16) + int(g.editCounts[asset])) % g.Size.SharedObjectCount
}

// addPointer returns the blob that an asset now has on main, and adds it to the pack if it is new.
func (g *generator) addPointer(asset int) oid.ID {
	number := g.getObjectNumber(asset)
	if !g.isPointerUsed[number] {
		g.isPointerUsed[number] = true
		g.pack.AddBlob(g.pointers[number])
	}
	return g.pointerIDs[number]
}

// writeFirstTree returns the tree of the first commit, which has every file.
func (g *generator) writeFirstTree() *Tree {
	for asset := range g.AssetCount {
		g.addPointer(asset)
	}
	edits := make([]Edit, len(g.directories))
	packs := make([]Pack, (len(edits)+directoriesPerTask-1)/directoriesPerTask)
	tasks := newTaskGroup()
	for task := range packs {
		tasks.Go(func() error {
			for index := task * directoriesPerTask; index < min((task+1)*directoriesPerTask, len(edits)); index++ {
				edits[index] = Edit{Path: g.directories[index].path, subtree: g.writeDirectory(&g.directories[index], &packs[task])}
			}
			return nil
		})
	}
	_ = tasks.Wait() // No task fails.
	for index := range packs {
		g.pack.merge(&packs[index])
	}
	return new(Tree).Apply(slices.Concat(edits, []Edit{
		{Path: ".gitattributes", Blob: g.pack.AddBlob([]byte(attributesFile))},
		{Path: ".lfsconfig", Blob: g.pack.AddBlob([]byte(lfsConfigFile))},
	}), &g.pack)
}

func (g *generator) writeDirectory(source *directory, pack *Pack) *Tree {
	tree := &Tree{}
	entry := object.TreeEntry{Mode: object.ModeFile}
	for file := source.firstFile; file < source.firstFile+source.fileCount; file++ {
		if entry.Name = source.appendName(entry.Name[:0], file); file < g.AssetCount {
			entry.ID = g.pointerIDs[g.getObjectNumber(file)]
		} else {
			entry.ID = pack.AddBlob(NewText(g.Seed, uint64(file)))
		}
		tree.content = object.AppendTreeEntry(tree.content, entry)
	}
	tree.indexEntries(source.fileCount)
	pack.addTree(tree, &Tree{}, nil)
	return tree
}

func newTaskGroup() *errgroup.Group {
	tasks := &errgroup.Group{}
	tasks.SetLimit(runtime.GOMAXPROCS(0))
	return tasks
}

// History spans historyDuration, whatever its commit count.
var historyStart = time.Date(2022, time.January, 3, 9, 0, 0, 0, time.UTC)

const (
	historyDuration = 3 * 365 * 24 * time.Hour
	authorCount     = 300
)

// newCommit returns a commit by a random author, dated by commitTime, which counts main's commits.
func (r *Repository) newCommit(random *rand.Rand, commitTime int, message string, tree *Tree, parents ...oid.ID) *object.Commit {
	name := fmt.Sprintf("author%03d", random.IntN(authorCount))
	signature := object.Signature{
		Name: name, Email: name + "@studio.example",
		Time: historyStart.Add(historyDuration / time.Duration(r.Size.CommitCount) * time.Duration(commitTime)),
	}
	return &object.Commit{Tree: tree.ID, Parents: parents, Author: signature, Committer: signature, Message: message + "\n"}
}

// FindStalestWorkingBranch returns the working branch with the oldest fork.
func (r *Repository) FindStalestWorkingBranch() *Branch {
	return slices.MinFunc(r.Branches[:r.Size.WorkingBranchCount], func(left, right *Branch) int { return left.forkTime - right.forkTime })
}
