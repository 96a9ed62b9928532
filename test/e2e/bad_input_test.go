package e2e_test

import (
	"bytes"
	"compress/gzip"
	"compress/zlib"
	"crypto/sha1"
	"encoding/binary"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/git/gitproto"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/testing/testcluster"
)

// Type numbers of pack entries, from gitformat-pack(5).
var packTypeNumbers = map[string]byte{"commit": 1, "tree": 2, "blob": 3, "tag": 4, "ref-delta": 7}

// packBuilder writes packs that Git itself would refuse to make.
type packBuilder struct {
	entries    bytes.Buffer
	entryCount uint32
}

func (p *packBuilder) addEntry(typeName string, base []byte, content string) {
	first, rest := packTypeNumbers[typeName]<<4|byte(len(content)&0x0f), uint64(len(content)>>4)
	p.entries.Write(append(binary.AppendUvarint([]byte{first | 0x80}, rest), base...))
	compressor := zlib.NewWriter(&p.entries)
	_, _ = io.WriteString(compressor, content) // Writes to a bytes.Buffer cannot fail.
	_ = compressor.Close()
	p.entryCount++
}

func (p *packBuilder) addObject(typeName, content string) oid.ID {
	p.addEntry(typeName, nil, content)
	return sha1.Sum(fmt.Appendf(nil, "%s %d\x00%s", typeName, len(content), content))
}

// addCommit adds a root commit whose tree has one file.
func (p *packBuilder) addCommit(fileName string, blob oid.ID) oid.ID {
	tree := p.addObject("tree", "100644 "+fileName+"\x00"+string(blob[:]))
	return p.addObject("commit", fmt.Sprintf("tree %s\nauthor A <a@example.com> 1 +0000\ncommitter A <a@example.com> 1 +0000\n\nTest\n", tree))
}

func (p *packBuilder) encodePack() string { return p.encodeVersion(2) }

func (p *packBuilder) encodeVersion(version byte) string {
	pack := append(binary.BigEndian.AppendUint32(append([]byte("PACK\x00\x00\x00"), version), p.entryCount), p.entries.Bytes()...)
	checksum := sha1.Sum(pack)
	return string(pack) + string(checksum[:])
}

func buildOneFilePack(fileName string) (oid.ID, string) {
	var builder packBuilder
	commit := builder.addCommit(fileName, builder.addObject("blob", "text\n"))
	return commit, builder.encodePack()
}

// buildDeltaBomb returns a pack of a few KiB whose delta expands to 64 GiB.
func buildDeltaBomb() (oid.ID, string) {
	const baseSize, copyCount = 1 << 16, 1 << 20
	var builder packBuilder
	base := builder.addObject("blob", strings.Repeat("a", baseSize))
	sizes := binary.AppendUvarint(binary.AppendUvarint(nil, baseSize), baseSize*copyCount)
	builder.addEntry("ref-delta", base[:], string(sizes)+strings.Repeat("\x80", copyCount))
	return builder.addCommit("file", base), builder.encodePack()
}

// pushRawPack creates ref and returns the status report.
func (f *httpFixture) pushRawPack(ref string, tip oid.ID, pack string) string {
	f.t.Helper()
	command := gitproto.AppendPacket(nil, oid.Zero.String(), " ", tip.String(), " ", ref, "\x00report-status")
	return f.sendRequest("alice", http.MethodPost, f.GetURL("b")+"/git-receive-pack", string(command)+gitproto.FlushPacket+pack).expect(f.t, http.StatusOK).body
}

func TestBadPacksAreRefusedAndChangeNothing(t *testing.T) {
	fixture := newHTTPFixture(t)
	clone := fixture.Clone("alice", "b")
	refsBefore := clone.RunGit("ls-remote", "origin")
	requireRefusal := func(tip oid.ID, pack, expectedText string) {
		t.Helper()
		testcluster.RequireContainsAll(t, fixture.pushRawPack("refs/heads/bad", tip, pack), "ng refs/heads/bad ", expectedText)
		clone.RunExpectingFailure("has no object", "git", "fetch", "origin", tip.String())
	}

	tip, pack := buildOneFilePack("file")
	requireRefusal(tip, "", "missing_object: ")
	requireRefusal(tip, pack[:len(pack)/2], "invalid: ")
	requireRefusal(tip, pack[:20]+"\xff\xff"+pack[22:], "invalid: ")
	requireRefusal(tip, pack[:len(pack)-sha1.Size]+strings.Repeat("0", sha1.Size), "checksum")
	requireRefusal(tip, pack[:8]+"\xff\xff\xff\xff"+pack[12:], "limit")
	requireRefusal(tip, generateBytes(5, 4<<20), "invalid: ")
	for _, fileName := range []string{"..", ".git", ".GIT", "git~1", "a/b"} {
		badTip, badPack := buildOneFilePack(fileName)
		requireRefusal(badTip, badPack, "invalid: ")
	}
	var incomplete packBuilder
	incompleteTip := incomplete.addCommit("file", oid.ID{0xab})
	requireRefusal(incompleteTip, incomplete.encodePack(), oid.ID{0xab}.String())
	bombTip, bomb := buildDeltaBomb()
	requireRefusal(bombTip, bomb, "limit")
	for _, ref := range []string{"refs/heads/../main", "HEAD", "refs/heads/a.lock", "refs/heads/main/child", "refs/heads/" + strings.Repeat("a", 2000)} {
		require.Contains(t, fixture.pushRawPack(ref, tip, pack), "ng "+ref+" ")
	}

	require.Equal(t, refsBefore, clone.RunGit("ls-remote", "origin"), "refs")
	require.Contains(t, fixture.pushRawPack("refs/tags/control", tip, pack), "ok refs/tags/control")
}

func TestPacksOfVersionsTwoAndThreeAreRead(t *testing.T) {
	fixture := newHTTPFixture(t)
	var builder packBuilder
	// The blob makes the pack large enough to be stored as it arrived.
	tip := builder.addCommit("file", builder.addObject("blob", strings.Repeat("text\n", 1<<20)))
	testcluster.RequireContainsAll(t, fixture.pushRawPack("refs/tags/v4", tip, builder.encodeVersion(4)), "ng refs/tags/v4 ", "version is 4")
	require.Contains(t, fixture.pushRawPack("refs/tags/v3", tip, builder.encodeVersion(3)), "ok refs/tags/v3")
	fixture.Clone("bob", "b", "--config=protocol.version=0").RunGit("cat-file", "-e", "v3:file")
}

func TestAPushWithoutItsLFSObjectIsRefused(t *testing.T) {
	fixture := newHTTPFixture(t)
	clone := fixture.Clone("alice", "b")
	clone.CommitFile("Props/Barrel.uasset", "never uploaded")
	require.Contains(t, clone.RunExpectingFailure("missing_object", "git", "push", "--no-verify"), "Props/Barrel.uasset")
	require.Contains(t, clone.RunGit("ls-remote", "origin", "main"), fixture.seed)
	clone.RunGit("push")
}

func TestMalformedGitRequestsAreRefused(t *testing.T) {
	fixture := newHTTPFixture(t)
	for _, service := range []string{"/git-upload-pack", "/git-receive-pack"} {
		url := fixture.GetURL("a") + service
		for _, body := range []string{"", "zzzz", "00ffshort"} {
			fixture.sendRequest("alice", http.MethodPost, url, body).expect(t, http.StatusUnprocessableEntity, "malformed")
		}
		fixture.sendRequest("alice", http.MethodPost, url, "0000", "Content-Encoding", "gzip").expect(t, http.StatusUnprocessableEntity, "gzip")
		fixture.sendRequest("alice", http.MethodPost, url, "0000").expect(t, http.StatusOK)
	}
	fixture.sendRequest("alice", http.MethodGet, fixture.GetURL("a")+"/info/refs", "").expect(t, http.StatusUnprocessableEntity, "smart protocol")
	fixture.sendRequest("alice", http.MethodGet, fixture.GetURL("a")+"/info/refs?service=git-other", "").expect(t, http.StatusForbidden, "smart protocol")
	badDepth := gitproto.AppendPacket(gitproto.AppendPacket(nil, "want ", fixture.seed), "deepen many")
	fixture.sendRequest("alice", http.MethodPost, fixture.GetURL("a")+"/git-upload-pack", string(badDepth)+"0000").expect(t, http.StatusOK, "ERR ", "deepen")
	for expectedText, arguments := range map[string][]string{
		fixture.seed + " refs/heads/main": {"want-ref refs/heads/absent", "want-ref refs/heads/main", "have " + fixture.seed},
		"none of the wanted refs":         {"want-ref refs/heads/absent"},
		"allows only have lines":          {"want-ref refs/heads/main", "deepen 1"},
	} {
		body := append(gitproto.AppendPacket(nil, "command=fetch\n"), gitproto.DelimiterPacket...)
		for _, argument := range append(arguments, "thin-pack", "ofs-delta") {
			body = gitproto.AppendPacket(body, argument, "\n")
		}
		fixture.sendRequest("alice", http.MethodPost, fixture.GetURL("a")+"/git-upload-pack", string(body)+"0000", "Git-Protocol", "version=2").
			expect(t, http.StatusOK, expectedText)
	}

	var bomb bytes.Buffer
	compressor := gzip.NewWriter(&bomb)
	_, err := compressor.Write(make([]byte, gitproto.MaxUploadRequestSize+1))
	require.NoError(t, err)
	require.NoError(t, compressor.Close())
	fixture.sendRequest("alice", http.MethodPost, fixture.GetURL("a")+"/git-upload-pack", bomb.String(), "Content-Encoding", "gzip").
		expect(t, http.StatusRequestEntityTooLarge, "limit")
}

func TestMalformedJSONIsRefusedAndLocksNothing(t *testing.T) {
	fixture := newHTTPFixture(t)
	url := fixture.getLFSURL("b") + "/locks"
	for _, body := range []string{
		"", "null", "{", "[]", `{"path": 7}`, `{"path": "a.umap"} trailing`, `{"path": "a.umap", "ref": "main"}`, "{\"path\": \"\xff.umap\"}",
		`{"path": "../a.umap"}`, `{"path": "a\u0000.umap"}`, `{"path": "a.umap", "base_revision": "HEAD"}`,
		strings.Repeat("[", 100_000), formatLockBody(strings.Repeat("a", 5000), "refs/heads/main"),
	} {
		fixture.sendRequest("alice", http.MethodPost, url, body).expect(t, http.StatusUnprocessableEntity, `"code":"invalid"`)
	}
	oversized := formatLockBody("a.umap", "refs/heads/main") + strings.Repeat(" ", 300<<10)
	fixture.sendRequest("alice", http.MethodPost, url, oversized).expect(t, http.StatusRequestEntityTooLarge, "limit")
	manyValues := `{"operation": "download", "objects": [` + strings.Repeat("{},", 1_000_000) + "{}]}"
	fixture.sendRequest("alice", http.MethodPost, fixture.getLFSURL("b")+"/objects/batch", manyValues).expect(t, http.StatusRequestEntityTooLarge, "JSON values")
	manyCommas := `{"operation": "download", "note": "\"` + strings.Repeat(",", 1_000_001) + `"}`
	fixture.sendRequest("alice", http.MethodPost, fixture.getLFSURL("b")+"/objects/batch", manyCommas).expect(t, http.StatusOK)
	fixture.sendRequest("alice", http.MethodGet, url+"/absent", "").expect(t, http.StatusNotFound, `"message":`)
	fixture.sendRequest("alice", http.MethodGet, url+"?limit=-1", "").expect(t, http.StatusUnprocessableEntity, "limit")
	fixture.sendRequest("alice", http.MethodGet, url+"?cursor=abc", "").expect(t, http.StatusUnprocessableEntity, "Cursor")
	fixture.sendRequest("alice", http.MethodPost, fixture.getLFSURL("b")+"/objects/batch", `{"operation": "delete"}`).expect(t, http.StatusUnprocessableEntity, "delete")
	fixture.sendRequest("alice", http.MethodPost, url, formatLockBody("a.umap", ""), "Sec-Fetch-Site", "cross-site").expect(t, http.StatusForbidden, "origin")
	fixture.sendRequest("alice", http.MethodGet, url, "").expect(t, http.StatusOK, `{"locks":[]}`)
}
