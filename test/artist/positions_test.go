package artist_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/testing/testcluster"
)

func TestServerPlacesPushedAndUnpushedCommits(t *testing.T) {
	studio := newStudio(t)
	alice := studio.join("alice", "a")
	base := alice.GetRevision("HEAD")
	edit := alice.edit(harbor, "harbor v1")
	editedContent := alice.GetRevision("HEAD:" + harbor)
	alice.submitDelete(harbor)
	newDraft := func(digit, content string, parents ...string) api.Draft {
		return api.Draft{
			ID:      strings.Repeat(digit, 40),
			Parents: parents,
			Changes: []api.DraftChange{{Path: harbor, Content: content}},
		}
	}
	carriedDelete := newDraft("4", "", base)
	carriedDelete.Message = "Take the delete\n\nCausal-Carry: " + alice.GetRevision("HEAD") + "\n"
	request := api.PositionsRequest{Paths: []string{harbor, notes}, Revisions: []string{edit}, Drafts: []api.Draft{
		newDraft(
			"1", editedContent, base,
		),
		newDraft("2", strings.Repeat("e", 40), edit),
		newDraft("3", "", base),
		carriedDelete,
	}}
	for _, draft := range request.Drafts {
		request.Revisions = append(request.Revisions, draft.ID)
	}

	reply, _, err := studio.NewClient("bob", "b").FindPositions(t.Context(), request)

	require.NoError(t, err)
	expected := []api.Position{
		{Index: 1},
		{Index: 1},
		{Index: 1, IsEdit: true},
		{Index: 2, IsInferred: true},
		{Index: 2},
	}
	require.Equal(t, expected, reply.Files[0].Positions)
	require.Equal(t, api.CodeBehind, reply.Files[0].Refusal.Code)
	require.Equal(t, api.FilePositions{IsMergeable: true}, reply.Files[1])
}

func TestServerRefusesAnInvalidQueryForPositions(t *testing.T) {
	studio := newStudio(t)
	server := studio.NewClient("bob", "b")
	pushed := studio.join("alice", "a").GetRevision("HEAD")
	first, second := strings.Repeat("1", 40), strings.Repeat("2", 40)
	for name, row := range map[string]struct {
		request  api.PositionsRequest
		expected api.Code
	}{
		"an unknown scope":    {api.PositionsRequest{Scope: "absent"}, api.CodeNotFound},
		"a malformed id":      {api.PositionsRequest{Revisions: []string{"main"}}, api.CodeInvalid},
		"an unknown revision": {api.PositionsRequest{Revisions: []string{first}}, api.CodeInvalid},
		"a draft without id":  {api.PositionsRequest{Drafts: []api.Draft{{}}}, api.CodeInvalid},
		"an empty parent":     {api.PositionsRequest{Drafts: []api.Draft{{ID: first, Parents: []string{""}}}}, api.CodeInvalid},
		"its own parent":      {api.PositionsRequest{Drafts: []api.Draft{{ID: pushed, Parents: []string{pushed}}}}, api.CodeInvalid},
		"a cycle": {
			api.PositionsRequest{Drafts: []api.Draft{{ID: first, Parents: []string{second}}, {ID: second, Parents: []string{first}}}},
			api.CodeInvalid,
		},
		"too many revisions": {api.PositionsRequest{Revisions: slices.Repeat([]string{pushed}, 9)}, api.CodeTooLarge},
	} {
		t.Run(name, func(t *testing.T) {
			row.request.Paths = []string{harbor}
			_, _, err := server.FindPositions(t.Context(), row.request)
			testcluster.RequireCode(t, err, row.expected)
		})
	}
}

func TestServerChecksThousandsOfDraftsAndRefusesMoreThanItsLimit(t *testing.T) {
	const draftCount = 8000
	studio := newStudio(t)
	server := studio.NewClient("bob", "b")
	tip := studio.join("alice", "a").GetRevision("HEAD")
	request := api.PositionsRequest{Paths: []string{harbor}}
	addDraft := func(path string) {
		id := fmt.Sprintf("%040x", len(request.Drafts)+1)
		change := api.DraftChange{Path: path, Content: "f" + id[1:], IsOpaque: true}
		draft := api.Draft{ID: id, Parents: []string{tip}, Changes: []api.DraftChange{change}}
		request.Drafts = append(request.Drafts, draft)
		tip, request.Revisions = id, []string{id}
	}
	addDraft(harbor)
	for len(request.Drafts) < draftCount {
		addDraft(fmt.Sprintf("Props/%d.uasset", len(request.Drafts)))
	}

	reply, _, err := server.FindPositions(t.Context(), request)

	require.NoError(t, err)
	require.Equal(t, []api.Position{{IsEdit: true}}, reply.Files[0].Positions)
	require.Equal(t, api.CodeNoLock, reply.Files[0].Refusal.Code)
	for len(request.Drafts) <= api.MaxDraftCount {
		addDraft(harbor)
	}
	_, _, err = server.FindPositions(t.Context(), request)
	testcluster.RequireCode(t, err, api.CodeTooLarge)
}
