// Package commits stores commit objects as "git commit-tree" would, without moving any ref.
package commits

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"strings"
	"time"
	"unicode/utf8"

	"causal.example/causal/internal/cli/user/gitrepo/objectdb"
	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
)

// Writer stores commits in Objects.
type Writer struct {
	// Git signs commits. It also writes one whose identity, dates or encoding it has to guess, parse or repair.
	Git gitcli.Runner
	// Config is the configuration that Git sees.
	Config  gitcli.Config
	Objects *objectdb.DB
}

// IsSigningEnabled returns commit.gpgsign.
func (w Writer) IsSigningEnabled() bool { return w.Config.IsTrue("commit.gpgsign") }

// Create stores a commit by the current user. It is signed if commit.gpgsign is set.
func (w Writer) Create(ctx context.Context, tree oid.ID, message string, parents ...oid.ID) (oid.ID, error) {
	if w.IsSigningEnabled() {
		return runCommitTree(ctx, w.Git.WithInput(message), tree, parents, "-S")
	}
	return w.CreateUnsigned(ctx, tree, message, parents...)
}

// CreateUnsigned is Create for a commit that no branch will contain, so it never asks for a signing key.
func (w Writer) CreateUnsigned(ctx context.Context, tree oid.ID, message string, parents ...oid.ID) (oid.ID, error) {
	now := time.Now()
	author, hasAuthor := w.getSignature("author", now)
	committer, hasCommitter := w.getSignature("committer", now)
	if !hasAuthor || !hasCommitter || w.Config.Get("i18n.commitencoding") != "" || !utf8.ValidString(message) || strings.ContainsRune(message, 0) {
		return runCommitTree(ctx, w.Git.WithInput(message), tree, parents)
	}
	commit := object.Commit{Tree: tree, Parents: listDistinct(parents), Author: author, Committer: committer, Message: message}
	return w.Objects.WriteOne(object.TypeCommit, commit.Encode())
}

// getSignature returns the signature for role, "author" or "committer", in the precedence of git-commit-tree(1).
// isComplete is false if the environment has a date, or if no name or no address is set.
func (w Writer) getSignature(role string, now time.Time) (signature object.Signature, isComplete bool) {
	getField := func(name string) string {
		value, isSet := os.LookupEnv(strings.ToUpper("git_" + role + "_" + name))
		if !isSet {
			value = cmp.Or(w.Config.Get(role+"."+name), w.Config.Get("user."+name))
		}
		return strings.TrimFunc(value, func(r rune) bool { return r <= ' ' || strings.ContainsRune(`,:;<>"\'`, r) })
	}
	signature = object.Signature{Name: getField("name"), Email: getField("email"), Time: now}
	return signature, signature.Name != "" && signature.Email != "" && os.Getenv(strings.ToUpper("git_"+role+"_date")) == ""
}

func listDistinct(ids []oid.ID) (distinct []oid.ID) {
	isListed := map[oid.ID]bool{}
	for _, id := range ids {
		if !isListed[id] {
			isListed[id], distinct = true, append(distinct, id)
		}
	}
	return distinct
}

// runCommitTree takes the message from the input of git. "git commit-tree" ignores commit.gpgsign.
func runCommitTree(ctx context.Context, git gitcli.Runner, tree oid.ID, parents []oid.ID, options ...string) (oid.ID, error) {
	arguments := append([]string{"commit-tree", tree.String()}, options...)
	for _, parent := range parents {
		arguments = append(arguments, "-p", parent.String())
	}
	output, err := git.Read(ctx, arguments...)
	if err != nil {
		return oid.Zero, err
	}
	return oid.Parse(output)
}

// Copy stores a commit with the author and message of original. If commit.gpgsign is set, it is
// signed, and its committer is the current user, whose identity selects the key.
func (w Writer) Copy(ctx context.Context, original *object.Commit, tree oid.ID, parents ...oid.ID) (oid.ID, error) {
	if !w.IsSigningEnabled() {
		return w.CopyUnsigned(original, tree, parents...)
	}
	copied, err := w.rebaseCommit(original, tree, parents)
	if err != nil {
		return oid.Zero, err
	}
	git := w.Git.WithInput(copied.Message).WithSetting("i18n.commitEncoding", cmp.Or(copied.Encoding, "UTF-8")).WithEnvironment(
		"GIT_AUTHOR_NAME="+copied.Author.Name, "GIT_AUTHOR_EMAIL="+copied.Author.Email,
		"GIT_AUTHOR_DATE="+formatDate(copied.Author.Time), "GIT_COMMITTER_DATE="+formatDate(copied.Committer.Time))
	return runCommitTree(ctx, git, tree, parents, "-S")
}

// CopyUnsigned is Copy regardless of commit.gpgsign. Equal arguments give equal commits.
func (w Writer) CopyUnsigned(original *object.Commit, tree oid.ID, parents ...oid.ID) (oid.ID, error) {
	copied, err := w.rebaseCommit(original, tree, parents)
	if err != nil {
		return oid.Zero, err
	}
	return w.Objects.WriteOne(object.TypeCommit, copied.Encode())
}

func (w Writer) rebaseCommit(original *object.Commit, tree oid.ID, parents []oid.ID) (*object.Commit, error) {
	copied := *original
	copied.Tree, copied.Parents = tree, parents
	return &copied, copied.AdvanceCommitTime(w.Objects.ReadCommit)
}

func formatDate(date time.Time) string {
	return fmt.Sprintf("@%d %s", date.Unix(), date.Format("-0700"))
}

// GetCommitterEmail returns the address that the user's commits get.
func (w Writer) GetCommitterEmail(ctx context.Context) (string, error) {
	if committer, isComplete := w.getSignature("committer", time.Time{}); isComplete {
		return committer.Email, nil
	}
	identity, err := w.Git.Read(ctx, "var", "GIT_COMMITTER_IDENT")
	_, rest, _ := strings.Cut(identity, "<")
	email, _, _ := strings.Cut(rest, ">")
	return email, err
}

// CreateDated is Create with date, in any format of Git, as the time of the author and of the committer.
func (w Writer) CreateDated(ctx context.Context, date string, tree oid.ID, message string, parents ...oid.ID) (oid.ID, error) {
	git := w.Git.WithEnvironment("GIT_AUTHOR_DATE="+date, "GIT_COMMITTER_DATE="+date).WithInput(message)
	if w.IsSigningEnabled() {
		return runCommitTree(ctx, git, tree, parents, "-S")
	}
	return runCommitTree(ctx, git, tree, parents)
}
