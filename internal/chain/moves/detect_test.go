package moves_test

import (
	"crypto/sha1"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/moves"
	"causal.example/causal/internal/git/oid"
)

// textEvidence reads the content "@NAME" as a redirector to NAME, and "#ID" as a sidecar with that GUID.
type textEvidence struct {
	contents  map[oid.ID]string
	readCount int
}

var errUnreadable = errors.New("the content is unreadable")

func (e *textEvidence) readValue(blob oid.ID, prefix string) (string, error) {
	e.readCount++
	if e.contents[blob] == "unreadable" {
		return "", errUnreadable
	}
	_, value, _ := strings.Cut(e.contents[blob], prefix)
	return value, nil
}

func (e *textEvidence) ReadRedirectorTarget(blob oid.ID) (string, error) {
	name, err := e.readValue(blob, "@")
	if name == "" {
		return "", err
	}
	return "/Game/" + name, nil
}

func (e *textEvidence) ReadGUID(blob oid.ID) (string, error) { return e.readValue(blob, "#") }

func (e *textEvidence) IsNew(blob oid.ID) (bool, error) { return e.contents[blob] != "earlier", nil }

// parseChanges reads words of the form PATH:OLD:NEW. An omitted content is absent.
func (e *textEvidence) parseChanges(text string) (changes []chain.Change) {
	hashContent := func(content string) (blob oid.ID) {
		if content != "" {
			blob = sha1.Sum([]byte(strings.ReplaceAll(content, "empty", "blob 0\x00")))
			e.contents[blob] = content
		}
		return blob
	}
	for word := range strings.FieldsSeq(text) {
		fields := strings.Split(word, ":")
		changes = append(changes, chain.Change{
			Path: fields[0], OldBlob: hashContent(fields[1]), NewBlob: hashContent(fields[2]),
		})
	}
	return changes
}

// detectMoves formats each member of a move as PATH:OLDASSET:NEWASSET.
func detectMoves(changeText, sidecarText string) (detectedMoves string, readCount int, err error) {
	reader := &textEvidence{contents: map[oid.ID]string{}}
	changes := reader.parseChanges(changeText)
	detected, err := moves.DetectMoves(changes, reader.parseChanges(sidecarText), reader)
	var texts []string
	for _, move := range detected {
		var members []string
		for _, member := range move {
			path := changes[member.Index].Path
			members = append(members, fmt.Sprintf("%s:%d:%d", path, member.OldAsset, member.NewAsset))
		}
		texts = append(texts, strings.Join(members, " "))
	}
	return strings.Join(texts, ", "), reader.readCount, err
}

func TestOnlyEvidenceMakesAMove(t *testing.T) {
	for _, test := range []struct{ name, changes, sidecars, expected string }{
		{"unrelated delete and create", "f:a: g::b", "", ""},
		{"same blob", "f:a: n::b g::a", "", "f:1:0 g:0:1"},
		{"empty files", "f:empty: g::empty", "", ""},
		{"swap", "f:a:b g:b:a", "", "f:1:2 g:2:1"},
		{"same name in any letter case", "x/Icon.png:a: y/icon.PNG::b", "", "x/Icon.png:1:0 y/icon.PNG:0:1"},
		{"same name as an edited file", "x/f:a:b y/f::c z/f:d:e", "", ""},
		{"same name as a file that moved elsewhere", "x/f:a: y/g::a z/f::b", "", "x/f:1:0 y/g:0:1"},
		{"same name as a redirected file", "f.uasset:a:@g g.uasset::b z/f.uasset::c", "", "f.uasset:1:0 g.uasset:0:1"},
		{"common name in a moved directory", "x/1/f:a: x/2/f:b: y/2/f::c y/1/f::d", "",
			"x/1/f:1:0 y/1/f:0:1, x/2/f:1:0 y/2/f:0:1"},
		{"equal blobs in a moved directory", "x/f:a: x/g:a: x/h:a: y/g::a y/f::a", "",
			"x/f:1:0 y/f:0:1, x/g:1:0 y/g:0:1"},
		{"common name in directories that leave the root", "1/f:a: 2/f:b: y/2/f::c y/1/f::d", "",
			"1/f:1:0 y/1/f:0:1, 2/f:1:0 y/2/f:0:1"},
		{"equal blobs that move to the root", "x/f:a: x/g:a: g::a f::a", "", "x/f:1:0 f:0:1, x/g:1:0 g:0:1"},
		{"equal blobs with new names", "f:a: g:a: h::a i::a", "", "f:1:0 g:1:0 h:0:1 i:0:1"},
		{"same GUID", "f:a: g::b", "f.meta:#1: g.meta::v2#1", "f:1:0 g:0:1"},
		{"same GUID onto an existing file", "f:a: g:b:c", "f.meta:#1: g.meta:#2:#1", "f:1:0 g:0:1"},
		{"same GUID among edits", "f:a:c g:b:d", "f.meta:#1:#3 g.meta:#2:#1", "f:1:0 g:0:1"},
		{"unmergeable sidecars among edits", "f.png:a:c f.png.meta:#1:#3 g.png:b:d g.png.meta:#2:#1", "",
			"f.png:1:0 f.png.meta:2:0 g.png:0:1 g.png.meta:0:2"},
		{"GUID among equal blobs", "f:a: g:a: h::a i::a", "f.meta:#1: g.meta:#2: h.meta::#2 i.meta::#1",
			"f:1:0 i:0:1, g:1:0 h:0:1"},
		{"duplicate of an edited file", "f:a:b g::a", "g.meta::#2", ""},
		{"same blob with a regenerated GUID", "f:a: g::a", "f.meta:#1: g.meta::#2", "f:1:0 g:0:1"},
		{"new file at the source of a move", "f:a:b g::a", "f.meta:#1:#2 g.meta::#1", "f:1:0 g:0:1"},
		{"same name with another GUID", "x/f:a: y/f::b", "x/f.meta:#1: y/f.meta::#2", ""},
		{"same name with one GUID", "x/f:a: y/f::b", "y/f.meta::#2", "x/f:1:0 y/f:0:1"},
		{"unmergeable sidecars", "f.png:a: f.png.meta:#1: g.png::b g.png.meta::#1", "",
			"f.png:1:0 f.png.meta:2:0 g.png:0:1 g.png.meta:0:2"},
		{"redirector", "F.umap:a:@x/G y/G.umap::c x/G.umap::b", "", "F.umap:1:0 x/G.umap:0:1"},
		{"two redirectors", "F.umap:a:@G G.umap::@H H.umap::b", "", "F.umap:1:0 G.umap:0:0 H.umap:0:1"},
		{"redirector to an unchanged file", "F.umap:a:@G H.umap::b", "", ""},
		{"redirector beside a file of its name", "F.umap:a:@G x/F.umap::b", "", "F.umap:1:0 x/F.umap:0:1"},
		{"redirector with a new target", "F.umap:@G:@H H.umap::b", "", ""},
		{"deleted redirector beside an edit of its target", "F.umap:@G: G.umap:a:b", "", ""},
		{"revert of a move onto an existing file", "F.umap:@G:earlier G.umap:a:b", "", "F.umap:0:1 G.umap:1:0"},
		{"return over a redirector", "F.umap:@G:b G.umap:a:", "", "F.umap:0:1 G.umap:1:0"},
	} {
		t.Run(test.name, func(t *testing.T) {
			actual, _, err := detectMoves(test.changes, test.sidecars)
			require.NoError(t, err)
			require.Equal(t, test.expected, actual)
		})
	}
}

func TestDetectorReadsNoContentThatCannotMatter(t *testing.T) {
	for _, changes := range []string{
		"F.umap:a:b", "F.umap:a:b g.png:c:d", "F.umap::a G.umap::b g.png::c", "F.umap:a: G.umap:b: g.png:c:",
	} {
		_, readCount, err := detectMoves(changes, "g.png.meta:#1:v2#1")
		require.NoError(t, err)
		require.Zero(t, readCount, changes)
	}
}

func TestRedirectorSelectsAmongDeepPaths(t *testing.T) {
	name := strings.Repeat("d/", 100) + "G"
	actual, _, err := detectMoves(fmt.Sprintf("F.umap:a:@x/%s y/%[1]s.umap::c x/%[1]s.umap::b", name), "")
	require.NoError(t, err)
	require.Equal(t, "F.umap:1:0 x/"+name+".umap:0:1", actual)
}

func TestPlainEditsReadNoOldVersion(t *testing.T) {
	_, _, err := detectMoves("F.umap:unreadable:a G.umap:unreadable:b", "")
	require.NoError(t, err)
}

func TestUnreadableEvidenceIsAnError(t *testing.T) {
	_, _, err := detectMoves("F.umap:a:unreadable G.umap::b", "")
	require.ErrorIs(t, err, errUnreadable)
	_, _, err = detectMoves("f:a: g::b", "f.meta:unreadable: g.meta::#1")
	require.ErrorIs(t, err, errUnreadable)
}
