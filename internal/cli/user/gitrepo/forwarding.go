package gitrepo

import (
	"context"

	"causal.example/causal/internal/cli/user/gitrepo/trees"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
)

type File = trees.File
type Difference = trees.Difference

var ErrDirectoryClash = trees.ErrDirectoryClash
var NewChild = trees.NewChild
var ParseIDs = oid.ParseAll

func (repo *Repository) Close() {}
func (repo *Repository) ReadCommit(id oid.ID) (*object.Commit, error) {
	return repo.Objects.ReadCommit(id)
}
func (repo *Repository) WriteObjects(_ context.Context, objectType object.Type, contents ...[]byte) ([]oid.ID, error) {
	return repo.Objects.Write(objectType, contents...)
}
func (repo *Repository) GetTreeID(commit oid.ID) (oid.ID, error) { return repo.Trees.GetRoot(commit) }
func (repo *Repository) LookUpFile(commit oid.ID, path string) (File, error) {
	return repo.Trees.LookUpFile(commit, path)
}
func (repo *Repository) LookUpInTree(root oid.ID, path string) (File, error) {
	return repo.Trees.LookUpInTree(root, path)
}
func (repo *Repository) FindEntries(root oid.ID, path string) ([]File, error) {
	return repo.Trees.FindEntries(root, path)
}
func (repo *Repository) FindEntry(commit oid.ID, path string) (File, error) {
	return repo.Trees.LookUpEntry(commit, path)
}
func (repo *Repository) WalkFiles(commit oid.ID, directory string, visit func(File) error) error {
	return repo.Trees.WalkFiles(commit, directory, visit)
}
func (repo *Repository) ListSidecars(commit oid.ID, path string) ([]File, error) {
	return repo.Trees.ListSidecars(commit, path)
}
func (repo *Repository) LookUpVersions(path string, commits ...oid.ID) ([]File, error) {
	return repo.Trees.LookUpVersions(path, commits...)
}
func (repo *Repository) LookUpFiles(commit oid.ID, paths []string) ([]File, error) {
	return repo.Trees.LookUpFiles(commit, paths)
}
func (repo *Repository) Diff(_ context.Context, from, to oid.ID) ([]Difference, error) {
	return repo.Trees.Diff(from, to)
}
func (repo *Repository) ListDifferentPaths(_ context.Context, from, to oid.ID) ([]string, error) {
	return repo.Trees.ListDifferentPaths(from, to)
}
func (repo *Repository) EditTree(_ context.Context, root oid.ID, files []File) (oid.ID, error) {
	return repo.Trees.Edit(root, files)
}
func (repo *Repository) ReplaceFiles(_ context.Context, root oid.ID, files []File) (oid.ID, error) {
	return repo.Trees.ReplaceFiles(root, files)
}
func (repo *Repository) ReplaceInCommit(_ context.Context, commit oid.ID, files []File) (oid.ID, error) {
	return repo.Trees.ReplaceInCommit(commit, files)
}
func (repo *Repository) FindMergeBase(_ context.Context, left, right oid.ID) (oid.ID, error) {
	return repo.Ancestry.FindMergeBase(left, right)
}
func (repo *Repository) IsAncestor(_ context.Context, ancestor, descendant oid.ID) (bool, error) {
	return repo.Ancestry.IsAncestor(ancestor, descendant)
}
func (repo *Repository) ListMissingCommits(_ context.Context, commits ...oid.ID) ([]oid.ID, error) {
	return repo.Objects.ListMissing(commits), nil
}
func (repo *Repository) CreateCommit(ctx context.Context, tree oid.ID, message string, parents ...oid.ID) (oid.ID, error) {
	return repo.GetCommitWriter().Create(ctx, tree, message, parents...)
}
func (repo *Repository) CreateTemporaryCommit(ctx context.Context, tree oid.ID, message string, parents ...oid.ID) (oid.ID, error) {
	return repo.GetCommitWriter().CreateUnsigned(ctx, tree, message, parents...)
}
func (repo *Repository) CopyCommit(ctx context.Context, original *object.Commit, tree oid.ID, parents ...oid.ID) (oid.ID, error) {
	return repo.GetCommitWriter().Copy(ctx, original, tree, parents...)
}
func (repo *Repository) CopyUnsigned(_ context.Context, original *object.Commit, tree oid.ID, parents ...oid.ID) (oid.ID, error) {
	return repo.GetCommitWriter().CopyUnsigned(original, tree, parents...)
}
func (repo *Repository) IsSigningEnabled(context.Context) (bool, error) {
	return repo.GetCommitWriter().IsSigningEnabled(), nil
}
