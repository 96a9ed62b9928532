package checkout

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io"
	"os/exec"
	"strings"

	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/history"
	"causal.example/causal/internal/git/oid"
)

// headUpdate is a prepared transaction of "git update-ref", which holds the locks of HEAD and its branch.
type headUpdate struct {
	repo      *gitrepo.Repository
	target    oid.ID
	subject   string
	command   *exec.Cmd
	requests  io.WriteCloser
	responses *bufio.Reader
}

// prepareHeadUpdate fails unless HEAD is still c.Head on c.Branch. The caller must close the result.
func prepareHeadUpdate(ctx context.Context, repo *gitrepo.Repository, target oid.ID) (*headUpdate, error) {
	return prepareHeadTransaction(ctx, repo, target, history.MoveSubjectPrefix+target.String())
}

// prepareHeadTransaction is prepareHeadUpdate with subject as the message in the reflog.
func prepareHeadTransaction(ctx context.Context, repo *gitrepo.Repository, target oid.ID, subject string) (*headUpdate, error) {
	var output strings.Builder
	command := repo.Git.NewCommand("update-ref", "-m", subject, "--stdin")
	command.Stderr = &output
	requests, requestError := command.StdinPipe()
	responses, responseError := command.StdoutPipe()
	if err := cmp.Or(requestError, responseError); err != nil {
		return nil, err
	}
	if err := command.Start(); err != nil {
		return nil, err
	}
	update := &headUpdate{repo, target, subject, command, requests, bufio.NewReader(responses)}
	isPrepared := update.sendRequest(fmt.Sprintf("start\nupdate HEAD %s %s\nprepare\n", target, repo.Head), "prepare: ok\n")
	head, err := repo.Refs.ReadHead(ctx)
	if err == nil && isPrepared && head.Branch == repo.Branch {
		return update, nil
	}
	update.close()
	return nil, cmp.Or(err, fmt.Errorf("another program moved HEAD away from %s on branch %s, or is moving it; repeat the command\n%s",
		repo.Head, repo.Branch, strings.TrimSpace(output.String())))
}

// sendRequest reports whether Git answered with expectedLine.
func (u *headUpdate) sendRequest(request, expectedLine string) bool {
	var line string
	_, err := io.WriteString(u.requests, request)
	for err == nil && line != expectedLine {
		line, err = u.responses.ReadString('\n')
	}
	return err == nil
}

func (u *headUpdate) commit(ctx context.Context) error {
	repo := u.repo
	if !u.sendRequest("commit\n", "commit: ok\n") {
		// A terminal's interrupt has ended the process, but the files are already installed.
		u.close()
		ref := "refs/heads/" + repo.Branch
		if repo.Branch == "" {
			ref = "HEAD"
		}
		err := repo.Git.Run(ctx, "update-ref", "-m", u.subject, ref, u.target.String(), repo.Head.String())
		if err != nil {
			return err
		}
	}
	repo.Head = u.target
	return nil
}

// close aborts the transaction, unless it is committed.
func (u *headUpdate) close() {
	// Every reply was checked when it was read, so the exit status adds nothing.
	_ = u.requests.Close()
	_ = u.command.Wait()
}

// MoveHead moves the current branch to target, and changes neither the index nor a file.
func MoveHead(ctx context.Context, repo *gitrepo.Repository, target oid.ID) error {
	update, err := prepareHeadUpdate(ctx, repo, target)
	if err != nil {
		return err
	}
	defer update.close()
	return update.commit(ctx)
}
