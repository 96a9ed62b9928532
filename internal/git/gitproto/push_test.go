package gitproto

import (
	"bytes"
	"errors"
	"io"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/git/oid"
)

var (
	firstID  = oid.ID{1}
	secondID = oid.ID{2}
)

func formatCommand(ref string) string { return firstID.String() + " " + secondID.String() + " " + ref }

func encodeSamplePush() []byte {
	return append(encodePackets(
		"shallow "+firstID.String()+"\n",
		formatCommand("refs/heads/main")+"\x00 report-status side-band-64k atomic push-options object-format=sha1",
		firstID.String()+" "+oid.Zero.String()+" refs/tags/v1\n",
		FlushPacket, "scope=release", "unlock", FlushPacket,
	), "PACK"...)
}

func TestReadPushRequestParsesShallowLinesCommandsAndOptions(t *testing.T) {
	source := bytes.NewReader(encodeSamplePush())
	request, err := ReadPushRequest(source)
	require.NoError(t, err)
	expectedCommands := []Command{{"refs/heads/main", firstID, secondID}, {"refs/tags/v1", firstID, oid.Zero}}
	if !slices.Equal(request.Commands, expectedCommands) || !slices.Equal(request.Options, []string{"scope=release", "unlock"}) {
		t.Errorf("request = %+v", request)
	}
	if !request.HasSideband || !request.HasReportStatus || !request.HasPack() {
		t.Errorf("capabilities were lost: %+v", request)
	}
	if rest, _ := io.ReadAll(source); string(rest) != "PACK" {
		t.Errorf("unread input = %q, expected PACK", rest)
	}
}

func TestProbeHasNoCommands(t *testing.T) {
	request, err := ReadPushRequest(strings.NewReader(FlushPacket))
	if err != nil || len(request.Commands) != 0 {
		t.Errorf("ReadPushRequest(flush) = %+v, %v", request, err)
	}
}

func TestReadPushRequestRefusesBadInput(t *testing.T) {
	withOptions := formatCommand("refs/heads/a") + "\x00push-options"
	tooManyOptions := slices.Concat([]string{withOptions, FlushPacket}, slices.Repeat([]string{"x"}, MaxPushOptions+1))
	for name, test := range map[string]struct {
		lines    []string
		expected error
	}{
		"empty":            {nil, ErrMalformed},
		"no flush":         {[]string{formatCommand("refs/heads/a")}, ErrMalformed},
		"delimiter":        {[]string{formatCommand("refs/heads/a"), DelimiterPacket}, ErrMalformed},
		"short id":         {[]string{"12 34 refs/heads/a", FlushPacket}, ErrMalformed},
		"no ref":           {[]string{formatCommand(""), FlushPacket}, ErrMalformed},
		"sha256":           {[]string{formatCommand("refs/heads/a") + "\x00object-format=sha256", FlushPacket}, ErrMalformed},
		"missing options":  {[]string{withOptions, FlushPacket}, ErrMalformed},
		"too many options": {tooManyOptions, ErrTooLarge},
		"too many refs":    {slices.Repeat([]string{formatCommand("refs/heads/a")}, MaxPushCommands+1), ErrTooLarge},
	} {
		if _, err := ReadPushRequest(bytes.NewReader(encodePackets(test.lines...))); !errors.Is(err, test.expected) {
			t.Errorf("%s: error = %v, expected %v", name, err, test.expected)
		}
	}
}

func TestValidateRefNameAgreesWithGit(t *testing.T) {
	for _, branch := range []string{
		"main", "a/b", "-x", "é", "@", "a@b", "a.b", "a.locked", "a./b", "", "a/", "/a", "a//b", ".a", "a/.b", "a.", "a..b",
		"a.lock", "a.lock/b", "a b", "a~", "a^", "a:", "a?", "a*", "a[", `a\b`, "a@{b", "a\x7f", "a\nb", "a\x1b",
	} {
		name := "refs/heads/" + branch
		gitErr := exec.CommandContext(t.Context(), "git", "check-ref-format", name).Run()
		if err := ValidateRefName(name); (err == nil) != (gitErr == nil) {
			t.Errorf("ValidateRefName(%q) = %v, but git check-ref-format gives %v", name, err, gitErr)
		}
	}
	for _, name := range []string{
		"HEAD", "refs/stash", "heads/a/b",
		"refs/heads/" + strings.Repeat("a", MaxRefComponentLength+1), "refs/heads" + strings.Repeat("/a", MaxRefNameLength/2),
	} {
		if ValidateRefName(name) == nil {
			t.Errorf("ValidateRefName(%q) succeeded, expected an error", name)
		}
	}
}

func TestReportHasOneLinePerRefAndNoControlCharacters(t *testing.T) {
	request := PushRequest{HasReportStatus: true, HasSideband: true}
	reply := request.AppendReport(nil, Report{
		Refs:     []RefStatus{{Ref: "refs/heads/a"}, {Ref: "refs/heads/b", Reason: "locked\nby bob"}},
		Messages: []string{"path \x1b[2J\rx\nsecond line\n"},
	})
	var status, messages bytes.Buffer
	require.NoError(t, NewReader(bytes.NewReader(reply)).CopySideband(&status, &messages))
	expectedStatus := encodePackets("unpack ok\n", "ok refs/heads/a\n", "ng refs/heads/b locked\n", FlushPacket)
	if !bytes.Equal(status.Bytes(), expectedStatus) {
		t.Errorf("status = %q, expected %q", status.Bytes(), expectedStatus)
	}
	if expected := "path \ufffd[2J\ufffdx\nsecond line\n"; messages.String() != expected {
		t.Errorf("messages = %q, expected %q", messages.String(), expected)
	}
}

func FuzzReadPushRequest(f *testing.F) {
	f.Add(encodeSamplePush())
	f.Add([]byte(FlushPacket))
	f.Fuzz(func(t *testing.T, input []byte) {
		request, err := ReadPushRequest(bytes.NewReader(input))
		if err != nil {
			if !isInputError(err) {
				t.Fatalf("unclassified error: %v", err)
			}
			return
		}
		for _, command := range request.Commands {
			isUnsafe := !strings.HasPrefix(command.Ref, "refs/") || strings.ContainsAny(command.Ref, "\x00\n ")
			if (len(command.Ref) > MaxRefNameLength || isUnsafe) && ValidateRefName(command.Ref) == nil {
				t.Fatalf("accepted ref name %q", command.Ref)
			}
		}
	})
}
