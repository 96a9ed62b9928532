// Package ui is "git causal ui": one process per working copy, which serves the artist's page on loopback.
//
// It changes nothing itself. Each action runs a command of this program with --json, as a child process, and the
// page's status is the output of "git causal status". File events and the feed only say when to ask again.
package ui

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/signal"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/gofrs/flock"
	"github.com/pkg/browser"
	"github.com/spf13/cobra"

	"causal.example/causal/internal/cli/user/invocation"
	"causal.example/causal/internal/cli/user/notice"
	"causal.example/causal/internal/cli/user/output"
	"causal.example/causal/internal/cli/user/workspace"
	"causal.example/causal/internal/timing"
)

const (
	// The launch file redirects to the page. The browser gets its path, because other users can read a process's arguments.
	launchPrefix, launchSuffix = `<!doctype html><meta http-equiv="refresh" content="0;url=`, `">`
	launchRetryInterval        = 100 * time.Millisecond
	readHeaderTimeout          = time.Minute
)

// Result is printed once the page is served.
type Result struct {
	URL string `json:"url"`
}

// NewCommand returns the command with its flags.
func NewCommand(a *invocation.Invocation) *cobra.Command {
	var skipsBrowser bool
	command := &cobra.Command{
		Use:   "ui",
		Short: "Lock, review and submit files in your browser",
		Args:  cobra.NoArgs,
		RunE: a.InClone(func(ctx context.Context, clone *workspace.Workspace, _ []string) error {
			ctx, stop := signal.NotifyContext(ctx, syscall.SIGHUP)
			defer stop()
			return serveOnce(ctx, clone, func(url, launchPath string) error {
				err := output.PrintResult(a.Printer, Result{url}, func(w *output.TextWriter, result Result) { w.Printf("%s", result.URL) })
				if browser.Stdout = io.Discard; !skipsBrowser {
					// An opener may run as long as the browser. If it fails, the user has the URL.
					go func() { _ = browser.OpenFile(launchPath) }()
					timing.Sleep(ctx, launchRetryInterval)
				}
				return err
			})
		}),
	}
	command.Flags().BoolVar(&skipsBrowser, "no-browser", false, "only print the URL of the page")
	return command
}

// serveOnce serves the page until ctx ends. If another process serves this working copy, it announces that one's page and returns.
func serveOnce(ctx context.Context, clone *workspace.Workspace, announce func(url, launchPath string) error) error {
	launchPath := filepath.Join(clone.Repo.GitDirectory, "causal-ui.html")
	lock := flock.New(filepath.Join(clone.Repo.GitDirectory, "causal-ui.flock"))
	for {
		isFirst, err := lock.TryLock()
		if err != nil {
			return err
		} else if isFirst {
			break
		}
		content, _ := os.ReadFile(launchPath) // The other process may not have written it yet.
		if url, isComplete := strings.CutSuffix(strings.TrimPrefix(string(content), launchPrefix), launchSuffix); isComplete {
			notice.NotifyInfo(clone.Reporter, "Another process already serves this working copy.")
			return announce(url, launchPath)
		}
		if !timing.Sleep(ctx, launchRetryInterval) {
			return ctx.Err()
		}
	}
	defer lock.Close()
	_ = os.Remove(launchPath) // A killed process leaves it.
	defer os.Remove(launchPath)

	listener, err := listenAtLastPort(filepath.Join(clone.Repo.GitDirectory, "causal-ui.port"))
	if err != nil {
		return err
	}
	defer listener.Close()
	host, secret := listener.Addr().String(), rand.Text()
	url := "http://" + host + "/" + secret + "/"
	if err := os.WriteFile(launchPath, []byte(launchPrefix+url+launchSuffix), 0o600); err != nil {
		return err
	}
	monitor, stop := startMonitor(ctx, clone)
	defer stop()
	if err := announce(url, launchPath); err != nil {
		return err
	}
	server := &http.Server{Handler: guardHandler(host, secret, newHandler(monitor)), ReadHeaderTimeout: readHeaderTimeout}
	context.AfterFunc(ctx, func() { _ = server.Close() })
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return fmt.Errorf("serve %s: %w", host, err)
	}
	return nil
}

// listenAtLastPort prefers the port that portPath has, because a browser grants notifications to one port only.
func listenAtLastPort(portPath string) (net.Listener, error) {
	content, _ := os.ReadFile(portPath)
	port, _ := strconv.Atoi(string(content)) // Port 0 is any free one.
	address := &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: port}
	listener, err := net.ListenTCP("tcp", address)
	if address.Port = 0; err != nil {
		if listener, err = net.ListenTCP("tcp", address); err != nil {
			return nil, err
		}
	}
	_ = os.WriteFile(portPath, []byte(strconv.Itoa(listener.Addr().(*net.TCPAddr).Port)), 0o600) // It is only a preference.
	return listener, nil
}
