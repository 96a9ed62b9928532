package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"time"

	"causal.example/causal/internal/testing/bench/load"
	"causal.example/causal/internal/testing/bench/machine"
	"causal.example/causal/internal/testing/bench/protocol"
	"causal.example/causal/internal/testing/bench/repogen"
	"causal.example/causal/internal/testing/bench/report"
)

const (
	giteaAdmin      = "owner"
	giteaRepository = "/" + giteaAdmin + "/game"
	giteaUserCount  = 100
	// giteaLockRate is a rate that Gitea sustains, which the scales' rates are not.
	giteaLockRate = 50

	giteaPusherCount     = 16
	giteaPushesPerPusher = 10
)

// giteaConfig takes the user, the directory and the port. It stays on loopback, makes no outside
// request, and caches every token, since verifying one costs thousands of hashes.
const giteaConfig = `RUN_USER = %[1]s
RUN_MODE = prod
WORK_PATH = %[2]s
[server]
HTTP_ADDR = 127.0.0.1
HTTP_PORT = %[3]s
ROOT_URL = http://127.0.0.1:%[3]s/
OFFLINE_MODE = true
DISABLE_SSH = true
LFS_START_SERVER = true
[database]
DB_TYPE = sqlite3
SQLITE_JOURNAL_MODE = WAL
SQLITE_TIMEOUT = 30000
[security]
INSTALL_LOCK = true
SUCCESSFUL_TOKENS_CACHE_SIZE = 1000
[picture]
DISABLE_GRAVATAR = true
ENABLE_FEDERATED_AVATAR = false
[cron.update_checker]
ENABLED = false
[actions]
ENABLED = false
[log]
MODE = file
LEVEL = Warn
`

// gitea is one server in the first office.
type gitea struct {
	*server
	address  string
	password string
}

// scopedLocks keeps scopes apart by a path prefix, since Gitea's locks span all branches.
type scopedLocks struct{ *protocol.Endpoint }

// Lock implements load.LockService.
func (s scopedLocks) Lock(user *protocol.User, request protocol.LockRequest) (string, error) {
	request.Path = request.Scope + "/" + request.Path
	return s.Endpoint.Lock(user, request)
}

func (c *comparison) measureGitea(ctx context.Context, result *report.Report) error {
	cores := slices.Concat(c.cores...)
	result.Setup.ReplicaCount, result.Setup.CoresPerReplica = 1, len(cores)
	instance, err := c.startGitea(cores)
	if err != nil {
		return err
	}
	defer instance.kill()
	target := load.Target{IsLockOnly: true}
	if target.Users, err = instance.createAccounts(ctx); err != nil {
		return err
	}
	for index, name := range officeNames {
		address := instance.address
		if c.hasLinks() && index > 0 {
			if address, err = c.listenAcrossLink(index, 0, address); err != nil {
				return err
			}
		}
		endpoint, err := protocol.NewEndpoint("http://"+address+giteaRepository+".git", len(officeNames))
		if err != nil {
			return err
		}
		target.Offices = append(target.Offices, load.Office{Name: name, Locks: scopedLocks{endpoint}, Endpoint: endpoint})
	}
	driver, processes, workload := load.NewDriver(target, c.repository), listProcesses(instance.server), c.workload
	workload.LockRate = giteaLockRate
	if c.isSelected(benchmarkCrunch) {
		if err := addLatencyRun(ctx, result, driver, workload, processes); err != nil {
			return err
		}
	}
	if c.isSelected(benchmarkSaturate) {
		if err := result.AddSaturation(ctx, driver, "gitea", giteaLockRate, processes); err != nil {
			return err
		}
	}
	if !c.isSelected(benchmarkPush) {
		return nil
	}
	return measureGiteaPushes(ctx, result, driver)
}

// measureGiteaPushes pushes one-file commits to separate branches of the generated repository.
func measureGiteaPushes(ctx context.Context, result *report.Report, driver *load.Driver) error {
	artist, trunk := driver.Users[0], driver.GetMain().GetTip()
	if err := driver.PushBatches(ctx, artist, driver.Repository.Batches[:1]); err != nil {
		return err
	}
	branches := make([]*load.Branch, giteaPusherCount)
	for index := range branches {
		branches[index] = load.NewBranch("pusher"+strconv.Itoa(index), trunk)
		if err := driver.CreateBranch(0, artist, branches[index].Name, trunk.ID, new(repogen.Pack).Encode()); err != nil {
			return err
		}
	}
	start := time.Now()
	err := load.RunConcurrently(ctx, len(branches), len(branches), func(_ context.Context, index int) error {
		for range giteaPushesPerPusher {
			path := driver.Repository.GetPath(driver.Repository.AssetCount + index)
			commit, pack := load.NewFileCommit(branches[index].GetTip(), artist, path, driver.NewText())
			if err := driver.PushCommit(0, artist, branches[index], commit, pack); err != nil {
				return err
			}
		}
		return nil
	})
	result.AddFigure(fmt.Sprintf("one-file pushes on %d branches", len(branches)), giteaPusherCount*giteaPushesPerPusher/time.Since(start).Seconds(), "/s")
	return err
}

// findGiteaAccount returns the current account, or "nobody" for root, as whom Gitea refuses to run.
func findGiteaAccount() (*user.User, *syscall.Credential, error) {
	if os.Geteuid() != 0 {
		account, err := user.Current()
		return account, nil, err
	}
	account, err := user.Lookup("nobody")
	if err != nil {
		return nil, nil, err
	}
	credential := &syscall.Credential{}
	_, err = fmt.Sscan(account.Uid+" "+account.Gid, &credential.Uid, &credential.Gid)
	return account, credential, err
}

func (c *comparison) startGitea(cores machine.Cores) (_ *gitea, err error) {
	instance := &gitea{password: rand.Text()}
	if instance.address, err = findFreeAddress(); err != nil {
		return nil, err
	}
	account, credential, err := findGiteaAccount()
	if err != nil {
		return nil, err
	}
	directory := filepath.Join(c.scratchDirectory, "gitea")
	configPath := filepath.Join(directory, "app.ini")
	_, port, _ := net.SplitHostPort(instance.address)
	if err := os.Mkdir(directory, 0o700); err != nil {
		return nil, err
	}
	if err := os.WriteFile(configPath, fmt.Appendf(nil, giteaConfig, account.Username, directory, port), 0o600); err != nil {
		return nil, err
	}
	if credential != nil {
		owner, group := int(credential.Uid), int(credential.Gid)
		if err := errors.Join(os.Chmod(c.scratchDirectory, 0o711), os.Chown(directory, owner, group), os.Chown(configPath, owner, group)); err != nil {
			return nil, err
		}
	}
	program, err := exec.LookPath(c.giteaPath)
	if err != nil {
		return nil, err
	}
	if program, err = filepath.Abs(program); err != nil {
		return nil, err
	}
	newGiteaCommand := func(arguments ...string) *exec.Cmd {
		command := newCommand(cores, append([]string{program, "--config", configPath}, arguments...)...)
		command.Dir, command.SysProcAttr.Credential = directory, credential
		command.Env = []string{"HOME=" + directory, "USER=" + account.Username, "PATH=" + os.Getenv("PATH")}
		return command
	}
	for _, arguments := range [][]string{
		{"migrate"},
		{"admin", "user", "create", "--admin", "--username", giteaAdmin, "--password", instance.password, "--email", "owner@studio.example"},
	} {
		if output, err := newGiteaCommand(arguments...).CombinedOutput(); err != nil {
			return nil, fmt.Errorf("gitea %s: %w: %s", arguments[0], err, output)
		}
	}
	instance.server, err = startServer("gitea", newGiteaCommand("web"))
	return instance, err
}

// callAPI sends a JSON request with the password that all accounts share, and returns the reply.
func (g *gitea) callAPI(ctx context.Context, login, method, route string, body map[string]any) ([]byte, error) {
	encoded, err := json.Marshal(body)
	if err != nil {
		return nil, err
	}
	request, err := http.NewRequestWithContext(ctx, method, "http://"+g.address+"/api/v1"+route, bytes.NewReader(encoded))
	if err != nil {
		return nil, err
	}
	request.SetBasicAuth(login, g.password)
	request.Header.Set("Content-Type", "application/json")
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	reply, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode >= http.StatusMultipleChoices {
		err = fmt.Errorf("%s %s: %s: %s", method, route, response.Status, reply)
	}
	return reply, err
}

func (g *gitea) createAccounts(ctx context.Context) ([]*protocol.User, error) {
	err := load.WaitUntil(ctx, startTimeout, func() error {
		_, err := g.callAPI(ctx, giteaAdmin, http.MethodPost, "/user/repos", map[string]any{"name": "game", "private": true})
		return err
	})
	if err != nil {
		return nil, err
	}
	users := make([]*protocol.User, giteaUserCount)
	return users, load.RunConcurrently(ctx, len(users), 4, func(ctx context.Context, index int) error {
		name := "artist" + strconv.Itoa(index)
		account := map[string]any{"username": name, "email": name + "@studio.example", "password": g.password, "must_change_password": false}
		if _, err := g.callAPI(ctx, giteaAdmin, http.MethodPost, "/admin/users", account); err != nil {
			return err
		}
		if _, err := g.callAPI(ctx, giteaAdmin, http.MethodPut, "/repos"+giteaRepository+"/collaborators/"+name, map[string]any{"permission": "write"}); err != nil {
			return err
		}
		reply, err := g.callAPI(ctx, name, http.MethodPost, "/users/"+name+"/tokens", map[string]any{"name": "benchmark", "scopes": []string{"write:repository"}})
		if err != nil {
			return err
		}
		var token struct {
			Secret string `json:"sha1"`
		}
		err = json.Unmarshal(reply, &token)
		users[index] = protocol.NewUser(name, token.Secret)
		return err
	})
}
