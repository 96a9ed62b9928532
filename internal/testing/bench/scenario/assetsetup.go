package scenario

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"causal.example/causal/client"
	"causal.example/causal/internal/git/lfspointer"
	"causal.example/causal/internal/testing/bench/assets"
	"causal.example/causal/internal/testing/bench/load"
	"causal.example/causal/internal/testing/bench/relay"
	"causal.example/causal/internal/testing/bench/repogen"
	"causal.example/causal/internal/testing/bench/testbed"
	"causal.example/causal/internal/testing/netrouter"
)

const (
	smallObjectsPerPush, smallObjectsPerDirectory = 20_000, 100
	smallUploadConcurrency                        = 384
	// One in slowClientDivisor clients has a link of slowBytesPerSecond in each direction.
	slowClientDivisor, slowBytesPerSecond = 10, 100_000_000 / 8
)

// pushObjects creates the branch with the small objects and with version 0 of each file.
func (a *assetBenchmark) pushObjects(ctx context.Context) error {
	if err := a.CreateBranch(0, a.Users[0], a.branch.Name, a.branch.GetTip().ID, new(repogen.Pack).Encode()); err != nil {
		return err
	}
	for first := 0; first < a.smallObjectCount; first += smallObjectsPerPush {
		slog.Info("uploading small LFS objects", "done", first, "total", a.smallObjectCount)
		count := min(smallObjectsPerPush, a.smallObjectCount-first)
		err := a.pushNewFiles(ctx, count, smallUploadConcurrency, func(ctx context.Context, index int) (string, lfspointer.Pointer, error) {
			object, number := a.NewLFSObject(), first+index
			path := fmt.Sprintf("Content/%s/Small/Part%d/Set%d/Item_%d.uasset", a.branch.Name, first/smallObjectsPerPush, index/smallObjectsPerDirectory, number)
			return path, object.Pointer, a.Upload(ctx, 0, a.Users[0], object)
		})
		if err != nil {
			return err
		}
	}
	for _, team := range a.teams {
		err := a.pushNewFiles(ctx, len(team.files), 4, func(ctx context.Context, index int) (string, lfspointer.Pointer, error) {
			file, hash := team.files[index], sha256.New()
			_, _ = io.Copy(hash, file.Open(0)) // Neither side can fail.
			file.oid = hex.EncodeToString(hash.Sum(nil))
			err := a.NewClient(0, a.Users[0]).UploadObject(ctx, client.Object{OID: file.oid, Size: file.Size}, file.Open(0))
			return file.Path, lfspointer.Pointer{OID: file.oid, Size: file.Size}, err
		})
		if err != nil {
			return err
		}
	}
	return a.waitForIdleWAN(ctx)
}

// pushNewFiles calls upload for each index below count, and pushes one commit that adds the files.
func (a *assetBenchmark) pushNewFiles(
	ctx context.Context, count, concurrency int, upload func(ctx context.Context, index int) (path string, _ lfspointer.Pointer, _ error),
) error {
	edits, pointers := make([]repogen.Edit, count), make([]lfspointer.Pointer, count)
	err := load.RunConcurrently(ctx, count, concurrency, func(ctx context.Context, index int) (err error) {
		edits[index].Path, pointers[index], err = upload(ctx, index)
		return err
	})
	if err != nil {
		return err
	}
	var pack repogen.Pack
	for index, pointer := range pointers {
		edits[index].Blob = pack.AddBlob(pointer.Encode())
	}
	commit := load.NewCommit(&pack, a.Users[0], edits, a.branch.GetTip())
	return a.PushCommit(0, a.Users[0], a.branch, commit, pack.Encode())
}

// startClients starts the links and the file server, and clones. The caller must call stop, also after an error.
func (a *assetBenchmark) startClients(ctx context.Context) (stop func(), err error) {
	a.serverDirectory = filepath.Join(a.scratchDirectory, "server")
	server := httptest.NewServer(assets.NewFileServer(a.serverDirectory))
	stop = func() {
		for _, links := range []*relay.Relay{a.fastLinks, a.slowLinks} {
			if links != nil {
				links.Stop()
			}
		}
		server.Close()
	}
	var fastErr, slowErr error
	a.fastLinks, fastErr = relay.Start(netrouter.Options{})
	a.slowLinks, slowErr = relay.Start(netrouter.Options{})
	program, err := testbed.FindProgram(ctx, "git-causal", a.options.ClientExecutable, a.scratchDirectory)
	if err := errors.Join(err, fastErr, slowErr, os.Mkdir(a.serverDirectory, 0o700)); err != nil {
		return stop, err
	}
	clientCount := 0
	for teamIndex, team := range a.teams {
		for role, target := range []**assetClient{&team.artists[0], &team.artists[1], &team.buildMachine} {
			office := (teamIndex + role) % len(a.Offices)
			if *target, err = a.newClient(ctx, filepath.Dir(program), server.URL, office, clientCount%slowClientDivisor == 0); err != nil {
				return stop, err
			}
			clientCount++
		}
	}
	if err := a.slowLinks.SetBandwidth(slowBytesPerSecond); err != nil {
		return stop, err
	}
	slog.Info("cloning", "clients", clientCount)
	return stop, load.RunConcurrently(ctx, len(a.teams), len(a.teams), func(ctx context.Context, index int) error {
		return a.cloneForTeam(ctx, a.teams[index])
	})
}

// newClient returns a client whose one link leads to the replica of office, and to the file server at serverURL.
func (a *assetBenchmark) newClient(ctx context.Context, programDirectory, serverURL string, office int, isSlow bool) (*assetClient, error) {
	clone, err := a.newWorkingCopy(ctx, a.scratchDirectory, programDirectory, office)
	if err != nil {
		return nil, err
	}
	created := &assetClient{workingCopy: clone, links: a.fastLinks, isSlow: isSlow}
	if isSlow {
		created.links = a.slowLinks
	}
	if _, err := exec.LookPath(memoryProgram); err == nil {
		clone.memoryPath = filepath.Join(filepath.Dir(clone.directory), "peak-memory")
	}
	if clone.replicaURL, err = created.listen(a.Offices[office].URL); err != nil {
		return nil, err
	}
	clone.gitURL = clone.replicaURL + strings.TrimPrefix(clone.gitURL, a.Offices[office].URL)
	created.serverURL, err = created.listen(serverURL)
	return created, err
}

func (a *assetBenchmark) cloneForTeam(ctx context.Context, team *assetTeam) error {
	clients := team.listClients()
	err := load.RunConcurrently(ctx, len(clients), len(clients), func(ctx context.Context, index int) error {
		if err := clients[index].cloneDirectories(ctx, a.branch.Name, team.directory); err != nil {
			return err
		}
		for _, file := range team.files {
			if err := clients[index].checkFile(file.Path, file.oid); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	return team.buildMachine.runGit(ctx, []string{"config", "lfs.skipdownloaderrors", "false"})
}
