package filestate

import (
	"context"
	"maps"
	"slices"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/connection"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/cli/user/gitrepo/trees"
	"causal.example/causal/internal/cli/user/history"
	"causal.example/causal/internal/cli/user/localcarry"
	"causal.example/causal/internal/cli/user/positions"
	"causal.example/causal/internal/cli/user/sliceutil"
	"causal.example/causal/internal/cli/user/snapshot"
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

// NewPublishedFile returns the taken file for a link that a submit would publish.
func NewPublishedFile(path string, link api.Link) TakenFile {
	return TakenFile{
		Path: path, Revision: link.Revision, Author: link.Author, Branch: link.Branch,
		IsDeleted: link.Content == "", IsPublished: true, IsRetracted: link.Void, RetractedBy: link.RetractedBy,
	}
}

// ListRepublishedFiles returns the files to which an unpushed commit or the working tree gives a retracted content.
func ListRepublishedFiles(ctx context.Context, repo *gitrepo.Repository, reports []FileReport) ([]TakenFile, error) {
	reports = slices.DeleteFunc(slices.Clone(reports), func(report FileReport) bool { return len(report.retractedLinks) == 0 })
	if len(reports) == 0 || repo.Head.IsZero() {
		return nil, nil
	}
	commits, err := history.ListUnpushed(ctx, repo, repo.Head)
	if err != nil {
		return nil, err
	}
	working, err := snapshot.ReadWorkingFiles(ctx, repo, sliceutil.MapSlice(reports, func(report FileReport) string { return report.Path }), false)
	if err != nil {
		return nil, err
	}
	commits = slices.Insert(commits, 0, repo.BaseRevision)
	var republished []TakenFile
	for index, report := range reports {
		versions, err := repo.Trees.LookUpVersions(report.Path, commits...)
		if err != nil {
			return nil, err
		}
		contents := sliceutil.MapSlice(append(versions, working[index]), func(file trees.File) string { return connection.FormatID(positions.GetBlob(file)) })
		// The content at index 0 is that of the base revision, which is published already.
		isRepublished := func(link api.Link) bool { return slices.Index(contents, link.Content) > 0 }
		if linkIndex := slices.IndexFunc(report.retractedLinks, isRepublished); linkIndex >= 0 {
			republished = append(republished, NewPublishedFile(report.Path, report.retractedLinks[linkIndex]))
		}
	}
	return republished, nil
}

// DescribeTaken returns a few lines that say whose work a submit would publish, and whose it would not.
func DescribeTaken(files []TakenFile) []string {
	published, withheld, unchosen := localcarry.SourcePaths{}, localcarry.SourcePaths{}, localcarry.SourcePaths{}
	byRetractor := map[string]localcarry.SourcePaths{}
	for _, file := range files {
		group := withheld
		switch {
		case file.IsRetracted:
			if byRetractor[file.RetractedBy] == nil {
				byRetractor[file.RetractedBy] = localcarry.SourcePaths{}
			}
			group = byRetractor[file.RetractedBy]
		case file.NeedsLand:
			group = unchosen
		case file.IsPublished:
			group = published
		}
		group.Add(file.Author, file.Branch, localcarry.LabelDelete(file.Path, file.IsDeleted))
	}
	lines := published.Describe("A submit would also publish work from other branches:")
	lines = append(lines, unchosen.Describe("A submit would stop at unlanded work that you have not edited, and publishes it only with --land:")...)
	for _, user := range slices.Sorted(maps.Keys(byRetractor)) {
		lines = append(lines, byRetractor[user].Describe("A submit would publish work that was "+explain.DescribeRetractor(user)+":")...)
	}
	return append(lines, withheld.Describe("Taken from other branches, and published only with your edit of it:")...)
}
