// Package login is "git causal login". The server talks to the identity provider; this only waits for the token.
package login

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/url"
	"os"
	"strings"
	"time"

	"github.com/pkg/browser"
	"github.com/spf13/cobra"

	"causal.example/causal/api"
	"causal.example/causal/client"
	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/invocation"
	"causal.example/causal/internal/cli/user/notice"
	"causal.example/causal/internal/cli/user/output"
	"causal.example/causal/internal/cli/user/refusal"
	"causal.example/causal/internal/cli/user/remote"
	"causal.example/causal/internal/cli/user/workspace"
	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/timing"
)

const (
	pollInterval        = time.Second
	confirmationTimeout = 15 * time.Minute
)

type result struct {
	User      string    `json:"user"`
	ExpiresAt time.Time `json:"expires_at"`
}

// NewCommand returns the command with its flags.
func NewCommand(a *invocation.Invocation) *cobra.Command {
	command := &cobra.Command{
		Use:     "login [URL]",
		Short:   "Sign in through the browser, or with a device code",
		Long:    "Sign in with your studio's account, and give the token to Git's credential helper. In a clone, URL is not needed.",
		Example: "  git causal login https://git.example/game.git",
		Args:    cobra.MaximumNArgs(1),
	}
	skipsBrowser := command.Flags().Bool("no-browser", false, "only print the address and the code, to enter on another device")
	isReadOnly := command.Flags().Bool("read-only", false, "get a token that cannot lock or push")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		ctx := command.Context()
		origin, err := openRemote(ctx, arguments)
		if err != nil {
			return err
		}
		server, err := origin.NewClient(ctx, remote.Credentials{})
		if err != nil {
			return err
		}
		hostName, _ := os.Hostname() // It is only a label.
		request := api.DeviceSignInRequest{DeviceCode: rand.Text(), Label: "git causal login on " + hostName, IsReadOnly: *isReadOnly}
		reply, err := server.PollSignIn(ctx, request)
		if err != nil {
			return err
		}
		// A notice of --json would appear only at the end.
		command.PrintErrf("Open %+q and confirm the code %+q.\n", reply.VerificationURL, reply.UserCode)
		if !*skipsBrowser {
			go openBrowser(reply)
		}
		if reply, err = waitForToken(ctx, server, request); err != nil {
			return err
		}
		if err := storeToken(ctx, origin, remote.Credentials{User: reply.User, Token: reply.Token.Secret}, a.Printer); err != nil {
			return err
		}
		return output.PrintResult(a.Printer, result{reply.User, reply.Token.ExpiresAt}, func(w *output.TextWriter, signedIn result) {
			w.Printf("You are signed in as %s until %s.", signedIn.User, signedIn.ExpiresAt.Local().Format(time.DateOnly))
		})
	}
	return command
}

// storeToken stores credentials under the spelling of their user that Git asks for, or names the setting that hides them.
func storeToken(ctx context.Context, origin *remote.Remote, credentials remote.Credentials, reporter notice.Reporter) error {
	if user, source := origin.FindRequiredUser(ctx); strings.ToLower(user) == credentials.User {
		credentials.User = user
	} else if user != "" {
		notice.NotifyInfo(reporter, fmt.Sprintf("Git will not use this token while %s names the user %q. Change that to %q.", source, user, credentials.User))
	}
	if err := origin.StoreLogin(ctx, credentials); err != nil {
		return err
	}
	if found, _ := origin.FindCredentials(ctx, remote.Credentials{User: credentials.User}, false); found != credentials {
		notice.NotifyInfo(reporter, "Another token takes precedence. Remove it from "+remote.TokenVariable+", the remote's URL or http.extraHeader.")
	}
	return nil
}

// openRemote returns the remote that arguments name, or that of the current clone.
func openRemote(ctx context.Context, arguments []string) (*remote.Remote, error) {
	if len(arguments) == 0 {
		_, origin, err := workspace.OpenClone(ctx, "")
		if refused, isRefusal := errors.AsType[*api.Refusal](err); isRefusal {
			advice.Append(refused, advice.NewRemedy("Or name the server", advice.Run("git causal login URL")))
		}
		return origin, err
	}
	git := gitrepo.RestrictDiscovery(gitcli.Runner{})
	config, err := git.ReadConfig(ctx)
	if err != nil {
		return nil, err
	}
	origin, err := remote.New(ctx, git, config, arguments[0])
	if parsed, parseErr := url.Parse(arguments[0]); errors.Is(err, remote.ErrInvalidURL) && parseErr == nil {
		// A token is valid for the whole server, so a URL without a repository takes any name.
		origin, err = remote.New(ctx, git, config, parsed.JoinPath("any.git").String())
		if err == nil && origin.StoresTokensByPath(ctx) {
			return nil, advice.Refuse(refusal.CodeUsage, "Cannot sign in: credential.useHttpPath makes Git store a token for one repository, so the URL must name it.")
		}
	}
	if errors.Is(err, remote.ErrInvalidURL) {
		err = advice.Refuse(refusal.CodeUsage, "Cannot sign in: "+err.Error()+".")
	}
	return origin, err
}

// openBrowser ignores a failure, since the address is printed. The system would also open a file or a program that the server named.
func openBrowser(reply api.DeviceSignInReply) {
	if strings.HasPrefix(reply.VerificationURL, "https://") || strings.HasPrefix(reply.VerificationURL, "http://") {
		browser.Stdout, browser.Stderr = io.Discard, io.Discard
		_ = browser.OpenURL(reply.VerificationURL + "?code=" + url.QueryEscape(reply.UserCode))
	}
}

// waitForToken polls through failures of the network and changes of leader.
func waitForToken(ctx context.Context, server *client.Client, request api.DeviceSignInRequest) (reply api.DeviceSignInReply, err error) {
	for deadline := time.Now().Add(confirmationTimeout); time.Now().Before(deadline) && timing.Sleep(ctx, pollInterval); {
		if reply, err = server.PollSignIn(ctx, request); reply.Token.Secret != "" || err != nil && !client.IsRetryable(err) {
			return reply, err
		}
	}
	if err == nil {
		err = api.Refusef(api.CodeForbidden, "The code was not confirmed within %v. Run the command again.", confirmationTimeout)
	}
	return reply, err
}
