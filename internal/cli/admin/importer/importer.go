// Package importer copies an existing Git and Git LFS repository to a server.
//
// It uploads the LFS objects, then pushes all branches, tags and notes in one
// atomic push, which the server adopts. Running it again resumes: the server
// asks only for the objects and refs that it lacks. The source is never changed.
package importer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
	"golang.org/x/term"

	"causal.example/causal/api"
	"causal.example/causal/client"
	"causal.example/causal/internal/git/gitcli"
)

// scopesPerPushOption keeps a push option within one packet of the Git protocol.
const scopesPerPushOption = 100

// Options describes one import.
type Options struct {
	// Source is the directory of a repository, normally from "git clone --mirror".
	Source string
	// DefaultBranch is the source branch that becomes api.DefaultBranch. If it
	// is empty, that is the branch of the same name, or else the source's HEAD.
	DefaultBranch    string
	IsDryRun         bool
	AllowsMissingLFS bool
	// Overwrites lets a trunk's new edits pass over locks and unlanded edits on the server.
	Overwrites bool
	// Scopes has elements of the form PATTERN:SCOPE. See api.PushOptionImportScopes.
	Scopes []string
	// UploadCount is the number of concurrent LFS uploads.
	UploadCount int
	Server      client.Config
	// Report receives the server's findings, and Progress everything else.
	Report, Progress io.Writer
}

// Run performs the import.
func Run(ctx context.Context, options Options) error {
	server, err := client.New(options.Server)
	if err != nil {
		return err
	}
	if _, _, err := server.GetRepository(ctx); err != nil {
		return err
	}
	if format, err := readGit(ctx, options.Source, "rev-parse", "--show-object-format"); err != nil {
		return err
	} else if format != "sha1" {
		return fmt.Errorf("%s names its objects by %s, and this server only by sha1; convert it, which changes every commit id:\n"+
			"  git init --bare --object-format=sha1 NEW\n  git -C SOURCE fast-export --all --signed-tags=strip | git -C NEW fast-import\n"+
			"Then copy the source's lfs directory into NEW, and import that", options.Source, format)
	}
	refspecs, err := listRefspecs(ctx, options)
	if err != nil {
		return err
	}
	if options.IsDryRun {
		return pushRefs(ctx, server.GetGitURL(), refspecs, options)
	}
	upload, err := newLFSUpload(ctx, server, options)
	if err != nil {
		return err
	}
	sentCount, err := upload.sendAbsentObjects(ctx)
	if err != nil {
		return err
	}
	fmt.Fprintf(options.Report, "LFS objects: %d (%s), of which %d were uploaded now.\n",
		upload.objectCount, humanize.IBytes(uint64(upload.totalSize)), sentCount)
	if err := pushRefs(ctx, server.GetGitURL(), refspecs, options); err != nil {
		return err
	}
	// The push has not required any object, and a garbage collection may have deleted uploads before it referred to them.
	if options.AllowsMissingLFS {
		if sentCount, err = upload.sendAbsentObjects(ctx); err != nil {
			return err
		}
		if sentCount > 0 {
			fmt.Fprintf(options.Report, "The server had lost %d of the uploaded LFS objects. They were uploaded again, and are not missing.\n", sentCount)
		}
	}
	_, err = fmt.Fprintln(options.Report, "The server has every branch and tag of the source.")
	return err
}

func readGit(ctx context.Context, source string, arguments ...string) (string, error) {
	output, err := gitcli.Runner{}.Read(ctx, append([]string{"-C", source}, arguments...)...)
	if gitError, ok := errors.AsType[*gitcli.Error](err); ok {
		return "", fmt.Errorf("read the repository in %s (make one with: git clone --mirror URL): %s", source, gitError.Output)
	}
	return strings.TrimSpace(output), err
}

// listRefspecs maps the source's refs to the server's.
func listRefspecs(ctx context.Context, options Options) ([]string, error) {
	// Git searches the parents of a directory that is no repository, such as an uninitialized submodule.
	subdirectory, err := readGit(ctx, options.Source, "rev-parse", "--show-prefix")
	if err != nil {
		return nil, err
	}
	if subdirectory != "" {
		return nil, fmt.Errorf("%s is no repository, but the directory %s of another: name the top of a clone, or a mirror", options.Source, subdirectory)
	}
	const prefix = api.BranchRefPrefix
	listing, err := readGit(ctx, options.Source, "for-each-ref", "--format=%(objectname) %(refname)", prefix, remoteTrackingPrefix)
	if err != nil {
		return nil, err
	}
	tips := map[string]string{}
	for line := range strings.Lines(listing) {
		tip, name, _ := strings.Cut(strings.TrimSuffix(line, "\n"), " ")
		tips[name] = tip
	}
	if err := checkRemoteTrackingRefs(ctx, options.Source, tips); err != nil {
		return nil, err
	}
	refspecs := []string{"refs/heads/*:refs/heads/*", "refs/tags/*:refs/tags/*", "refs/notes/*:refs/notes/*"}
	target, source := prefix+api.DefaultBranch, prefix+options.DefaultBranch
	if options.DefaultBranch == "" {
		if source = target; tips[target] == "" {
			source, _ = readGit(ctx, options.Source, "symbolic-ref", "HEAD") // A detached HEAD is reported below.
		}
	}
	switch {
	case tips[source] == "":
		return nil, fmt.Errorf("%s has no default branch %q; name one with --default-branch", options.Source, strings.TrimPrefix(source, prefix))
	case source == target:
		return refspecs, nil
	case tips[target] != "":
		return nil, fmt.Errorf("%s already has a branch %s; rename it there first", options.Source, api.DefaultBranch)
	}
	fmt.Fprintf(options.Progress, "Branch %s becomes %s.\n", strings.TrimPrefix(source, prefix), api.DefaultBranch)
	return append(refspecs, "^"+source, source+":"+target), nil
}

func pushRefs(ctx context.Context, url string, refspecs []string, options Options) error {
	arguments := []string{"-C", options.Source, "push", "--atomic", "--no-verify", "--porcelain", "-o", api.PushOptionImport}
	if file, isFile := options.Progress.(*os.File); isFile && term.IsTerminal(int(file.Fd())) {
		arguments = append(arguments, "--progress")
	}
	if options.IsDryRun {
		arguments = append(arguments, "-o", api.PushOptionImport+"="+api.ImportDryRun)
	}
	if options.Overwrites {
		arguments = append(arguments, "-o", api.PushOptionOverwrite)
	}
	if options.AllowsMissingLFS {
		arguments = append(arguments, "-o", api.PushOptionImport+"="+api.ImportAllowMissingLFS)
	}
	for assignments := range slices.Chunk(options.Scopes, scopesPerPushOption) {
		arguments = append(arguments, "-o", api.PushOptionImportScopes+"="+strings.Join(assignments, " "))
	}
	git := gitcli.Runner{}.WithEnvironment("GIT_TERMINAL_PROMPT=0").WithBasicAuthorization(url, options.Server.User, options.Server.Token)
	// Go's TLS client reads SSL_CERT_FILE, and a Git with GnuTLS does not.
	if path := os.Getenv("SSL_CERT_FILE"); path != "" && os.Getenv("GIT_SSL_CAINFO") == "" {
		git = git.WithEnvironment("GIT_SSL_CAINFO=" + path)
	}
	command := git.NewCommand(append(append(arguments, "--", url), refspecs...)...)
	var refStatuses bytes.Buffer
	command.Stdout = &refStatuses
	stderr, err := command.StderrPipe()
	if err != nil {
		return err
	}
	if err := command.Start(); err != nil {
		return fmt.Errorf("run git: %w", err)
	}
	// A push changes nothing in the source, so it is safe to kill.
	defer context.AfterFunc(ctx, func() { _ = command.Process.Kill() })()
	pushErr := errors.Join(splitGitOutput(stderr, options.Report, options.Progress), command.Wait())
	return interpretRefStatuses(refStatuses.String(), pushErr, options)
}

// interpretRefStatuses reads the output of "git push --porcelain".
func interpretRefStatuses(refStatuses string, pushErr error, options Options) error {
	if pushErr == nil {
		if options.IsDryRun {
			fmt.Fprintln(options.Report, "The import would change no ref.")
		}
		return nil
	}
	for line := range strings.Lines(refStatuses) {
		rejection, isRejected := strings.CutPrefix(strings.TrimSpace(line), "!\t")
		switch {
		case !isRejected || strings.Contains(rejection, "atomic push failed"):
		case strings.Contains(rejection, "("+string(api.CodeDryRun)+":"):
			return nil
		case strings.Contains(rejection, "("+string(api.CodeMissingObject)+":"):
			return errors.New("no ref was imported, because objects are missing; run \"git lfs fetch --all\" in the source " +
				"and import again, or pass --allow-missing-lfs if they are lost")
		default:
			return fmt.Errorf("no ref was imported: %s", strings.ReplaceAll(rejection, "\t", " "))
		}
	}
	return fmt.Errorf("git push failed; run the import again to resume: %w", pushErr)
}
