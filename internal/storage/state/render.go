package state

import (
	"strings"

	"causal.example/causal/api"
)

// BranchPrefix precedes a branch's name in its ref name.
const BranchPrefix = api.BranchRefPrefix

// GetBranchName returns refName without BranchPrefix.
func GetBranchName(refName string) string { return strings.TrimPrefix(refName, BranchPrefix) }

// RenderLock returns the API form of the file's lock, or nil if it has none.
func (f *File) RenderLock(scope string) *api.Lock {
	if f.Lock == nil {
		return nil
	}
	return &api.Lock{
		ID: f.Lock.ID, Path: f.Path, LockedAt: f.Lock.Time.UTC(),
		Owner: api.Owner{Name: f.Lock.Holder}, Scope: scope, Branch: f.Lock.Branch, WorkingCopy: f.Lock.WorkingCopy,
	}
}

// RenderRecord returns the file as the lock feed sends it.
func (f *VersionedFile) RenderRecord() api.Record {
	record := api.Record{Path: f.Path, Version: f.Version, State: api.StateReleased, Scope: f.Scope, LockID: f.ReleasedLockID}
	if f.Lock != nil {
		record.State, record.Owner, record.LockID = api.StateHeld, f.Lock.Holder, f.Lock.ID
		record.Branch, record.LockedAt = f.Lock.Branch, f.Lock.Time.UTC()
	}
	if !f.Head.IsBase() {
		head := f.Head.Render()
		record.HeadRevision, record.HeadContent = head.Revision, head.Content
	}
	return record
}

// Render returns the API form of the link.
func (l Link) Render() *api.Link {
	link := &api.Link{
		Index: l.Index, Revision: l.Revision.String(), Path: l.Path,
		Author: l.Author, Branch: l.Branch, Time: l.Time.UTC(), Void: l.IsVoid,
		IsSymlink: l.IsSymlink, IsBase: l.IsBase(), RetractedBy: l.RetractedBy,
	}
	if !l.Content.IsZero() {
		link.Content = l.Content.String()
	}
	return link
}
