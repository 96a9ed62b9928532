package gitproto

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/git/reflist"
)

var sampleListing = Listing{
	Head: Ref{Name: "refs/heads/main", ID: firstID},
	Refs: reflist.List{}.Update([]Ref{
		{Name: "refs/heads/main", ID: firstID},
		{Name: "refs/heads/props", ID: secondID},
		{Name: "refs/tags/v1", ID: secondID, Peeled: firstID},
	}...),
}

var emptyListing = Listing{Head: Ref{Name: "refs/heads/main"}}

func TestVersion0Advertisements(t *testing.T) {
	first, second := firstID.String(), secondID.String()
	uploadSuffix := "\x00" + uploadCapabilities + " symref=HEAD:refs/heads/main\n"
	receiveSuffix := "\x00" + receiveCapabilities + "\n"
	for _, test := range []struct {
		service  Service
		listing  Listing
		expected []string
	}{
		{UploadPack, sampleListing, []string{
			first + " HEAD" + uploadSuffix, first + " refs/heads/main\n", second + " refs/heads/props\n",
			second + " refs/tags/v1\n", first + " refs/tags/v1^{}\n",
		}},
		{ReceivePack, sampleListing, []string{
			first + " refs/heads/main" + receiveSuffix, second + " refs/heads/props\n", second + " refs/tags/v1\n",
		}},
		{UploadPack, emptyListing, []string{oid.Zero.String() + " capabilities^{}" + uploadSuffix}},
		{ReceivePack, emptyListing, []string{oid.Zero.String() + " capabilities^{}" + receiveSuffix}},
	} {
		actual := encodeReply(NewAdvertisement(test.service, test.listing))
		header := []string{"# service=" + string(test.service) + "\n", FlushPacket}
		expected := encodePackets(slices.Concat(header, test.expected, []string{FlushPacket})...)
		if !bytes.Equal(actual, expected) {
			t.Errorf("advertisement:\n%q\nexpected:\n%q", actual, expected)
		}
	}
}

func encodeCommand(command string, arguments ...string) []byte {
	return encodePackets(slices.Concat([]string{"command=" + command, "agent=git/2", DelimiterPacket}, arguments, []string{FlushPacket})...)
}

func TestListRefsHonorsItsArguments(t *testing.T) {
	first, second := firstID.String(), secondID.String()
	for _, test := range []struct {
		listing             Listing
		arguments, expected []string
	}{
		{sampleListing, nil, []string{first + " HEAD\n", first + " refs/heads/main\n", second + " refs/heads/props\n", second + " refs/tags/v1\n"}},
		{sampleListing, []string{"peel", "symrefs", "ref-prefix refs/tags/", "ref-prefix HEAD"},
			[]string{first + " HEAD symref-target:refs/heads/main\n", second + " refs/tags/v1 peeled:" + first + "\n"}},
		{sampleListing, []string{"ref-prefix refs/heads/main", "ref-prefix refs/heads/", "ref-prefix refs/heads/n"},
			[]string{first + " refs/heads/main\n", second + " refs/heads/props\n"}},
		{emptyListing, []string{"symrefs", "unborn"}, []string{"unborn HEAD symref-target:refs/heads/main\n"}},
		{emptyListing, []string{"symrefs"}, nil},
	} {
		request, err := ParseUploadRequest(encodeCommand("ls-refs", test.arguments...), true)
		require.NoError(t, err)
		actual := encodeReply(request.ListRefs.NewReply(test.listing))
		if expected := encodePackets(append(test.expected, FlushPacket)...); !bytes.Equal(actual, expected) {
			t.Errorf("ls-refs %q:\n%q\nexpected:\n%q", test.arguments, actual, expected)
		}
	}
}

func TestFetchSummary(t *testing.T) {
	wantLine, haveLine := "want "+firstID.String(), "have "+secondID.String()
	for name, test := range map[string]struct {
		body       []byte
		isVersion2 bool
		expected   FetchRequest
	}{
		"v2 clone": {encodeCommand("fetch", wantLine, "done"), true, FetchRequest{IsDone: true}},
		"v2 partial": {
			encodeCommand("fetch", "thin-pack", "ofs-delta", "include-tag", "filter blob:none", wantLine), true,
			FetchRequest{AcceptsThinPack: true, AcceptsOffsetDeltas: true, OmitsBlobs: true, IncludesTags: true},
		},
		"v2 other filter": {encodeCommand("fetch", wantLine, "filter tree:0"), true, FetchRequest{HasOtherArguments: true}},
		"v2 deepen-not":   {encodeCommand("fetch", wantLine, "deepen-not v1"), true, FetchRequest{NeedsRefs: true, HasOtherArguments: true}},
		"v0 fetch":        {encodePackets(wantLine+" ofs-delta\n", FlushPacket, haveLine, haveLine, "done\n"), false, FetchRequest{Haves: []oid.ID{secondID, secondID}, IsDone: true}},
		"v0 relative":     {encodePackets(wantLine+" deepen-relative", "deepen 1", FlushPacket), false, FetchRequest{NeedsRefs: true, HasDepthOne: true}},
	} {
		test.expected.Wants = []oid.ID{firstID}
		request, err := ParseUploadRequest(test.body, test.isVersion2)
		if err != nil || fmt.Sprint(*request.Fetch) != fmt.Sprint(test.expected) {
			t.Errorf("%s: got %+v, %v; expected %+v", name, request.Fetch, err, test.expected)
		}
	}
}

func TestParseUploadRequestRefusesBadInput(t *testing.T) {
	for name, body := range map[string][]byte{
		"empty":            nil,
		"unknown command":  encodeCommand("object-info"),
		"unknown argument": encodeCommand("ls-refs", "everything"),
		"no want":          encodeCommand("fetch", "done"),
		"bad want":         encodeCommand("fetch", "want --help"),
		"too many refs":    encodeCommand("fetch", slices.Repeat([]string{"want-ref refs/heads/main"}, MaxWantedRefs+1)...),
		"second command":   append(encodeCommand("fetch", "want "+firstID.String()), encodeCommand("ls-refs")...),
	} {
		if _, err := ParseUploadRequest(body, true); !errors.Is(err, ErrMalformed) {
			t.Errorf("%s: error = %v, expected ErrMalformed", name, err)
		}
	}
}

func FuzzParseUploadRequest(f *testing.F) {
	f.Add(encodeCommand("ls-refs", "peel", "ref-prefix refs/heads/", "ref-prefix refs/h"), true)
	f.Add(encodeCommand("fetch", "want "+firstID.String(), "deepen 1", "done"), true)
	f.Add(encodePackets("want "+firstID.String()+" thin-pack", FlushPacket, "done"), false)
	f.Fuzz(func(t *testing.T, body []byte, isVersion2 bool) {
		request, err := ParseUploadRequest(body, isVersion2)
		if err != nil && !isInputError(err) {
			t.Fatalf("unclassified error: %v", err)
		}
		if request.ListRefs == nil || len(request.ListRefs.Prefixes) == 0 {
			return
		}
		for ref := range sampleListing.Refs.All() {
			expected := slices.ContainsFunc(request.ListRefs.Prefixes, func(prefix string) bool { return strings.HasPrefix(ref.Name, prefix) })
			if request.ListRefs.MatchesName(ref.Name) != expected {
				t.Fatalf("prefixes %q: match of %s is not %v", request.ListRefs.Prefixes, ref.Name, expected)
			}
		}
	})
}

func encodeReply(reply RefReply) []byte {
	return append(reply.Format.AppendRefs(reply.Preamble, slices.Concat(slices.Collect(reply.Runs)...)), FlushPacket...)
}
