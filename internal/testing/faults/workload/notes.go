package workload

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/testing/bench/load"
	"causal.example/causal/internal/testing/faults/history"
)

const (
	sharedNoteBranch = "notes/shared"
	noteInterval     = 300 * time.Millisecond
	// gitStallSeconds ends a transfer by stock git that makes no progress.
	gitStallSeconds = "20"
)

var rejectionPattern = regexp.MustCompile(`\[remote rejected\] \(([a-z_]+): `)

// listNoteBranches returns one branch per replica, followed by the shared one.
func (w *Workload) listNoteBranches() []string {
	var branches []string
	for _, replica := range w.replicas {
		branches = append(branches, "notes/"+replica.name)
	}
	return append(branches, sharedNoteBranch)
}

// createGitRepository creates an empty bare repository whose origin is the session's replica.
func (s *session) createGitRepository(ctx context.Context, name string) (gitcli.Runner, error) {
	git := gitcli.Runner{Directory: filepath.Join(s.scratchDirectory, name)}.
		WithEnvironment("GIT_CONFIG_GLOBAL="+os.DevNull, "GIT_CONFIG_NOSYSTEM=1", "GIT_TERMINAL_PROMPT=0", "LC_ALL=C").
		WithSetting("remote.origin.url", strings.Replace(s.getClient().GetGitURL(), "://", "://"+s.user.Name+":"+s.user.Token+"@", 1)).
		WithSetting("http.lowSpeedLimit", "1").WithSetting("http.lowSpeedTime", gitStallSeconds).
		WithSetting("maintenance.auto", "false").WithSetting("gc.auto", "0").WithSetting("transfer.fsckObjects", "true")
	if err := os.MkdirAll(git.Directory, 0o700); err != nil {
		return git, err
	}
	return git, git.Run(ctx, "init", "--bare", "--quiet")
}

// writeNotes has stock git fetch and push mergeable files at the session's
// replica until isStopped. While that is cut off, its own branch comes to need
// a fast-forward, and the shared one a merge or, for the common file, a diverged ref.
func (s *session) writeNotes(ctx context.Context, isStopped func() bool) error {
	replicaName := s.replicas[s.replicaIndex].name
	git, err := s.createGitRepository(ctx, "notes-"+replicaName)
	if err != nil {
		return err
	}
	for !isStopped() && load.Sleep(ctx, noteInterval) == nil {
		branch, path := "notes/"+replicaName, replicaName+".txt"
		if s.isDrawn(0.6) {
			if branch = sharedNoteBranch; s.isDrawn(0.3) {
				path = "common.txt"
			}
		}
		if s.fetchBranch(ctx, git, branch).Code != history.Accepted {
			continue
		}
		revision, err := commitNote(ctx, git, branch, path, s.newID())
		if err != nil {
			return err
		}
		s.pushNote(ctx, git, branch, revision)
	}
	return nil
}

// fetchBranch adds the replica's tip to the local ref of the same name.
func (s *session) fetchBranch(ctx context.Context, git gitcli.Runner, branch string) *history.Operation {
	return s.attempt(ctx, request{history.Operation{Kind: history.KindFetch, Branch: branch}, func(context.Context, *history.Operation) error {
		if err := git.Run(ctx, "fetch", "--quiet", "origin", "+refs/heads/"+branch+":refs/heads/"+branch); err != nil {
			return api.Refusef(api.CodeUnavailable, "%v", err)
		}
		return nil
	}})
}

func commitNote(ctx context.Context, git gitcli.Runner, branch, path, text string) (revision string, err error) {
	data := fmt.Sprintf("data %d\n%s\n", len(text)+1, text)
	script := fmt.Sprintf("commit refs/heads/%s\nmark :1\ncommitter Writer <writer@example.com> %d +0000\n%sfrom refs/heads/%[1]s^0\nM 100644 inline %[4]s\n%[3]s\nget-mark :1\n",
		branch, time.Now().Unix(), data, path)
	return git.WithInput(script).Read(ctx, "fast-import", "--quiet")
}

func (s *session) pushNote(ctx context.Context, git gitcli.Runner, branch, revision string) {
	template := history.Operation{Kind: history.KindNote, RequestID: revision, Branch: branch}
	s.attempt(ctx, request{template, func(_ context.Context, operation *history.Operation) error {
		report, messages, err := git.Capture(ctx, "push", "--porcelain", "origin", revision+":refs/heads/"+branch)
		switch rejection := rejectionPattern.FindStringSubmatch(report); {
		case err == nil:
			operation.Revision, operation.IsProvisional = revision, isProvisional(messages)
			return nil
		case rejection != nil:
			return api.Refusef(api.Code(rejection[1]), "%s", messages)
		case strings.Contains(report, "[rejected]"):
			return api.Refusef(api.CodeRefMoved, "the branch moved after the fetch")
		default:
			return api.Refusef(api.CodeOutcomeUnknown, "%v", err)
		}
	}})
}
