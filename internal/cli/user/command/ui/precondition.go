package ui

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io/fs"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/changeset"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/refusal"
)

// headState identifies HEAD. Branch is empty if it is detached.
type headState struct {
	Branch string `json:"branch"`
	Commit string `json:"commit,omitempty"`
}

func readHeadState(ctx context.Context, repo *gitrepo.Repository) headState {
	head, _ := repo.Refs.ReadHead(ctx) // Each command reports the error.
	return headState{Branch: api.EncodePath(head.Branch), Commit: head.Commit.String()}
}

// precondition is the state of the working copy that a click was meant for. The page can lag behind
// a terminal, a result stays on it until it is dismissed, and a job can wait long for the one before it.
type precondition struct {
	// head has a commit only for a remedy of a finished job. After HEAD has moved, that could publish or reset other commits.
	head headState
	// infosByPath has the files of a submit at the click. The value of an absent file is nil.
	infosByPath map[string]fs.FileInfo
	// changesDigest is that of the status on the page, for a submit of all changes, which names no file. Otherwise it is nil.
	changesDigest *string
}

// digestChanges identifies the changes among files, with the size and mtime of each working file.
func digestChanges(repo *gitrepo.Repository, files []fileReport) string {
	digest := sha256.New()
	for _, file := range files {
		if file.Change == changeset.ChangeNone {
			continue
		}
		fmt.Fprintf(digest, "\n%q %v", file.Path, file.Change)
		if info, err := repo.GetWorktree().Lstat(api.DecodePath(file.Path)); err == nil {
			fmt.Fprintf(digest, " %d %d", info.Size(), info.ModTime().UnixNano())
		}
	}
	return hex.EncodeToString(digest.Sum(nil))
}

func newPrecondition(repo *gitrepo.Repository, request jobRequest) precondition {
	result := precondition{head: request.Head, infosByPath: map[string]fs.FileInfo{}}
	switch request.Action {
	case "submit-all":
		result.changesDigest = &request.ChangesDigest
	case "submit":
		for _, operand := range request.Operands {
			path := api.DecodePath(operand)
			result.infosByPath[path], _ = repo.GetWorktree().Lstat(path)
		}
	}
	return result
}

// checkWorkingCopy returns a refusal, or the zero value if p holds.
func (p precondition) checkWorkingCopy(ctx context.Context, repo *gitrepo.Repository, readStatus func(mayLockIndex bool) (statusResult, string)) messages {
	switch head := readHeadState(ctx, repo); {
	case head.Branch != p.head.Branch:
		return messages{Code: refusal.CodeUsage, Message: "That button was for another branch than the one that you are on. Nothing was done."}
	case p.head.Commit != "" && head.Commit != p.head.Commit:
		return messages{Code: refusal.CodeUsage, Message: "Your branch has changed since that button was offered. Nothing was done. Repeat the action that led to it."}
	}
	for path, old := range p.infosByPath {
		info, _ := repo.GetWorktree().Lstat(path)
		if (info == nil) != (old == nil) || info != nil && (info.Size() != old.Size() || !info.ModTime().Equal(old.ModTime())) {
			message := fmt.Sprintf("%s has changed since you clicked Submit. Nothing was submitted. Check it, and submit again.", explain.FormatName(path))
			return messages{Code: refusal.CodeLocalEdits, Message: message}
		}
	}
	if p.changesDigest == nil {
		return messages{}
	}
	switch status, _ := readStatus(false); {
	case status.Code != "":
		return status.messages
	case digestChanges(repo, status.Files) != *p.changesDigest:
		return messages{Code: refusal.CodeLocalEdits, Message: "Your changes differ from those that the page showed. Nothing was submitted. Check them, and submit again."}
	}
	return messages{}
}
