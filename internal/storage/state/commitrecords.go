package state

import (
	"iter"
	"slices"
	"strings"

	"causal.example/causal/internal/git/oid"
)

// The functions below serve the offline removal of lost commits. Each scans whole tables.

const commitSize = len(oid.ID{})

func parseTrailingCommit(key string) oid.ID { return oid.ID([]byte(key[len(key)-commitSize:])) }

func (v *View) scanRepository(table byte, repository string) iter.Seq2[string, item] {
	prefix := joinKey(table, repository)
	return v.scan(prefix, getPrefixEnd(prefix))
}

// ScanMemberCommits yields the commit of each Membership in repository.
func (v *View) ScanMemberCommits(repository string) iter.Seq[oid.ID] {
	return func(yield func(oid.ID) bool) {
		for key := range v.scanRepository(tableMembership, repository) {
			if !yield(parseTrailingCommit(key)) {
				return
			}
		}
	}
}

// ListFilesWithLink returns the files of repository that have a link for which isMatch is true.
func (v *View) ListFilesWithLink(repository string, isMatch func(Link) bool) (files []FileID) {
	for key, found := range v.scanRepository(tableFile, repository) {
		if file, ok := decodeItem[File](v, key, found); ok && file.LinkCount == 1 && isMatch(file.Head) {
			files = append(files, parseFileID(key))
		}
	}
	isListed := map[FileID]bool{}
	for _, id := range files {
		isListed[id] = true
	}
	for key, found := range v.scanRepository(tableLink, repository) {
		if link, ok := decodeItem[Link](v, key, found); ok && isMatch(link) && !isListed[parseFileID(key)] {
			files, isListed[parseFileID(key)] = append(files, parseFileID(key)), true
		}
	}
	return files
}

// DeleteCommitRecords deletes the memberships, acceptances, anchors, reuses and registrations of repository
// that name a commit for which isLost is true.
func (t *Txn) DeleteCommitRecords(repository string, isLost func(oid.ID) bool) {
	for _, table := range []byte{tableMembership, tableAcceptance, tableAnchor} {
		for key := range t.view.scanRepository(table, repository) {
			if isLost(parseTrailingCommit(key)) {
				t.write(key, operationDelete, nil)
			}
		}
	}
	for key := range t.view.scanRepository(tableReuse, repository) {
		// The zero id marks a retracted revert, which belongs to no commit.
		if commit := parseTrailingCommit(key[:measureComponents(key, 2)+commitSize]); !commit.IsZero() && isLost(commit) {
			t.write(key, operationDelete, nil)
		}
	}
	for key, found := range t.view.scanRepository(tableRegistration, repository) {
		if branch, ok := decodeItem[Branch](t.view, key, found); ok && isLost(branch.Base) {
			t.write(key, operationDelete, nil)
		}
	}
}

// DeleteSubmitRecords removes the commits for which isLost is true from each CommitCopies and SubmitBase
// of repository, and deletes each SubmittedCommit for whose ref and tip isUndone is true.
func (t *Txn) DeleteSubmitRecords(repository string, isLost func(oid.ID) bool, isUndone func(refName string, tip oid.ID) bool) {
	for key, found := range t.view.scanRepository(tableSubmitted, repository) {
		switch kind := splitKey(key, 2)[1]; {
		case kind == "copies":
			if copies, _ := decodeItem[[]oid.ID](t.view, key, found); slices.ContainsFunc(copies, isLost) {
				Key[[]oid.ID]{key}.Put(t, slices.DeleteFunc(slices.Clone(copies), isLost))
			}
		case kind == "base":
			if base, _ := decodeItem[oid.ID](t.view, key, found); isLost(base) {
				t.write(key, operationDelete, nil)
			}
		case strings.HasPrefix(kind, "refs/"):
			if tip, ok := decodeItem[oid.ID](t.view, key, found); ok && isUndone(kind, tip) {
				t.write(key, operationDelete, nil)
			}
		}
	}
}
