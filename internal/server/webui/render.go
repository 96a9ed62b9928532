package webui

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"embed"
	"encoding/base64"
	"html/template"
	"maps"
	"net/http"
	"net/url"
	"path"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"

	"causal.example/causal/api"
	"causal.example/causal/internal/storage/state"
)

const (
	// rowsPerPage and maxPageNumber bound a table and the sorting that precedes it.
	rowsPerPage   = 100
	maxPageNumber = 200

	shortRevisionLength = 10
)

var (
	//go:embed templates
	templateFiles embed.FS
	// styleSheet is inlined, so that the sign-in form needs no anonymous route.
	//go:embed style.css
	styleSheet string

	templates = template.Must(template.New("").Funcs(template.FuncMap{
		"getStyleSheet":   func() template.CSS { return template.CSS(styleSheet) },
		"formatLink":      formatLink,
		"formatCount":     func(count int) string { return humanize.Comma(int64(count)) },
		"formatAge":       humanize.Time,
		"formatTime":      func(moment time.Time) string { return moment.UTC().Format(time.RFC3339) },
		"formatAction":    func(action string) string { return strings.ReplaceAll(action, "_", " ") },
		"roundDuration":   func(duration time.Duration) time.Duration { return duration.Round(100 * time.Microsecond) },
		"shortenID":       func(revision string) string { return revision[:min(len(revision), shortRevisionLength)] },
		"generateID":      rand.Text,
		"formatSize":      func(size int64) string { return humanize.Bytes(uint64(size)) },
		"formatLockCount": formatLockCount,
		"listAgeOptions":  func() []ageOption { return ageOptions },
		"describeFile":    describeFile,
		"listNavigation":  func() []navigationItem { return navigation },
	}).ParseFS(templateFiles, "templates/*.html"))

	contentSecurityPolicy = "default-src 'none'; style-src '" + hashSource(styleSheet) +
		"'; img-src 'self' data:; form-action 'self'; frame-ancestors 'none'; base-uri 'none'"
)

func hashSource(source string) string {
	hash := sha256.Sum256([]byte(source))
	return "sha256-" + base64.StdEncoding.EncodeToString(hash[:])
}

type navigationItem struct{ Name, Label string }

var navigation = []navigationItem{
	{"files", "Files"}, {"locks", "Locks"}, {"unlanded", "Unlanded edits"}, {"contended", "Contended files"},
	{"diverged", "Diverged refs"}, {"audit", "Audit log"}, {"replicas", "Replicas"},
}

// page is the data of every template.
type page struct {
	// Name is the template's name.
	Name, Title               string
	Replica, Repository, User string
	// Notice confirms the previous action, and Problem is the refusal of this request.
	Notice, Problem     string
	HasSession, IsStale bool
	Content             any
	// PathPrefix precedes Root in links.
	PathPrefix string

	role   state.Role
	status int
}

// CanUndo reports whether the user may release the lock, or retract the edit, of owner now. Both need a majority.
func (p page) CanUndo(owner string) bool { return !p.IsStale && p.hasRoleToUndo(owner) }

func (p page) hasRoleToUndo(owner string) bool {
	return p.role == state.RoleAdmin || p.role == state.RoleWrite && p.User == owner
}

// render fails only before it has written anything.
func (v *visit) render(name, title string, content any) error {
	v.page.Name, v.page.Title, v.page.Content, v.page.Notice = name, title, content, v.takeNotice()
	var html bytes.Buffer
	if err := templates.ExecuteTemplate(&html, name+".html", v.page); err != nil {
		return err
	}
	header := v.writer.Header()
	header.Set("Content-Type", "text/html; charset=utf-8")
	header.Set("Content-Security-Policy", contentSecurityPolicy)
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Referrer-Policy", "same-origin")
	header.Set("Cache-Control", "no-store")
	if v.page.IsStale {
		header.Set(api.StaleHeader, "true")
	}
	v.writer.WriteHeader(cmp.Or(v.page.status, http.StatusOK))
	_, _ = html.WriteTo(v.writer) // A failure means that the browser is gone.
	return nil
}

// formatLink returns a link relative to a repository's pages. queryPairs
// alternates names and values; empty values are left out.
func formatLink(pageName string, queryPairs ...string) string {
	query := url.Values{}
	for index := 0; index < len(queryPairs); index += 2 {
		if value := queryPairs[index+1]; value != "" {
			query.Set(queryPairs[index], value)
		}
	}
	return (&url.URL{Path: pageName, RawQuery: query.Encode()}).String()
}

// formatVariantLink returns a link to the requested page with other values of some parameters, given as for formatLink.
func (v *visit) formatVariantLink(queryPairs ...string) string {
	query := maps.Clone(v.request.Form)
	for index := 0; index < len(queryPairs); index += 2 {
		query.Set(queryPairs[index], queryPairs[index+1])
	}
	return "?" + query.Encode()
}

func formatLockCount(count int) string {
	return humanize.Comma(int64(count)) + " " + english.PluralWord(count, "lock", "")
}

// fileLabel is a link whose text is a path.
type fileLabel struct{ Link, Path, Directory, Name string }

func newFileLabel(link, filePath string) fileLabel {
	directory, name := path.Split(filePath)
	return fileLabel{link, filePath, directory, name}
}

// describeFile returns a link to a file's chain.
func describeFile(scope, filePath string) fileLabel {
	return newFileLabel(formatLink("chain", "scope", scope, "path", filePath), filePath)
}

// pager describes one page of a table. Rows are numbered from 1.
type pager struct {
	FirstRow, LastRow, RowCount int
	PreviousLink, NextLink      string
}

// getPageNumber returns the requested page, or maxNumber for a higher one.
func (v *visit) getPageNumber(maxNumber int) (int, error) {
	text := cmp.Or(v.getField("page"), "1")
	// ParseUint returns its maximum for a number that is out of range.
	number, _ := strconv.ParseUint(text, 10, 64)
	if number == 0 {
		return 0, api.Refusef(api.CodeInvalid, "Page %.20q is not a positive integer.", text)
	}
	return int(min(number, uint64(maxNumber))), nil
}

// newPager describes one of the first maxNumber pages of a table that has rowCount rows.
// A pageNumber past the end selects the last page, because a list shrinks while its link is open.
func newPager(v *visit, pageNumber, maxNumber, rowCount int) pager {
	pageNumber = min(pageNumber, max(rowCount-1, 0)/rowsPerPage+1)
	end := min(pageNumber*rowsPerPage, rowCount)
	links := pager{FirstRow: min((pageNumber-1)*rowsPerPage+1, end), LastRow: end, RowCount: rowCount}
	if pageNumber > 1 {
		links.PreviousLink = v.formatVariantLink("page", strconv.Itoa(pageNumber-1))
	}
	if end < rowCount && pageNumber < maxNumber {
		links.NextLink = v.formatVariantLink("page", strconv.Itoa(pageNumber+1))
	}
	return links
}

// selectPage returns one page of a table that has rowCount rows and begins with leadingRows.
func selectPage[Row any](v *visit, pageNumber int, leadingRows []Row, rowCount int) ([]Row, pager) {
	links := newPager(v, pageNumber, maxPageNumber, rowCount)
	return leadingRows[max(links.FirstRow-1, 0):links.LastRow], links
}

// renderTable renders a page whose content is one table.
func renderTable[Row any](v *visit, name, title string, rows []Row) error {
	pageNumber, err := v.getPageNumber(maxPageNumber)
	if err != nil {
		return err
	}
	var table struct {
		Rows  []Row
		Pager pager
	}
	table.Rows, table.Pager = selectPage(v, pageNumber, rows, len(rows))
	return v.render(name, title, table)
}
