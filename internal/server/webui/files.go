package webui

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/server/browse"
)

// filesPage is a page of a directory or, with Text, of the search results below it.
type filesPage struct {
	Branch, Directory, Text string
	Revision                string
	Trunks                  []string
	Crumbs                  []crumb
	Rows                    []fileRow
	Pager                   pager
	// FirstLink and NextLink page through a search. IsPartial reports that its time ended before the page was full.
	FirstLink, NextLink string
	IsPartial           bool
}

// crumb is a link to a directory that contains the page's subject.
type crumb struct{ Name, Link string }

type fileRow struct {
	browse.Entry
	Label fileLabel
	// Status is nil for a directory, a submodule, and a name that no lock request can spell.
	Status *api.FileStatus
}

func (s *site) showFiles(v *visit) error {
	content := filesPage{Branch: v.getTrimmedField("branch"), Directory: v.getField("path"), Text: v.getTrimmedField("q")}
	if err := v.showRefusal(s.readFilesPage(v, &content)); err != nil {
		return err
	}
	content.Crumbs = listCrumbs(content.Branch, content.Directory)
	return v.render("files", "Files", content)
}

func (s *site) readFilesPage(v *visit, content *filesPage) error {
	scopes, isStale, err := s.Repo.Scopes.ListScopes(v.ctx, v.identity)
	if err != nil {
		return err
	}
	v.page.IsStale = isStale
	for _, scope := range scopes.Scopes {
		if !scope.Archived {
			content.Trunks = append(content.Trunks, scope.Trunk)
		}
	}
	if content.Branch = cmp.Or(content.Branch, findTrunk(scopes, chain.DefaultScope)); content.Branch == "" {
		return nil // Nothing has been pushed.
	}
	branch, err := s.getBranch(v, content.Branch)
	if err != nil {
		return err
	}
	content.Branch, content.Revision = branch.Name, branch.Tip
	list := s.listDirectory
	if content.Text != "" {
		list = s.searchFiles
	}
	entries, err := list(v, content)
	if err != nil {
		return err
	}
	content.Rows, err = s.describeEntries(v, content, entries)
	return err
}

// findTrunk returns "" if scopes lacks scopeName.
func findTrunk(scopes api.ScopeList, scopeName string) string {
	if index := slices.IndexFunc(scopes.Scopes, func(scope api.Scope) bool { return scope.Name == scopeName }); index >= 0 {
		return scopes.Scopes[index].Trunk
	}
	return ""
}

// getBranch returns a pushed branch.
func (s *site) getBranch(v *visit, name string) (api.Branch, error) {
	branch, _, err := s.Repo.Scopes.GetBranch(v.ctx, v.identity, name)
	if api.GetCode(err) == api.CodeUnknownBranch || err == nil && branch.Tip == "" {
		err = api.Refusef(api.CodeNotFound, "The server has no branch named %.200s.", name)
	}
	return branch, err
}

func (s *site) listDirectory(v *visit, content *filesPage) ([]browse.Entry, error) {
	const maxDirectoryPageNumber = math.MaxInt32
	pageNumber, err := v.getPageNumber(maxDirectoryPageNumber)
	if err != nil {
		return nil, err
	}
	listing, err := s.Browse.ListDirectory(v.ctx, v.getBrowseRequest(), content.Revision, content.Directory, pageNumber-1, rowsPerPage)
	if err != nil {
		return nil, err
	}
	content.Directory, content.Pager = listing.Directory, newPager(v, pageNumber, maxDirectoryPageNumber, listing.EntryCount)
	return listing.Entries, nil
}

func (s *site) searchFiles(v *visit, content *filesPage) ([]browse.Entry, error) {
	query := browse.SearchQuery{
		Revision: content.Revision, Directory: content.Directory, Words: browse.ParseWords(content.Text),
		Cursor: v.getField("from"), Limit: rowsPerPage,
	}
	result, err := s.Browse.SearchFiles(v.ctx, v.getBrowseRequest(), query)
	if err != nil {
		return nil, err
	}
	content.Directory = result.Directory
	if query.Cursor != "" {
		content.FirstLink = v.formatVariantLink("from", "")
	}
	if result.Cursor != "" {
		content.NextLink, content.IsPartial = v.formatVariantLink("from", result.Cursor), len(result.Entries) < rowsPerPage
	}
	return result.Entries, nil
}

// describeEntries adds what a lock request on content.Branch would find.
func (s *site) describeEntries(v *visit, content *filesPage, entries []browse.Entry) ([]fileRow, error) {
	rows := make([]fileRow, len(entries))
	check := api.CheckRequest{Branch: content.Branch}
	var checkedRows []*fileRow
	for index, entry := range entries {
		pageName := "chain"
		if entry.IsDirectory {
			pageName = "files"
		}
		relativePath := strings.TrimPrefix(entry.Path, content.Directory+"/")
		rows[index] = fileRow{Entry: entry, Label: newFileLabel(formatLink(pageName, "branch", content.Branch, "path", entry.Path), relativePath)}
		if _, err := filekey.CleanPath(entry.Path); err == nil && entry.IsFile() {
			check.Paths, checkedRows = append(check.Paths, entry.Path), append(checkedRows, &rows[index])
		}
	}
	if len(check.Paths) == 0 {
		return rows, nil
	}
	reply, isStale, err := s.Repo.Locks.CheckFiles(v.ctx, v.identity, check)
	if err != nil {
		return nil, err
	}
	v.page.IsStale = v.page.IsStale || isStale
	for index, row := range checkedRows {
		row.Status = &reply.Files[index]
	}
	return rows, nil
}

// listCrumbs returns the root, and each directory down to directory.
func listCrumbs(branch, directory string) []crumb {
	crumbs := []crumb{{"All files", formatLink("files", "branch", branch)}}
	prefix := ""
	for _, name := range strings.FieldsFunc(directory, func(character rune) bool { return character == '/' }) {
		crumbs = append(crumbs, crumb{name, formatLink("files", "branch", branch, "path", prefix+name)})
		prefix += name + "/"
	}
	return crumbs
}
