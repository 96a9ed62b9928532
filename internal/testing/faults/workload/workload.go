// Package workload runs the clients of a fault test and records what they send
// and get back. It judges nothing; package checker does.
//
// It uses only the HTTP and Git interfaces and the backup client. Three properties
// keep a history checkable: every edit has unique content, each branch with
// unmergeable files has one writer, and the contended files change every
// generationDuration, so that no file's history grows with the length of the run.
package workload

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/client"
	"causal.example/causal/internal/cli/admin/devcluster"
	"causal.example/causal/internal/git/gitproto"
	"causal.example/causal/internal/testing/bench/load"
	"causal.example/causal/internal/testing/bench/protocol"
	"causal.example/causal/internal/testing/bench/repogen"
	"causal.example/causal/internal/testing/faults/history"
)

const (
	// generationDuration is how long one directory of files is the contended one.
	generationDuration = 2 * time.Second
	hotFileCount       = 5
	setFileCount       = 3
	// secondScope has the same paths as the default scope.
	secondScope = "release"

	// settleTimeout limits each step of the setup and of the audit.
	settleTimeout = 5 * time.Minute
	concurrency   = 64
)

// Options configure New.
type Options struct {
	Manifest    *devcluster.Manifest
	HistoryPath string
	Seed        uint64
	// Duration is the expected length of the faults, which sizes the repository.
	// A longer run reuses its directories.
	Duration    time.Duration
	ArtistCount int
	// CloneCount is the number of offline clones in RunWorstDay.
	CloneCount int
	// GCGrace is the grace period of the garbage collections during the run.
	GCGrace time.Duration
	// BackupDirectory, if set, receives backups during the run, and one of them is restored at the end.
	BackupDirectory string
	// Restore replaces the cluster by a snapshot in BackupDirectory. It may return before that is complete.
	Restore func(ctx context.Context, snapshot string) error
	// ResumeRestore, if set, is called after the audit of the restored cluster. Until then, Restore may withhold
	// a part of the backup, so that the audit meets a restore that is still copying.
	ResumeRestore func(ctx context.Context) error
}

// Workload is a new repository with its users, in a running cluster.
type Workload struct {
	*history.Recorder

	options    Options
	name       string // of the repository, and the suffix of user names
	replicas   []*replica
	httpClient *http.Client
	admin      *user
	// scratchDirectory holds the repositories of stock git.
	scratchDirectory string

	root            commit
	generationCount int
	start           time.Time
	nextID          atomic.Int64

	// objects maps a content to the asset that it points to.
	objects sync.Map
	// lastLargeAsset is the base of the next large asset.
	lastLargeAsset atomic.Pointer[asset]
	// usedFiles has a fileKey for each file that a request has named.
	usedFiles sync.Map
	// grantedLocks maps the id of each granted lock to its path.
	grantedLocks sync.Map
}

type replica struct {
	name, url string
	endpoint  *protocol.Endpoint
	// isCutOff is the result of the last answered probe.
	isCutOff atomic.Bool
	// isProfiling limits the replica to one goroutine profile at a time.
	isProfiling atomic.Bool
}

type user struct {
	*protocol.User
	// clients has one single-attempt client per replica.
	clients []*client.Client
}

type fileKey struct{ scope, path string }

// New creates the repository and the history file. Call Close at the end.
func New(ctx context.Context, options Options) (_ *Workload, err error) {
	w := &Workload{
		options:         options,
		name:            "faults-" + strings.ToLower(rand.Text()[:4]),
		httpClient:      &http.Client{Transport: cuttingTransport{client.NewTransport()}},
		generationCount: int(options.Duration/generationDuration) + 2,
	}
	var header history.Header
	for _, entry := range options.Manifest.Replicas {
		endpoint, err := protocol.NewEndpoint(entry.URL+"/"+w.name+".git", len(options.Manifest.Replicas))
		if err != nil {
			return nil, err
		}
		w.replicas = append(w.replicas, &replica{name: entry.Name, url: entry.URL, endpoint: endpoint})
		header.Replicas = append(header.Replicas, entry.Name)
	}
	if w.admin, err = w.newUser(devcluster.AdminName, options.Manifest.Users[devcluster.AdminName]); err != nil {
		return nil, err
	}
	if header.InitialContent, err = w.createRepository(ctx); err != nil {
		return nil, fmt.Errorf("create repository %s: %w", w.name, err)
	}
	if w.Recorder, err = history.Create(options.HistoryPath, header); err != nil {
		return nil, err
	}
	if w.scratchDirectory, err = os.MkdirTemp("", "causal-faults-"); err != nil {
		return nil, errors.Join(err, w.Recorder.Close())
	}
	return w, nil
}

// Close completes the history file and removes the scratch files.
func (w *Workload) Close() error {
	w.httpClient.CloseIdleConnections()
	for _, replica := range w.replicas {
		replica.endpoint.Close()
	}
	return errors.Join(w.Recorder.Close(), os.RemoveAll(w.scratchDirectory))
}

func (w *Workload) newClientConfig(replicaIndex int, user *protocol.User) client.Config {
	return client.Config{
		ReplicaURLs: []string{w.replicas[replicaIndex].url}, Repository: w.name, User: user.Name, Token: user.Token, HTTPClient: w.httpClient,
	}
}

func (w *Workload) newUser(name, token string) (*user, error) {
	created := &user{User: protocol.NewUser(name, token)}
	for index := range w.replicas {
		replicaClient, err := client.New(w.newClientConfig(index, created.User))
		if err != nil {
			return nil, err
		}
		created.clients = append(created.clients, replicaClient)
	}
	return created, nil
}

// repeatSetup repeats an idempotent step. api.CodeConflict means that an earlier attempt completed it.
func repeatSetup(ctx context.Context, step func() error) error {
	return load.WaitUntil(ctx, settleTimeout, func() error {
		if err := step(); api.GetCode(err) != api.CodeConflict {
			return err
		}
		return nil
	})
}

// createUsers creates count writers whose names start with prefix.
func (w *Workload) createUsers(ctx context.Context, prefix string, count int) ([]*user, error) {
	users, admin := make([]*user, count), w.admin.clients[0]
	return users, load.RunConcurrently(ctx, count, concurrency, func(ctx context.Context, index int) error {
		name := fmt.Sprintf("%s%d-%s", prefix, index, w.name)
		return repeatSetup(ctx, func() error {
			if _, err := admin.CreateUser(ctx, api.CreateUserRequest{Name: name}); err != nil && api.GetCode(err) != api.CodeConflict {
				return err
			}
			token, err := admin.CreateToken(ctx, name, api.CreateTokenRequest{Label: "fault test"})
			if err != nil {
				return err
			}
			if users[index], err = w.newUser(name, token.Secret); err != nil {
				return err
			}
			return admin.SetRole(ctx, name, api.RoleWrite)
		})
	})
}

// createRepository pushes the root commit as the trunk of both scopes, and as the branches of notes.
func (w *Workload) createRepository(ctx context.Context) (initialContent string, err error) {
	admin := w.admin.clients[0]
	if err := repeatSetup(ctx, func() error { _, err := admin.CreateRepository(ctx, api.RepositorySettings{}); return err }); err != nil {
		return "", err
	}
	var pack repogen.Pack
	initial := newAsset("initial content")
	blob := pack.AddBlob(initial.pointer)
	edits := []repogen.Edit{{Path: ".gitattributes", Blob: pack.AddBlob([]byte("*.bin filter=lfs -text lockable\n"))}}
	for generation := range w.generationCount {
		for _, path := range listGenerationPaths(generation) {
			edits = append(edits, repogen.Edit{Path: path, Blob: blob})
		}
		edits = append(edits, repogen.Edit{Path: formatQueuePath(generation), Blob: blob})
	}
	for index := range w.options.CloneCount {
		edits = append(edits, repogen.Edit{Path: formatClonePath(index), Blob: blob})
	}
	w.root = newCommit(&pack, commit{tree: &repogen.Tree{}}, "Add the assets", edits)
	if err := repeatSetup(ctx, func() error { return initial.upload(ctx, admin) }); err != nil {
		return "", err
	}
	for _, branch := range append([]string{api.DefaultBranch, secondScope}, w.listNoteBranches()...) {
		scope := api.DefaultScope
		if branch == secondScope {
			scope = secondScope
		}
		if err := w.createBranch(ctx, branch, scope, pack.Encode()); err != nil {
			return "", err
		}
		pack = repogen.Pack{}
	}
	return blob.String(), nil
}

// createBranch creates a branch at the root commit, and waits until a majority has it.
func (w *Workload) createBranch(ctx context.Context, name, scope string, pack [][]byte) error {
	push := protocol.Push{Commands: []gitproto.Command{{Ref: "refs/heads/" + name, New: w.root.id}}, Options: []string{"scope=" + scope}, Pack: pack}
	return load.WaitUntil(ctx, settleTimeout, func() error {
		_, pushErr := w.replicas[0].endpoint.Push(w.admin.User, push)
		branch, isStale, err := w.admin.clients[0].GetBranch(ctx, name)
		if err != nil || isStale || branch.Tip != w.root.id.String() {
			return errors.Join(fmt.Errorf("branch %s was not created", name), pushErr, err)
		}
		return nil
	})
}

// listGenerationPaths returns the hot files of a generation, followed by its set.
func listGenerationPaths(generation int) []string {
	var paths []string
	for index := range hotFileCount {
		paths = append(paths, fmt.Sprintf("g%04d/hot-%d.bin", generation, index))
	}
	for index := range setFileCount {
		paths = append(paths, fmt.Sprintf("g%04d/%s%d.bin", generation, history.SetFilePrefix, index))
	}
	return paths
}

// newID returns a string that is unique in the cluster.
func (w *Workload) newID() string { return fmt.Sprintf("%s-%d", w.name, w.nextID.Add(1)) }
