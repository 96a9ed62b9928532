package explain_test

import (
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/git/oid"
)

var (
	head = &api.Link{Revision: strings.Repeat("3f", 20), Author: "alice", Branch: "props"}
	lock = &api.Lock{Path: "Harbor.umap", Owner: api.Owner{Name: "carol"}, Branch: "audio"}
)

func TestEveryRefusalForAMissingEditNamesItsRevisionAuthorAndBranch(t *testing.T) {
	refuseViolation := func(cause chain.Cause) *api.Refusal {
		return explain.RefuseViolation(chain.Violation{Cause: cause, Path: lock.Path, Branch: "lighting", Commit: oid.ID{1}}, head, lock)
	}
	for _, test := range []struct {
		refusal      *api.Refusal
		expectedCode api.Code
	}{
		{explain.RefuseBranchBehind(lock.Path, "lighting", head), api.CodeBehind},
		{explain.RefuseWorkingCopyBehind(lock.Path, "lighting", head), api.CodeBehind},
		{explain.RefuseHeldLock(lock, "lighting", head), api.CodeHeld},
		{refuseViolation(chain.CauseBehind), api.CodeBehind},
		{refuseViolation(chain.CauseHeld), api.CodeHeld},
		{refuseViolation(chain.CauseNoLock), api.CodeNoLock},
		{refuseViolation(chain.CauseDiscards), api.CodeDiscardsEdit},
	} {
		refusal := test.refusal
		if refusal.Code != test.expectedCode || refusal.MissingRevision != head.Revision || (refusal.Code == api.CodeHeld) != (refusal.Lock != nil) {
			t.Errorf("refusal = %+v; expected code %s, the missing revision, and the lock only if it is held", *refusal, test.expectedCode)
		}
		for _, expected := range []string{lock.Path, head.Revision + " by alice on branch props", "git causal "} {
			if !strings.Contains(refusal.Message, expected) {
				t.Errorf("message lacks %q:\n%s", expected, refusal.Message)
			}
		}
	}
}

func TestQuotedPathsReachAProgramUnchanged(t *testing.T) {
	paths := []string{"a b.umap", "it's", "$HOME", "*", `a\b`, "é;ü", "-rf"}
	output, err := exec.CommandContext(t.Context(), "sh", "-c", `printf '%s\n' `+explain.QuotePaths(paths...)).Output()
	paths[len(paths)-1] = "./-rf"
	if actual := strings.Split(strings.TrimSuffix(string(output), "\n"), "\n"); err != nil || !slices.Equal(actual, paths) {
		t.Errorf("arguments = %q, %v; expected %q", actual, err, paths)
	}
}

func TestControlCharactersInAPathAreEscaped(t *testing.T) {
	plain, escaped := explain.RefuseBranchBehind("a", "main", head), explain.RefuseBranchBehind("a\n\x1b[2J", "main", head)
	if strings.Contains(escaped.Message, "\x1b") || strings.Count(escaped.Message, "\n") != strings.Count(plain.Message, "\n") {
		t.Errorf("message = %q; expected no escape character and no extra line", escaped.Message)
	}
}

func TestCombinedRefusalKeepsAllFilesAndBoundsItsMessage(t *testing.T) {
	var files []*api.Refusal
	for index := range 103 {
		files = append(files, explain.RefuseBranchBehind(fmt.Sprintf("%d.umap", index), "main", head))
	}
	if single := explain.CombineFiles(files[:1], "Nothing was locked."); single.Message != files[0].Message {
		t.Errorf("message of one file = %q; expected %q", single.Message, files[0].Message)
	}
	combined := explain.CombineFiles(files, "Nothing was locked.")
	if len(combined.Files) != len(files) || combined.Code != api.CodeBehind || strings.Contains(combined.Message, "100.umap") ||
		!strings.HasPrefix(combined.Message, "103 files were refused. Nothing was locked. 0.umap") ||
		!strings.HasSuffix(combined.Message, "\nAlso refused: 1.umap, 2.umap, 3.umap, 4.umap, 5.umap and 97 more.") {
		t.Errorf("refusal has %d files, code %s and this message:\n%s", len(combined.Files), combined.Code, combined.Message)
	}
}
