// Package clonesetup configures a clone for Git, Git LFS and editor plugins.
package clonesetup

import (
	"context"
	"errors"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"al.essio.dev/pkg/shellescape"

	"causal.example/causal/api"
	"causal.example/causal/client"
	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/cli/user/connection"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gittransfer"
	"causal.example/causal/internal/cli/user/lockledger"
	"causal.example/causal/internal/cli/user/notice"
	"causal.example/causal/internal/cli/user/refusal"
	"causal.example/causal/internal/cli/user/remote"
	"causal.example/causal/internal/cli/user/rewrite"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/cli/user/workspace"
	"causal.example/causal/internal/cli/user/worktree"
	"causal.example/causal/internal/git/gitcli"
)

// Subcommands that Git calls, besides remote.CredentialSubcommand.
const (
	MergeDriverSubcommand  = "merge-driver"
	RemoteHelperSubcommand = "remote-helper"
)

// SetupOptions are the arguments of Setup.
type SetupOptions struct {
	// Credentials may be incomplete; see remote.Remote.FindCredentials.
	Credentials remote.Credentials
	// ReplicaURLs replace the list that the server gives.
	ReplicaURLs []string
	// ReplacesPushHook saves a stock push 3 s in a repository of 2.5M files. It is off by default, because
	// "git lfs install" then fails. Turn it on for users who push with Git. See journal/artist-cycle.md.
	ReplacesPushHook bool

	// skipsTokenStorage leaves the user's credential helpers unchanged.
	skipsTokenStorage bool
	// isFirstUse keeps a filter that skips downloads: the user has not asked for setup, and a build machine relies on that filter.
	isFirstUse bool
}

// SetupResult is the result of Setup and Clone.
type SetupResult struct {
	Directory   string   `json:"directory"`
	User        string   `json:"user"`
	ReplicaURLs []string `json:"replica_urls"`
	// OmittedDirectories are the top-level directories that a clone left out.
	OmittedDirectories []string `json:"omitted_directories,omitempty"`
}

// Setup configures the clone that contains directory. It can be repeated.
func Setup(ctx context.Context, directory string, options SetupOptions, reporter notice.Reporter) (SetupResult, error) {
	repo, origin, err := workspace.OpenClone(ctx, directory)
	if err != nil {
		return SetupResult{}, err
	}
	if err := RefuseUnsupportedPushURL(origin, repo.Remote); err != nil {
		return SetupResult{}, err
	}
	credentials, err := SignIn(ctx, origin, options)
	if err != nil {
		return SetupResult{}, err
	}
	if !options.skipsTokenStorage {
		err = origin.StoreCredentials(ctx, credentials)
	}
	if errors.Is(err, remote.ErrNotStored) {
		notice.NotifyInfo(reporter, "Your credential helper did not keep the token. "+
			"Add it there, or set "+remote.TokenVariable+"; otherwise Git asks for it each time.")
	} else if err != nil {
		return SetupResult{}, err
	}
	if err := origin.RecordOtherServers(ctx, repo.Remote, credentials); err != nil {
		return SetupResult{}, err
	}
	if repo.Config.Get(remote.ReplicaKey) == "" {
		if err := snapshot.RecordEditsBeforeSetup(ctx, repo); err != nil {
			return SetupResult{}, err
		}
	}
	if len(origin.ListTransferAgentOverrides()) > 0 {
		notice.NotifyInfo(reporter, "This clone turns "+remote.TransferAgentKey+" off for this server, which must store every LFS object.")
	}
	if err := configureClone(ctx, repo, origin, credentials.User); err != nil {
		return SetupResult{}, err
	}
	if err := installLFS(ctx, repo.Git, options.isFirstUse && snapshot.HasSkippingFilter(repo), reporter); err != nil {
		return SetupResult{}, err
	}
	if err := installPushHook(repo, options); err != nil {
		return SetupResult{}, err
	}
	if err := installIndexHook(repo, reporter); err != nil {
		return SetupResult{}, err
	}
	clone, err := workspace.OpenAs(ctx, directory, credentials, reporter)
	if err != nil {
		return SetupResult{}, err
	}
	if err := overrideForeignLFSURLs(ctx, clone.Repo, clone.Server, clone.Reporter); err != nil {
		return SetupResult{}, err
	}
	if err := updateUploadCheck(ctx, repo); err != nil {
		return SetupResult{}, err
	}
	// The view is for use offline. An empty repository has none.
	if _, err = lockledger.NewReconciler(clone.Repo, clone.Server, clone.Store, clone.Reporter).Connect(ctx); err == nil {
		_, err = lockledger.NewReconciler(clone.Repo, clone.Server, clone.Store, clone.Reporter).RefreshBranchView(ctx, func(ctx context.Context, scope string) error {
			return lockledger.RefreshView(ctx, clone.Server, clone.Store, scope)
		})
	}
	if code := api.GetCode(err); connection.IsOffline(err) || code == api.CodeUnknownBranch || code == api.CodeAmbiguousScope {
		err = nil
	}
	RecordIndex(ctx, clone.Repo, clone.Reporter)
	return SetupResult{Directory: repo.Root, User: credentials.GetAccountName(), ReplicaURLs: origin.ReplicaURLs}, err
}

// RefuseUnsupportedPushURL refuses a remote with a further push URL that is not HTTP. Git gives all to one remote helper.
func RefuseUnsupportedPushURL(origin *remote.Remote, remoteName string) error {
	pushURL := origin.FindUnsupportedPushURL(remoteName)
	if pushURL == "" {
		return nil
	}
	return advice.Refuse(refusal.CodeUsage, "Remote "+remoteName+" has a push URL that is not HTTP, which failover cannot serve.",
		advice.NewRemedy("Make it a remote of its own, and push to that separately", advice.Script{{"git", "remote", "add", "--", remoteName + "-mirror", pushURL}}, advice.Script{{"git", "config", "--fixed-value", "--unset-all", "remote." + remoteName + ".pushurl", pushURL}},
			advice.Run("git causal setup")))
}

// SignIn returns credentials that the server accepts, and completes origin's replicas.
func SignIn(ctx context.Context, origin *remote.Remote, options SetupOptions) (remote.Credentials, error) {
	if len(options.ReplicaURLs) > 0 {
		origin.ReplicaURLs = origin.ReplicaURLs[:1]
	}
	if err := origin.AddReplicas(options.ReplicaURLs); err != nil {
		return remote.Credentials{}, advice.Refuse(refusal.CodeUsage, "A replica's URL must start with http:// or https://.")
	}
	credentials, server, err := tryCredentials(ctx, origin, options.Credentials)
	if api.GetCode(err) == api.CodeUnauthenticated && credentials.Token != "" && options.Credentials.Token == "" {
		// Forgetting a stored token that was refused makes Git ask for a new one.
		if err = origin.EraseCredentials(ctx, credentials); err == nil {
			credentials, server, err = tryCredentials(ctx, origin, options.Credentials)
		}
	}
	if err != nil || len(options.ReplicaURLs) > 0 {
		return credentials, err
	}
	replicas, err := server.ListReplicas(ctx)
	for _, replica := range replicas {
		// A token that the user sends encrypted is never sent in clear.
		if err == nil && (strings.HasPrefix(replica.URL, "https:") || strings.HasPrefix(origin.ReplicaURLs[0], "http:")) {
			err = origin.AddReplicas([]string{replica.URL})
		}
	}
	return credentials, err
}

func tryCredentials(ctx context.Context, origin *remote.Remote, given remote.Credentials) (remote.Credentials, *client.Client, error) {
	credentials, err := origin.FindCredentials(ctx, given, true)
	if err != nil {
		return credentials, nil, workspace.ExplainMissingCredentials(err)
	}
	server, err := origin.NewClient(ctx, credentials)
	if err == nil {
		_, _, err = server.ListScopes(ctx)
	}
	return credentials, server, err
}

func configureClone(ctx context.Context, repo *gitrepo.Repository, origin *remote.Remote, user string) error {
	program, err := FindProgram()
	if err != nil {
		return err
	}
	values := planSettings(repo.Config, program, repo.Remote, user, origin.ReplicaURLs)
	for _, key := range origin.ListLockVerifyKeys() {
		values[key] = []string{"false"}
	}
	for _, key := range origin.ListTransferAgentOverrides() {
		values[key] = []string{""}
	}
	if err := origin.WidenRefspecs(ctx, repo.Remote); err != nil {
		return err
	}
	if err := origin.InstallOwnHelper(ctx, program); err != nil {
		return err
	}
	if err := origin.RemoveURLCredentials(ctx, repo.Remote); err != nil {
		return err
	}
	if err := origin.RedirectLFS(ctx, repo.Remote, origin.ReplicaURLs[0]); err != nil {
		return err
	}
	if err := rewrite.AddLocalAttribute(repo, lockableMacro); err != nil {
		return err
	}
	// The alias sorts first, so an interrupted setup never leaves a remote without its helper.
	for _, key := range slices.Sorted(maps.Keys(values)) {
		if slices.Equal(repo.Config.GetAll(key), values[key]) {
			continue
		}
		if err := repo.Git.WriteConfig(ctx, key, values[key]...); err != nil {
			return err
		}
	}
	return nil
}

// installLFS configures the LFS filter and hooks. It leaves the user's own hooks, and a global hook directory, alone.
func installLFS(ctx context.Context, git gitcli.Runner, skipsSmudge bool, reporter notice.Reporter) error {
	if git.Run(ctx, "lfs", "version") != nil {
		return advice.Refuse(refusal.CodeUsage, advice.NewRemedy("Git LFS is not installed. Get it from https://git-lfs.com, then run", advice.Run("git causal setup")))
	}
	if err := git.Run(ctx, "lfs", "install", "--local", "--skip-repo", "--skip-smudge="+strconv.FormatBool(skipsSmudge)); err != nil {
		return err
	}
	// It fails if the key is not set.
	scope, _ := git.Read(ctx, "config", "--show-scope", "core.hookspath")
	isShared := scope != "" && !strings.HasPrefix(scope, "local\t") && !strings.HasPrefix(scope, "worktree\t")
	if !isShared && git.Run(ctx, "lfs", "update") == nil {
		return nil
	}
	// Of its hooks only pre-push is needed, which it installs first.
	hookPath, err := git.Read(ctx, "rev-parse", "--path-format=absolute", "--git-path", "hooks/pre-push")
	if hook, _ := os.ReadFile(hookPath); !strings.Contains(string(hook), "lfs pre-push") {
		message := advice.Message{
			"The Git LFS hooks were not installed, because other hooks are in the way.",
			advice.NewRemedy("See what to add to them", advice.Run("git lfs update --manual")),
		}
		if isShared {
			message = advice.Message{
				"The Git LFS hooks were not installed, because all of your repositories share core.hooksPath.",
				advice.NewRemedy("A stock push needs them. Install them there", advice.Run("git lfs update")),
			}
		}
		notice.NotifyInfo(reporter, message)
	}
	return err
}

func installPushHook(repo *gitrepo.Repository, options SetupOptions) error {
	if !options.ReplacesPushHook {
		return nil
	}
	program, err := FindProgram()
	if err != nil {
		return err
	}
	return gittransfer.InstallPushHook(repo, program)
}

// FindProgram returns this program as a shell word. It is an absolute path,
// because editors often run Git with another PATH. The path on PATH is preferred,
// as package managers keep it valid across upgrades.
func FindProgram() (string, error) {
	program, err := os.Executable()
	if err != nil {
		return "", err
	}
	if linked, err := exec.LookPath("git-causal"); err == nil && filepath.IsAbs(linked) && worktree.IsSameFile(linked, program) {
		program = linked
	}
	return shellescape.Quote(filepath.ToSlash(program)), nil
}

// lockableMacro gives every lockable file the merge driver, so that Git does not merge lockable text by line.
const lockableMacro = "[attr]lockable merge=lfs"

// planSettings returns the values that setup gives each key. program is this program as a shell word.
func planSettings(config gitcli.Config, program, remoteName, user string, replicaURLs []string) map[string][]string {
	remoteKey := "remote." + remoteName
	values := map[string][]string{
		remote.UserKey:     {user},
		remote.ReplicaKey:  replicaURLs,
		"merge.lfs.name":   {"keep the later edit of a locked file"},
		"merge.lfs.driver": {strings.ReplaceAll(program, "%", "%%") + " " + MergeDriverSubcommand + " -- %A %B %P %O"},
		// Git runs a remote helper as a subcommand, so an alias needs no second program.
		"alias.remote-" + remote.HelperName: {"!" + program + " " + RemoteHelperSubcommand + " --"},
		remoteKey + ".vcs":                  {remote.HelperName},
	}
	for _, setting := range append(workspace.ListMissingIdentity(config, user), workspace.LFSSettings...) {
		values[setting.Key] = []string{setting.Value}
	}
	// Only version 2 has stale marks. It is Git's default, unless the user's configuration says otherwise.
	if config.Get("protocol.version") != "" {
		values["protocol.version"] = []string{"2"}
	}
	// Git turns "git causal --help" into a request for the manual page git-causal, which it passes to this viewer.
	if config.Get("man.viewer") == "" || config.Get("man.viewer") == "causal" {
		values["man.viewer"] = []string{"causal"}
		values["man.causal.cmd"] = []string{`show() { if [ "$1" = git-causal ]; then ` + program + ` --help; else man "$1"; fi; }; show`}
	}
	if config.Get(gitrepo.LongPathsKey) == "" {
		values[gitrepo.LongPathsKey] = []string{"true"}
	}
	return values
}
