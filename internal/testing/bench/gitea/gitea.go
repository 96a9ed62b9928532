// Package gitea runs a Gitea server as a baseline for the benchmarks.
package gitea

import (
	"bytes"
	"cmp"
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
	"strconv"
	"syscall"
	"time"

	"causal.example/causal/internal/testing/bench/load"
	"causal.example/causal/internal/testing/bench/protocol"
)

const (
	adminName = "owner"
	// RepositoryPath is that of the repository that CreateAccounts creates, without ".git".
	RepositoryPath = "/" + adminName + "/game"
	startTimeout   = time.Minute
)

// configFormat takes the user, the directory and the port. It stays on loopback, makes no outside
// request, and caches every token, since verifying one costs thousands of hashes.
const configFormat = `RUN_USER = %[1]s
RUN_MODE = prod
WORK_PATH = %[2]s
[server]
HTTP_ADDR = 127.0.0.1
HTTP_PORT = %[3]s
ROOT_URL = http://127.0.0.1:%[3]s/
PUBLIC_URL_DETECTION = auto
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

// Server is a running Gitea.
type Server struct {
	Address  string
	Command  *exec.Cmd
	password string
}

// findAccount returns the current account, or "nobody" for root, as whom Gitea refuses to run.
func findAccount() (*user.User, *syscall.Credential, error) {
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

// Start runs program with its data below scratchDirectory. newCommand returns the command for a command line.
func Start(program, scratchDirectory string, newCommand func(commandLine ...string) *exec.Cmd) (*Server, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	instance := &Server{Address: listener.Addr().String(), password: rand.Text()}
	if err := listener.Close(); err != nil {
		return nil, err
	}
	account, credential, err := findAccount()
	if err != nil {
		return nil, err
	}
	directory := filepath.Join(scratchDirectory, "gitea")
	configPath := filepath.Join(directory, "app.ini")
	_, port, _ := net.SplitHostPort(instance.Address)
	if err := os.Mkdir(directory, 0o700); err != nil {
		return nil, err
	}
	if err := os.WriteFile(configPath, fmt.Appendf(nil, configFormat, account.Username, directory, port), 0o600); err != nil {
		return nil, err
	}
	if credential != nil {
		owner, group := int(credential.Uid), int(credential.Gid)
		if err := errors.Join(os.Chmod(scratchDirectory, 0o711), os.Chown(directory, owner, group), os.Chown(configPath, owner, group)); err != nil {
			return nil, err
		}
	}
	if program, err = exec.LookPath(program); err != nil {
		return nil, err
	}
	if program, err = filepath.Abs(program); err != nil {
		return nil, err
	}
	newGiteaCommand := func(arguments ...string) *exec.Cmd {
		command := newCommand(append([]string{program, "--config", configPath}, arguments...)...)
		command.SysProcAttr = cmp.Or(command.SysProcAttr, &syscall.SysProcAttr{})
		command.Dir, command.SysProcAttr.Credential = directory, credential
		command.Env = []string{"HOME=" + directory, "USER=" + account.Username, "PATH=" + os.Getenv("PATH")}
		return command
	}
	for _, arguments := range [][]string{
		{"migrate"},
		{"admin", "user", "create", "--admin", "--username", adminName, "--password", instance.password, "--email", "owner@studio.example"},
	} {
		if output, err := newGiteaCommand(arguments...).CombinedOutput(); err != nil {
			return nil, fmt.Errorf("gitea %s: %w: %s", arguments[0], err, output)
		}
	}
	instance.Command = newGiteaCommand("web")
	instance.Command.Stderr = os.Stderr
	return instance, instance.Command.Start()
}

// callAPI sends a JSON request with the password that all accounts share, and returns the reply.
func (g *Server) callAPI(ctx context.Context, login, method, route string, body map[string]any) ([]byte, error) {
	encoded, err := json.Marshal(body)
	if err != nil {
		return nil, err
	}
	request, err := http.NewRequestWithContext(ctx, method, "http://"+g.Address+"/api/v1"+route, bytes.NewReader(encoded))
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

// CreateAccounts waits for the server, and creates the repository with userCount writers.
func (g *Server) CreateAccounts(ctx context.Context, userCount int) ([]*protocol.User, error) {
	err := load.WaitUntil(ctx, startTimeout, func() error {
		_, err := g.callAPI(ctx, adminName, http.MethodPost, "/user/repos", map[string]any{"name": "game", "private": true})
		return err
	})
	if err != nil {
		return nil, err
	}
	users := make([]*protocol.User, userCount)
	return users, load.RunConcurrently(ctx, len(users), 4, func(ctx context.Context, index int) error {
		name := "artist" + strconv.Itoa(index)
		account := map[string]any{"username": name, "email": name + "@studio.example", "password": g.password, "must_change_password": false}
		if _, err := g.callAPI(ctx, adminName, http.MethodPost, "/admin/users", account); err != nil {
			return err
		}
		if _, err := g.callAPI(ctx, adminName, http.MethodPut, "/repos"+RepositoryPath+"/collaborators/"+name, map[string]any{"permission": "write"}); err != nil {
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

// Stop kills the server.
func (g *Server) Stop() {
	_ = g.Command.Process.Kill()
	_ = g.Command.Wait()
}
