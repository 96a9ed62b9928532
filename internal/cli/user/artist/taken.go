package artist

import (
	"context"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/filekey"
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
}

// listTakenFiles returns the carried files that arguments select, and the unlanded edits of other users that any
// other change in status brings.
func (s *Session) listTakenFiles(ctx context.Context, status StatusResult, arguments []string) ([]TakenFile, error) {
	local, err := s.readCarries(ctx, api.Branch{Name: status.Branch, Scope: status.Scope}, s.workingCopy.Head)
	if err != nil {
		return nil, err
	}
	local.changes = localFiles{}
	if len(local.Files) > 0 {
		if err := local.changes.addUncommitted(ctx, s.workingCopy); err != nil {
			return nil, err
		}
	}
	isPublished := local.FindNeeded(local.isEdited)
	filter, err := s.parseFilter(arguments)
	taken := []TakenFile{}
	for _, file := range local.ListFiles(func(filekey.Key) bool { return true }) {
		if file.Revision != "" && !file.IsOnBranch && filter.Match(file.Path) {
			taken = append(taken, TakenFile{
				file.Path, file.Revision, file.Author, file.Branch, file.IsAbsent(), isPublished[file.GetKey()],
			})
		}
	}
	for _, report := range status.Files {
		link := report.takenLink
		_, isCarried := local.Files[filekey.FromPath(report.Path)]
		if link != nil && !isCarried && link.Branch != status.Branch && link.Author != s.credentials.GetAccountName() {
			taken = append(taken, TakenFile{
				report.Path, link.Revision, link.Author, link.Branch, link.Content == "", true,
			})
		}
	}
	return taken, err
}

// DescribeTaken returns a few lines that say whose work a submit would publish, and whose it would not.
func (r StatusResult) DescribeTaken() []string {
	published, withheld := sourcePaths{}, sourcePaths{}
	for _, file := range r.Taken {
		group := withheld
		if file.IsPublished {
			group = published
		}
		group.add(file.Author, file.Branch, labelDelete(file.Path, file.IsDeleted))
	}
	return slices.Concat(published.describe("A submit would also publish work from other branches:"),
		withheld.describe("Taken from other branches, and published only with your edit of it:"))
}

// labelDelete returns path as a listing shows it.
func labelDelete(path string, isDeleted bool) string {
	if isDeleted {
		return path + " (deleted)"
	}
	return path
}
