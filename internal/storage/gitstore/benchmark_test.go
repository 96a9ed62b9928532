package gitstore

import (
	"bytes"
	"crypto/sha1"
	"crypto/sha256"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime"
	"strings"
	"testing"

	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
)

// shape is the size of a benchmark's repository. Each entry of shapes scales one dimension of the first.
type shape struct {
	name string
	// fileCount files are in directories of 50, and wideCount more are in one directory.
	fileCount, wideCount int
	commitCount          int
}

var shapes = []shape{
	{"base", 100_000, 2_000, 2_000},
	{"files10x", 1_000_000, 2_000, 2_000},
	{"history10x", 100_000, 2_000, 20_000},
	{"width10x", 100_000, 20_000, 2_000},
}

func (s shape) getPath(index int) string {
	if index < s.wideCount {
		return fmt.Sprintf("Content/Wide/Asset_%07d.uasset", index)
	}
	return fmt.Sprintf("Content/Area%03d/Set%02d/Group%02d/Asset_%07d.uasset", index/20_000, index/1000%20, index/50%20, index)
}

// pickPath returns a file of the wide directory one time in four.
func (s shape) pickPath(random *rand.Rand) string {
	if random.IntN(4) == 0 {
		return s.getPath(random.IntN(s.wideCount))
	}
	return s.getPath(s.wideCount + random.IntN(s.fileCount))
}

// buildRepository writes the files and then a line of one-file commits, which it returns.
func (s shape) buildRepository(b *testing.B, directory string) (commits []oid.ID) {
	store, repository := openTestStore(b, directory)
	incoming := repository.NewIncoming()
	files := make([]File, s.fileCount+s.wideCount)
	for index := range files {
		files[index] = File{s.getPath(index), Entry{object.ModeFile, must(incoming.WriteObject(object.TypeBlob, fmt.Append(nil, index)))}}
	}
	tip := must(incoming.WriteCommit(newTestCommit(must(incoming.EditTree(oid.Zero, files)))))
	mustSucceed(incoming.Commit())
	random := rand.New(rand.NewPCG(1, 0))
	for index := range s.commitCount {
		tip = commitFiles(repository, tip, s.pickPath(random), fmt.Sprint("edit ", index))
		commits = append(commits, tip)
	}
	mustSucceed(store.Close())
	return commits
}

func measureLiveHeap() float64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc) / (1 << 20)
}

// scaleBenchmark is one shape's repository on disk.
type scaleBenchmark struct {
	shape
	directory string
	commits   []oid.ID
	random    *rand.Rand
}

// BenchmarkScale measures the Git work of a lock check and of a one-file push as each dimension grows alone.
func BenchmarkScale(b *testing.B) {
	for _, current := range shapes {
		b.Run(current.name, func(b *testing.B) {
			scale := scaleBenchmark{shape: current, directory: b.TempDir(), random: rand.New(rand.NewPCG(2, 0))}
			scale.commits = current.buildRepository(b, scale.directory)
			tip := scale.commits[len(scale.commits)-1:]
			b.Run("lookup-tip", func(b *testing.B) { scale.measureLookups(b, tip) })
			b.Run("lookup-stale", func(b *testing.B) { scale.measureLookups(b, scale.commits) })
			b.Run("lookup-neighbours", scale.measureNeighbourLookups)
			b.Run("lookup-cold", scale.measureColdLookups)
			b.Run("push-cold", func(b *testing.B) { scale.measurePushes(b, true) })
			b.Run("push", func(b *testing.B) { scale.measurePushes(b, false) })
		})
	}
}

func expectOneFile(b *testing.B, repository *Repository, commit oid.ID, key filekey.Key) {
	if files := must(repository.FindFiles(commit, key)); len(files) != 1 {
		b.Fatalf("%q has the files %v", key, files)
	}
}

// measureLookups draws from 50,000 pairs of a commit and a file, each of which was looked up once before.
func (s *scaleBenchmark) measureLookups(b *testing.B, commits []oid.ID) {
	const queryCount = 50_000
	keys, heapBefore := make([]filekey.Key, queryCount), measureLiveHeap()
	_, repository := openTestStore(b, s.directory)
	for index := range keys {
		keys[index] = filekey.FromPath(s.pickPath(s.random))
		expectOneFile(b, repository, commits[index%len(commits)], keys[index])
	}
	for b.Loop() {
		index := s.random.IntN(queryCount)
		expectOneFile(b, repository, commits[index%len(commits)], keys[index])
	}
	b.ReportMetric(measureLiveHeap()-heapBefore, "heap-MB")
}

// measureNeighbourLookups times one file of a request for 100 consecutive ones.
func (s *scaleBenchmark) measureNeighbourLookups(b *testing.B) {
	const requestFileCount = 100
	_, repository := openTestStore(b, s.directory)
	tip, keys := s.commits[len(s.commits)-1], make([]filekey.Key, 50_000)
	for index := range keys {
		keys[index] = filekey.FromPath(s.getPath(index))
		expectOneFile(b, repository, tip, keys[index])
	}
	var finder Finder
	var buffer [1]File
	for index := 0; b.Loop(); index++ {
		if index%requestFileCount == 0 {
			finder, index = Finder{}, requestFileCount*s.random.IntN(len(keys)/requestFileCount)
		}
		if files := must(finder.AppendEntries(buffer[:0], repository.Reader, tip, keys[index])); len(files) != 1 {
			b.Fatalf("%q has %d files", keys[index], len(files))
		}
	}
}

// clearCaches leaves only the operating system's page cache warm.
func clearCaches(b *testing.B, repository *Repository) {
	b.StopTimer()
	defer b.StartTimer()
	repository.caches.trees.entries.InvalidateAll()
	repository.caches.commits.InvalidateAll()
	*repository.caches.deltaBases = *newCaches(DefaultCacheBytes).deltaBases
}

func (s *scaleBenchmark) measureColdLookups(b *testing.B) {
	_, repository := openTestStore(b, s.directory)
	for b.Loop() {
		clearCaches(b, repository)
		expectOneFile(b, repository, s.commits[s.random.IntN(len(s.commits))], filekey.FromPath(s.pickPath(s.random)))
	}
}

// measurePushes times what the receiving replica does with the objects of a push, up to Commit.
func (s *scaleBenchmark) measurePushes(b *testing.B, isCold bool) {
	_, repository := openTestStore(b, s.directory)
	ctx, tip := b.Context(), s.commits[len(s.commits)-1]
	for b.Loop() {
		b.StopTimer()
		client, path := repository.NewIncoming(), s.pickPath(s.random)
		parent := tip
		tip = writeFiles(client, parent, path, fmt.Sprint(s.random.Uint64()))
		data := must(client.BuildThinPack(ctx, []oid.ID{tip}, 1<<20))
		if b.StartTimer(); isCold {
			clearCaches(b, repository)
		}
		incoming := must(repository.Receive(ctx, bytes.NewReader(data)))
		mustSucceed(incoming.DiffCommits(ctx, parent, tip, func(change Change) error {
			_, err := incoming.FindFiles(tip, filekey.FromPath(change.Path))
			return err
		}))
		mustSucceed(incoming.ListIntroduced(ctx, []oid.ID{tip}, func(file File) error {
			_, err := incoming.ClassifyBlob(file.ID)
			return err
		}))
		must(incoming.BuildThinPack(ctx, []oid.ID{tip}, 1<<20))
		mustSucceed(incoming.Commit())
	}
}

// BenchmarkBulkPush measures the Git work of a push of scattered files, at the receiving replica and for a peer.
func BenchmarkBulkPush(b *testing.B) {
	bulk, directory := shape{fileCount: 1_000_000, wideCount: 20_000, commitCount: 1}, b.TempDir()
	parent, ctx := bulk.buildRepository(b, directory)[0], b.Context()
	_, repository := openTestStore(b, directory)
	for _, fileCount := range []int{1000, 20_000} {
		var files []string
		for index := range fileCount {
			pointer := fmt.Sprintf("version https://git-lfs.github.com/spec/v1\noid sha256:%x\nsize 4096\n", sha256.Sum256(fmt.Append(nil, fileCount, index)))
			files = append(files, bulk.getPath(index*(bulk.fileCount/fileCount)), pointer)
		}
		client := repository.NewIncoming()
		tips := []oid.ID{writeFiles(client, parent, files...)}
		data := must(client.BuildThinPack(ctx, tips, 1<<30))
		b.Run(fmt.Sprint("receive/", fileCount), func(b *testing.B) {
			for b.Loop() {
				must(repository.Receive(ctx, bytes.NewReader(data))).Discard()
			}
		})
		incoming := must(repository.Receive(ctx, bytes.NewReader(data)))
		b.Run(fmt.Sprint("classify/", fileCount), func(b *testing.B) {
			for b.Loop() {
				mustSucceed(incoming.ListIntroduced(ctx, tips, func(file File) error {
					_, err := incoming.ClassifyBlob(file.ID)
					return err
				}))
			}
		})
		mustSucceed(incoming.Commit())
		b.Run(fmt.Sprint("send/", fileCount), func(b *testing.B) {
			for b.Loop() {
				repository.caches.batches.InvalidateAll()
				var output bytes.Buffer
				mustSucceed(repository.WritePack(ctx, tips, []oid.ID{parent}, &output))
				b.ReportMetric(float64(output.Len()), "pack-bytes")
			}
		})
	}
}

// BenchmarkFetch compares a pack that is built in Go with one from the git program, by the number of new commits.
func BenchmarkFetch(b *testing.B) {
	directory := b.TempDir()
	commits := shape{fileCount: 100_000, wideCount: 20_000, commitCount: 4000}.buildRepository(b, directory)
	_, repository := openTestStore(b, directory)
	for _, count := range []int{1, 10, 100, 1000, 3999} {
		want, have := commits[len(commits)-1], commits[len(commits)-1-count]
		b.Run(fmt.Sprint("go/", count), func(b *testing.B) {
			fetchPack(b, repository, Fetch{Wants: []oid.ID{want}, Haves: []oid.ID{have}}) // It fills the cache.
			for b.Loop() {
				reply := must(repository.AnswerSmallFetch(b.Context(), Fetch{Wants: []oid.ID{want}, Haves: []oid.ID{have}}))
				mustSucceed(reply.Pack.Write(io.Discard))
				reply.Pack.Close()
			}
		})
		// The roofline copies the finished pack and computes its checksum.
		b.Run(fmt.Sprint("roofline/", count), func(b *testing.B) {
			data := fetchPack(b, repository, Fetch{Wants: []oid.ID{want}, Haves: []oid.ID{have}})
			copied := make([]byte, len(data))
			for b.Loop() {
				copy(copied, data)
				sha1.Sum(copied)
			}
			b.ReportMetric(float64(len(data)), "reply-bytes")
		})
		b.Run(fmt.Sprint("git/", count), func(b *testing.B) {
			request := fmt.Sprintf("0012command=fetch\n0001000ethin-pack\n000eofs-delta\n0010no-progress\n0032want %s\n0032have %s\n0000", want, have)
			for b.Loop() {
				var reply bytes.Buffer
				mustSucceed(repository.ServeUploadPack(b.Context(), 2, strings.NewReader(request), &reply))
				b.ReportMetric(float64(reply.Len()), "reply-bytes")
			}
		})
	}
}
