package artist

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/history"
	"causal.example/causal/internal/cli/user/snapshot"
	"causal.example/causal/internal/git/filekey"
)

// TakenFile is a file whose local version includes an edit from another branch.
type TakenFile struct {
	Path     string `json:"path"`
	Revision string `json:"revision"`
	Author   string `json:"author"`
	Branch   string `json:"branch"`
	// IsDeleted reports that the edit removes the file.
	IsDeleted bool `json:"is_deleted,omitempty"`
	// IsPublished reports that a submit of all local changes would publish the edit.
	IsPublished bool `json:"is_published"`
	// NeedsLand reports an edit for which a submit is refused without SubmitOptions.Land. IsPublished is then false.
	NeedsLand bool `json:"needs_land,omitempty"`
	// IsRetracted reports a void edit. RetractedBy is then the user who voided it, if the server has recorded that.
	IsRetracted bool   `json:"is_retracted,omitempty"`
	RetractedBy string `json:"retracted_by,omitempty"`
}

// listTakenFiles returns the carried files that arguments select, and the retracted edits and other users' unlanded
// edits that any other change in status brings.
func (s *Session) listTakenFiles(ctx context.Context, status StatusResult, arguments []string) ([]TakenFile, error) {
	local, err := s.readCarries(ctx, api.Branch{Name: status.Branch, Scope: status.Scope}, s.repo.Head)
	if err != nil {
		return nil, err
	}
	local.changes = localFiles{}
	if len(local.Files) > 0 {
		if err := local.changes.addUncommitted(ctx, s.repo); err != nil {
			return nil, err
		}
	}
	isPublished := local.FindNeeded(local.isEdited)
	filter, err := s.parseFilter(arguments)
	taken := []TakenFile{}
	for _, file := range local.ListFiles(func(filekey.Key) bool { return true }) {
		if file.Revision != "" && !file.IsOnBranch && !local.IsOverwritten[file.GetKey()] && filter.Match(file.Path) {
			taken = append(taken, TakenFile{
				Path: file.Path, Revision: file.Revision, Author: file.Author, Branch: file.Branch,
				IsDeleted: file.IsAbsent(), IsPublished: isPublished[file.GetKey()],
			})
		}
	}
	for _, report := range status.Files {
		link := report.takenLink
		_, isCarried := local.Files[filekey.FromPath(report.Path)]
		if link != nil && !isCarried && link.Branch != status.Branch && link.Author != s.credentials.GetAccountName() {
			taken = append(taken, newPublishedFile(report.Path, *link))
		}
	}
	republished, listError := s.listRepublishedFiles(ctx, status.Files)
	return append(taken, republished...), cmp.Or(err, listError)
}

func newPublishedFile(path string, link api.Link) TakenFile {
	return TakenFile{
		Path: path, Revision: link.Revision, Author: link.Author, Branch: link.Branch,
		IsDeleted: link.Content == "", IsPublished: true, IsRetracted: link.Void, RetractedBy: link.RetractedBy,
	}
}

// listRepublishedFiles returns the files to which an unpushed commit or the working tree gives a retracted content.
func (s *Session) listRepublishedFiles(ctx context.Context, reports []FileReport) ([]TakenFile, error) {
	reports = slices.DeleteFunc(slices.Clone(reports), func(report FileReport) bool { return len(report.retractedLinks) == 0 })
	if len(reports) == 0 || s.repo.Head.IsZero() {
		return nil, nil
	}
	commits, err := history.ListUnpushed(ctx, s.repo, s.repo.Head)
	if err != nil {
		return nil, err
	}
	working, err := snapshot.ReadWorkingFiles(ctx, s.repo, mapSlice(reports, func(report FileReport) string { return report.Path }), false)
	if err != nil {
		return nil, err
	}
	commits = slices.Insert(commits, 0, s.base)
	var republished []TakenFile
	for index, report := range reports {
		versions, err := s.repo.LookUpVersions(report.Path, commits...)
		if err != nil {
			return nil, err
		}
		contents := mapSlice(append(versions, working[index]), func(file gitrepo.File) string { return formatID(getBlob(file)) })
		// The content at index 0 is that of the base revision, which is published already.
		isRepublished := func(link api.Link) bool { return slices.Index(contents, link.Content) > 0 }
		if linkIndex := slices.IndexFunc(report.retractedLinks, isRepublished); linkIndex >= 0 {
			republished = append(republished, newPublishedFile(report.Path, report.retractedLinks[linkIndex]))
		}
	}
	return republished, nil
}

// DescribeTaken returns a few lines that say whose work a submit would publish, and whose it would not.
func (r StatusResult) DescribeTaken() []string {
	published, withheld, unchosen := sourcePaths{}, sourcePaths{}, sourcePaths{}
	byRetractor := map[string]sourcePaths{}
	for _, file := range r.Taken {
		group := withheld
		switch {
		case file.IsRetracted:
			if byRetractor[file.RetractedBy] == nil {
				byRetractor[file.RetractedBy] = sourcePaths{}
			}
			group = byRetractor[file.RetractedBy]
		case file.NeedsLand:
			group = unchosen
		case file.IsPublished:
			group = published
		}
		group.add(file.Author, file.Branch, labelDelete(file.Path, file.IsDeleted))
	}
	lines := published.describe("A submit would also publish work from other branches:")
	lines = append(lines, unchosen.describe("A submit would stop at unlanded work that you have not edited, and publishes it only with --land:")...)
	for _, user := range slices.Sorted(maps.Keys(byRetractor)) {
		lines = append(lines, byRetractor[user].describe("A submit would publish work that was "+explain.DescribeRetractor(user)+":")...)
	}
	return append(lines, withheld.describe("Taken from other branches, and published only with your edit of it:")...)
}

// labelDelete returns path as a listing shows it.
func labelDelete(path string, isDeleted bool) string {
	if isDeleted {
		return path + " (deleted)"
	}
	return path
}
