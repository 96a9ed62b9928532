package webui

import (
	"bytes"
	"fmt"
	"html"
	"image"
	"image/color"
	"mime"
	"net/http"
	"net/url"
	"regexp"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"
	"golang.org/x/image/tiff"

	"causal.example/causal/api"
	"causal.example/causal/internal/testing/testcluster"
)

// encodeTexture returns a TIFF, which browsers cannot show, of 512 × 256 pixels.
func encodeTexture(t *testing.T, red uint8) string {
	texture := image.NewRGBA(image.Rect(0, 0, 512, 256))
	for y := range 256 {
		for x := range 512 {
			texture.Set(x, y, color.RGBA{R: red, G: uint8(90 + (x+y)%128), B: uint8(255 - y), A: 255})
		}
	}
	var encoded bytes.Buffer
	require.NoError(t, tiff.Encode(&encoded, texture, nil))
	return encoded.String()
}

func TestALeadFindsReviewsAndRetractsAnEditByKeyboard(t *testing.T) {
	t.Parallel()
	const texturePath, message = "Content/Textures/T_Water.tif", "Tint the water <b>red</b> for dusk"
	branch, longPath := "art/"+strings.Repeat("harbor_at_dusk_", 5), "Content/Textures/"+strings.Repeat("T_LongName", 15)+".uasset"
	cluster := testcluster.GetShared(t)
	s := newStudio(t, cluster, cluster.NewRepository())
	s.Seed(map[string]string{
		"Content/.gitattributes": "*.tif filter=lfs diff=lfs merge=lfs -text lockable\n", texturePath: encodeTexture(t, 20), longPath: "long",
		"Content/Textures/T_Sand.uasset": "sand", "Content/Textures/notes.txt": "notes\n",
	})
	bob := s.resetBranch("bob", branch, "main")
	s.lockPaths("bob", branch, texturePath, longPath)
	bob.WriteFile(texturePath, encodeTexture(t, 230))
	bob.RunGit("commit", "--all", "--message", message)
	bob.RunGit("push")

	b := s.signIn("admin", s.getPageURL("b", "files"))
	b.requireText(".file", "Content | .gitattributes | README.md")
	b.pressKeys("[name=q]", "TEXTURES"+kb.Enter)
	b.checkLayout("files")
	b.requireText(".state", "Locked by bob | Free | Locked by bob Newer edit on "+branch+" | Needs no lock")
	b.pressKeys(`.file[title$=".tif"]`, kb.Enter)
	b.requireText(".message, tbody .size, tbody .action", message+" | 524 kB | Add the first files | 524 kB")
	b.requireTextContains(".refusal", "bob")
	testcluster.WaitUntil(t, "the previews have loaded", func() bool {
		return b.evaluateScript(`Array.from(document.images, image => (image.loading = "eager", image.naturalWidth)).join()`) == "192,192,192"
	})
	b.checkLayout("edits")

	b.pressKeys("nav [href=locks]", kb.Enter)
	b.checkLayout("locks-long")
	for range 2 {
		b.tabTo("[type=checkbox]:not(:checked)")
		require.NoError(t, chromedp.Do(b.ctx, chromedp.KeyEvent(" ")))
	}
	b.pressKeys("#release-selected", kb.Enter)
	b.checkLayout("release-many")
	b.pressKeys("[name=reason]", "On leave"+kb.Enter)
	b.requireText("[role=status], #lock-count", "The locks were released. | 0")

	b.pressKeys("nav [href=unlanded]", kb.Enter)
	b.checkLayout("unlanded-long")
	b.pressKeys(".action", kb.Enter)
	b.checkLayout("retract-image")
	b.requireText(".message, .size, .download", message+" | 524 kB | Download")
	b.pressKeys("[name=reason]", "Too red"+kb.Enter)
	b.requireText("[role=status]", "The edits were retracted.")
}

// findLink returns the target of the first link in page that starts with attributes, or "".
func findLink(page, attributes string) string {
	_, link, _ := strings.Cut(page, attributes+` href="`)
	link, _, _ = strings.Cut(link, `"`)
	return html.UnescapeString(link)
}

func TestFilesArePagedAndDownloadedAsInertAttachments(t *testing.T) {
	t.Parallel()
	const script = `<svg xmlns="http://www.w3.org/2000/svg"><script>alert(1)</script></svg>`
	contents := map[string]string{
		"Web/icon.svg": script, "Web/page.html": script, "Web/fake.png": script, "Web/empty.txt": "",
		"Web/Ünï; #1 & 100%.uasset": "stored in LFS", "Web/large.txt": strings.Repeat("line\n", 100_000),
	}
	for index := range rowsPerPage + 20 {
		contents[fmt.Sprintf("Text/%03d.txt", index)] = "text\n"
	}
	cluster := testcluster.GetShared(t)
	s := &studio{Repository: cluster.NewRepository(), t: t, cluster: cluster}
	require.Contains(t, s.requireStatus(http.StatusOK, "bob", "files", nil, nil), "no files here yet")
	revision := s.Seed(contents)

	for _, query := range []string{"?path=text", "?q=TEXT%2F+.txt"} {
		firstPage := s.requireStatus(http.StatusOK, "bob", "files"+query, nil, nil)
		lastPage := s.requireStatus(http.StatusOK, "bob", "files"+findLink(firstPage, `rel="next"`), nil, nil)
		require.Equal(t, []int{rowsPerPage, 20}, []int{strings.Count(firstPage, ">Download<"), strings.Count(lastPage, ">Download<")}, query)
		require.Empty(t, findLink(lastPage, `rel="next"`))
	}
	page := s.requireStatus(http.StatusNotFound, "bob", "files?branch=typo&q=kept", nil, nil)
	require.Regexp(t, `(?s)no branch named typo.*value="kept".*value="typo"`, page)
	s.requireStatus(http.StatusNotFound, "bob", "files?path=Web/icon.svg", nil, nil)

	for filePath, expected := range contents {
		fileName, isSelected := strings.CutPrefix(filePath, "Web/")
		if !isSelected {
			continue
		}
		page := s.requireStatus(http.StatusOK, "bob", formatLink("chain", "branch", "main", "path", filePath), nil, nil)
		response, body := s.fetchPage("bob", s.getPageURL("c", findLink(page, `class="download"`)), nil, nil) //nolint:bodyclose // fetchPage closes it.
		require.Equal(t, expected, body, filePath)
		disposition, parameters, err := mime.ParseMediaType(response.Header.Get("Content-Disposition"))
		require.NoError(t, err)
		require.Equal(t, []string{"attachment", fileName, "application/octet-stream", "nosniff"},
			[]string{disposition, parameters["filename"], response.Header.Get("Content-Type"), response.Header.Get("X-Content-Type-Options")})
		require.Contains(t, response.Header.Get("Content-Security-Policy"), "sandbox;")
		require.NotContains(t, s.requireStatus(http.StatusUnprocessableEntity, "bob", formatLink("preview", "revision", revision, "path", filePath), nil, nil), "<script>")
	}

	link := formatLink("download", "revision", revision, "path", "Web/icon.svg")
	s.requireStatus(http.StatusNotFound, "bob", formatLink("download", "revision", revision, "path", "Web"), nil, nil)
	s.requireStatus(http.StatusUnprocessableEntity, "bob", "download?revision=main&path=Web/icon.svg", nil, nil)
	other := &studio{Repository: cluster.NewRepository(), t: t, cluster: cluster}
	other.requireStatus(http.StatusNotFound, "bob", link, nil, nil)
	for _, step := range []struct {
		role           api.Role
		expectedStatus int
	}{{api.RoleRead, http.StatusOK}, {api.RoleNone, http.StatusNotFound}} {
		require.NoError(t, s.NewClient("admin", "b").SetRole(t.Context(), "carol", step.role))
		s.requireStatus(step.expectedStatus, "carol", link, nil, nil)
	}
}

func TestManyLocksAreReleasedWithOneReasonAndFoundInTheAuditLog(t *testing.T) {
	t.Parallel()
	cluster := testcluster.GetShared(t)
	s := newStudio(t, cluster, cluster.NewRepository())
	var paths []string
	for index := range maxReleaseCount + 2 {
		paths = append(paths, fmt.Sprintf("Props/%04d.uasset", index))
	}
	s.lockPaths("alice", "main", paths...)
	s.lockPaths("bob", "main", mapPath)
	page := s.requireStatus(http.StatusOK, "bob", "release?all=true", nil, nil)
	require.Regexp(t, `(?s)Release 1 lock\?.*leaves 1,002 locks that your role cannot release`, page)
	require.NotContains(t, s.requireStatus(http.StatusOK, "carol", "release?all=true", nil, nil), `id="confirm"`)
	require.NotContains(t, s.requireStatus(http.StatusOK, "carol", "locks", nil, nil), `id="release-all"`)

	page = s.requireStatus(http.StatusOK, "admin", "locks?user=alice", nil, nil)
	page = s.requireStatus(http.StatusOK, "admin", findLink(page, `id="release-all"`), nil, nil)
	require.Contains(t, page, "leaves 2 locks that also match")
	form := url.Values{"reason": {strings.Repeat("long ", 300)}}
	for _, match := range regexp.MustCompile(`name="id" value="([^"]+)"`).FindAllStringSubmatch(page, -1) {
		form.Add("id", match[1])
	}
	page = s.requireStatus(http.StatusRequestEntityTooLarge, "admin", "release", form, nil)
	require.Contains(t, page, `value="`+form.Get("reason")+`"`)
	require.Equal(t, maxReleaseCount, strings.Count(page, `name="id"`))
	form.Set("reason", "Left the Studio")
	s.requireStatus(http.StatusSeeOther, "admin", "release", form, nil)
	require.Contains(t, s.requireStatus(http.StatusOK, "bob", "locks", nil, nil), "1–3 of 3")

	for query, expectedCount := range map[string]int{
		"q=studio+props/001": 10, "user=Alice&action=Force+release&q=0999": 1, "user=bob&action=release": 0, "user=bob&action=role": 1,
	} {
		require.Equal(t, expectedCount, strings.Count(s.requireStatus(http.StatusOK, "bob", "audit?"+query, nil, nil), "<time "), query)
	}
}

func TestUnlandedEditsAreFilteredAndOfferOnlyAcceptedRetracts(t *testing.T) {
	t.Parallel()
	cluster := testcluster.GetShared(t)
	s := newStudio(t, cluster, cluster.NewRepository())
	s.pushEdit("alice", "props", "main")
	s.pushEdit("bob", "lighting", "props")

	for query, expectedCount := range map[string]int{
		"q=HARBOR&user=Bob&branch=lighting&scope=default": 1, "q=dock": 0, "user=alice": 0, "branch=props": 0, "scope=other": 0, "age=1h": 0,
	} {
		require.Equal(t, expectedCount, strings.Count(s.requireStatus(http.StatusOK, "bob", "unlanded?"+query, nil, nil), ">Retract<"), query)
	}
	// The edit of alice cannot go without the later one of bob.
	for user, expectedCount := range map[string]int{"admin": 2, "bob": 1, "alice": 0, "carol": 0} {
		require.Equal(t, expectedCount, strings.Count(s.requireStatus(http.StatusOK, user, "chain?path="+mapPath, nil, nil), ">Retract<"), user)
	}

	_, err := s.NewClient("admin", "a").AddRule(t.Context(), api.Rule{Ref: "refs/heads/lighting", Path: "*.umap", Allow: []string{"admin"}})
	require.NoError(t, err)
	for _, pageName := range []string{"unlanded", "chain?path=" + mapPath} {
		page := s.requireStatus(http.StatusOK, "bob", pageName, nil, nil)
		require.NotContains(t, page, ">Retract<")
		require.Contains(t, page, "allows only admin")
		require.Contains(t, s.requireStatus(http.StatusOK, "admin", pageName, nil, nil), ">Retract<")
	}
}
