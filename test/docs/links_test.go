// Package docs_test checks the manual's Markdown files.
package docs_test

import (
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
	"github.com/yuin/goldmark"
	"github.com/yuin/goldmark/ast"
	"github.com/yuin/goldmark/extension"
	"github.com/yuin/goldmark/text"
)

var anchorPunctuation = regexp.MustCompile(`[^\pL\pN _-]`)

// page has the link and image destinations of a Markdown file, and the anchors that GitHub gives its headings.
type page struct {
	destinations []string
	anchors      []string
}

func readPage(t *testing.T, files fs.FS, pagePath string) page {
	t.Helper()
	source, err := fs.ReadFile(files, pagePath)
	require.NoError(t, err)
	document := goldmark.New(goldmark.WithExtensions(extension.Table)).Parser().Parse(text.NewReader(source))
	var result page
	require.NoError(t, ast.Walk(document, func(node ast.Node, isEntering bool) (ast.WalkStatus, error) {
		if !isEntering {
			return ast.WalkContinue, nil
		}
		switch node := node.(type) {
		case *ast.Link:
			result.destinations = append(result.destinations, string(node.Destination))
		case *ast.Image:
			result.destinations = append(result.destinations, string(node.Destination))
		case *ast.Heading:
			slug := strings.ReplaceAll(anchorPunctuation.ReplaceAllString(strings.ToLower(getText(node, source)), ""), " ", "-")
			anchor := slug
			for suffix := 1; slices.Contains(result.anchors, anchor); suffix++ {
				anchor = fmt.Sprintf("%s-%d", slug, suffix)
			}
			result.anchors = append(result.anchors, anchor)
		}
		return ast.WalkContinue, nil
	}))
	return result
}

// getText returns the text below node without its markup.
func getText(node ast.Node, source []byte) string {
	if leaf, isText := node.(*ast.Text); isText {
		return string(leaf.Value(source))
	}
	var result strings.Builder
	for child := node.FirstChild(); child != nil; child = child.NextSibling() {
		result.WriteString(getText(child, source))
	}
	return result.String()
}

// findBrokenLinks returns the relative destinations in pagePath whose file or anchor does not exist.
func findBrokenLinks(t *testing.T, files fs.FS, pagePath string) []string {
	t.Helper()
	var brokenLinks []string
	for _, destination := range readPage(t, files, pagePath).destinations {
		target, err := url.Parse(destination)
		require.NoError(t, err, pagePath)
		if target.IsAbs() {
			continue
		}
		targetPath := pagePath
		if target.Path != "" {
			targetPath = path.Join(path.Dir(pagePath), target.Path)
		}
		_, err = fs.Stat(files, targetPath)
		if err != nil || target.Fragment != "" && !slices.Contains(readPage(t, files, targetPath).anchors, target.Fragment) {
			brokenLinks = append(brokenLinks, destination)
		}
	}
	return brokenLinks
}

func TestManualHasNoBrokenLink(t *testing.T) {
	files := os.DirFS("../..")
	pagePaths, err := fs.Glob(files, "docs/*.md")
	require.NoError(t, err)
	require.NotEmpty(t, pagePaths)
	for _, pagePath := range append(pagePaths, "README.md", "CHANGELOG.md") {
		t.Run(pagePath, func(t *testing.T) {
			require.Empty(t, findBrokenLinks(t, files, pagePath))
		})
	}
}

func TestAbsentFilesAndAnchorsAreReported(t *testing.T) {
	files := fstest.MapFS{
		"README.md": {Data: []byte("# The `memory_limit`, in [GiB](docs)\n## Limits\n## Limits\n")},
		"docs/guide.md": {Data: []byte(`# Guide
[a](#guide) [b](../README.md#the-memory_limit-in-gib) [c](../README.md#limits-1) [d](https://git.example/absent)
[e](#absent) [f](absent.md) ![g](absent.png)

| Link |
|---|
| [h](../README.md#limits-2) |

    [code](ignored.md)
`)},
	}
	require.Equal(t, []string{"#absent", "absent.md", "absent.png", "../README.md#limits-2"}, findBrokenLinks(t, files, "docs/guide.md"))
}
