package state

import (
	"hash/crc32"
	"strconv"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
)

// A key's first byte names its table. The values are the disk format.
const (
	tableMeta byte = 0x01

	// Resident tables are also kept in memory, decoded.
	tableUser           byte = 0x10
	tableRepository     byte = 0x11
	tableRef            byte = 0x12
	tableBranch         byte = 0x13
	tableScope          byte = 0x14
	tablePatterns       byte = 0x15
	tableEpoch          byte = 0x16
	tableQueue          byte = 0x17
	tableOutcomePeriod  byte = 0x18
	tableQueueLease     byte = 0x1b
	tableLockID         byte = 0x1e // Files by the id of their Lock, in overlays only
	tableHeld           byte = 0x1f // a copy of each File that has a Lock, to load the lock index at start
	tableResidentEnd    byte = 0x20
	tableFile           byte = 0x20
	tableChange         byte = 0x21 // Files by version
	tableLink           byte = 0x22
	tableContent        byte = 0x23
	tableAnchor         byte = 0x24
	tableMembership     byte = 0x25
	tableRetiredTip     byte = 0x26
	tableLFSObject      byte = 0x27
	tableAudit          byte = 0x28
	tableForced         byte = 0x29
	tableRequest        byte = 0x2a
	tableDiverged       byte = 0x2b
	tableReplayedPush   byte = 0x2c
	tableReuse          byte = 0x2d
	tableAwaitedLFS     byte = 0x2e
	tableSubmitted      byte = 0x2f
	tableGuard          byte = 0x30
	tableStage          byte = 0x31
	tableAcceptance     byte = 0x32
	tableFormerBranch   byte = 0x37
	tableEndedEpoch     byte = 0x3b
	tableReplacement    byte = 0x3a
	tableRegistration   byte = 0x3c
	tableLastReport     byte = 0x3d
	tableLastRelease    byte = 0x3e
	tableAttributes     byte = 0x3f
	tableOutcome        byte = 0x40
	tableGroup          byte = 0x50
	tableRule           byte = 0x51
	tablePushLog        byte = 0x52
	tableStatus         byte = 0x53
	tablePendingRestore byte = 0x58
	tableTombstone      byte = 0x60
	tablePurgeIntent    byte = 0x61
	tableWebhook        byte = 0x62
	tableLockLog        byte = 0x63
	tableRetractLog     byte = 0x64
	tableIdentity       byte = 0x68
	tableDeviceApproval byte = 0x69

	// Tables from tableLocalStart on differ between replicas.
	tableLocalStart byte = 0xf0
	tableOutbox     byte = 0xf0
)

// residentRecords allocates the record type of each resident table.
var residentRecords = [tableResidentEnd]func() any{
	tableUser:          newRecord[User],
	tableRepository:    newRecord[Repository],
	tableRef:           newRecord[Ref],
	tableBranch:        newRecord[Branch],
	tableScope:         newRecord[Scope],
	tablePatterns:      newRecord[ScopePatterns],
	tableEpoch:         newRecord[Marker],
	tableQueue:         newRecord[Queue],
	tableQueueLease:    newRecord[QueueLease],
	tableOutcomePeriod: newRecord[outcomePeriod],
}

func newRecord[T any]() any { return new(T) }

func isResident(table byte) bool { return table < tableResidentEnd && residentRecords[table] != nil }

// Users is the range of all accounts.
var Users = newRange[User](joinKey(tableUser))

// UserKey names an account.
func UserKey(name string) Key[User] { return Key[User]{joinKey(tableUser, name)} }

// Repositories is the range of all repositories.
var Repositories = newRange[Repository](joinKey(tableRepository))

// RepositoryKeys builds the keys of the repository that it names.
type RepositoryKeys string

// Settings names the record whose presence means that the repository exists.
func (r RepositoryKeys) Settings() Key[Repository] {
	return Key[Repository]{joinKey(tableRepository, string(r))}
}

// Ref names a ref by its full name.
func (r RepositoryKeys) Ref(name string) Key[Ref] {
	return Key[Ref]{joinKey(tableRef, string(r), name)}
}

// Refs is the range of refs whose full names start with prefix.
func (r RepositoryKeys) Refs(prefix string) Range[Ref] {
	return newRange[Ref](joinKey(tableRef, string(r)) + prefix)
}

// Branch names a branch's record by its full ref name.
func (r RepositoryKeys) Branch(name string) Key[Branch] {
	return Key[Branch]{joinKey(tableBranch, string(r), name)}
}

// Registration names the record of user's unpushed branch with this ref name. It counts only while no Branch exists.
func (r RepositoryKeys) Registration(refName, user string) Key[Branch] {
	return Key[Branch]{joinKey(tableRegistration, string(r), refName, user)}
}

// FormerBranch names the record that binds the ref name of a deleted branch to its scope. It exists only while no Branch does.
func (r RepositoryKeys) FormerBranch(refName string) Key[Branch] {
	return Key[Branch]{joinKey(tableFormerBranch, string(r), refName)}
}

// RetiredTip names a commit that a forced update or a deletion abandoned.
func (r RepositoryKeys) RetiredTip(tip oid.ID) Key[oid.ID] {
	return Key[oid.ID]{joinKey(tableRetiredTip, string(r)) + string(tip[:])}
}

// RetiredTips is the range of abandoned tips. With the refs, they reach every
// commit that was ever accepted.
func (r RepositoryKeys) RetiredTips() Range[oid.ID] {
	return newRange[oid.ID](joinKey(tableRetiredTip, string(r)))
}

// Scope names a scope's record.
func (r RepositoryKeys) Scope(name string) Key[Scope] {
	return Key[Scope]{joinKey(tableScope, string(r), name)}
}

// Scopes is the range of the repository's scopes.
func (r RepositoryKeys) Scopes() Range[Scope] { return newRange[Scope](joinKey(tableScope, string(r))) }

// Patterns names the repository's scope patterns.
func (r RepositoryKeys) Patterns() Key[ScopePatterns] {
	return Key[ScopePatterns]{joinKey(tablePatterns, string(r))}
}

// Membership names the record that a push brought commit into scope. A commit
// is also in each scope whose Base descends from it.
func (r RepositoryKeys) Membership(scope string, commit oid.ID) Key[Membership] {
	return Key[Membership]{joinKey(tableMembership, string(r), scope) + string(commit[:])}
}

// Acceptance names the marker that some scope has commit. See Scope.IsIndexed.
func (r RepositoryKeys) Acceptance(commit oid.ID) Key[Marker] {
	return Key[Marker]{joinKey(tableAcceptance, string(r)) + string(commit[:])}
}

// Reuse names the entry of one chain.Reuse.
func (r RepositoryKeys) Reuse(scope string, revision oid.ID, key filekey.Key) Key[filekey.Key] {
	return Key[filekey.Key]{r.Reuses(scope, revision).start + string(key)}
}

// Reuses is the range of the files that have a chain.Reuse at revision.
func (r RepositoryKeys) Reuses(scope string, revision oid.ID) Range[filekey.Key] {
	return newGroupRange[filekey.Key](joinKey(tableReuse, string(r), scope) + string(revision[:]))
}

// ScopeLinks is the range of the links of all files in scope, in key order.
func (r RepositoryKeys) ScopeLinks(scope string) Range[Link] {
	return newRange[Link](joinKey(tableLink, string(r), scope))
}

// LFSObject names the record of a referenced LFS object.
func (r RepositoryKeys) LFSObject(hash [32]byte) Key[LFSObject] {
	return Key[LFSObject]{joinKey(tableLFSObject, string(r)) + string(hash[:])}
}

// LFSObjects is the range of referenced LFS objects.
func (r RepositoryKeys) LFSObjects() Range[LFSObject] {
	return newRange[LFSObject](joinKey(tableLFSObject, string(r)))
}

// AwaitedLFSObject names an LFS object that a commit refers to, but that no
// replica had when the commit was imported or kept as diverged.
func (r RepositoryKeys) AwaitedLFSObject(hash [32]byte) Key[LFSObject] {
	return Key[LFSObject]{joinKey(tableAwaitedLFS, string(r)) + string(hash[:])}
}

// ForcedRelease names the record of the forced release of a lock.
func (r RepositoryKeys) ForcedRelease(lockID string) Key[ForcedRelease] {
	return Key[ForcedRelease]{joinKey(tableForced, string(r), lockID)}
}

// DivergedRef names the description of a ref under refs/diverged/.
func (r RepositoryKeys) DivergedRef(author, name string) Key[api.DivergedRef] {
	return Key[api.DivergedRef]{joinKey(tableDiverged, string(r), author, name)}
}

// DivergedBranch exists if a push of author to the branch with this name has ever diverged. It spares a lock request a scan of DivergedRefs.
func (r RepositoryKeys) DivergedBranch(author, branch string) Key[Marker] {
	return r.epoch("diverged", author, branch)
}

// DivergedRefs is the range of an author's diverged refs, or of all if author is empty.
func (r RepositoryKeys) DivergedRefs(author string) Range[api.DivergedRef] {
	if author == "" {
		return newRange[api.DivergedRef](joinKey(tableDiverged, string(r)))
	}
	return newRange[api.DivergedRef](joinKey(tableDiverged, string(r), author))
}

// ReplayedPush names the marker that a provisional push was replayed.
func (r RepositoryKeys) ReplayedPush(pushID string) Key[Marker] {
	return Key[Marker]{joinKey(tableReplayedPush, string(r), pushID)}
}

// SubmittedCommit names the tip that a branch got when commit landed on it through a merge or as a copy.
func (r RepositoryKeys) SubmittedCommit(refName string, commit oid.ID) Key[oid.ID] {
	return Key[oid.ID]{joinKey(tableSubmitted, string(r), refName) + string(commit[:])}
}

// GCEpoch is rewritten before each garbage collection, which invalidates the
// object confirmations of pushes in flight.
func (r RepositoryKeys) GCEpoch() Key[Marker] { return r.epoch("gc") }

// AttributesEpoch is rewritten when the default branch's attributes change.
func (r RepositoryKeys) AttributesEpoch() Key[Marker] { return r.epoch("attributes") }

// AttributeFiles names the list of the default branch's attributes files, as of AttributesEpoch.
func (r RepositoryKeys) AttributeFiles() Key[[]AttributeFile] {
	return Key[[]AttributeFile]{joinKey(tableAttributes, string(r))}
}

// RetractEpoch is rewritten by each retract in a scope.
func (r RepositoryKeys) RetractEpoch(scope string) Key[Marker] { return r.epoch("retract", scope) }

// BranchDeletion is rewritten when the branch with this ref name is deleted or forced, and outlives it.
func (r RepositoryKeys) BranchDeletion(refName string) Key[Marker] {
	return r.epoch("deletion", refName)
}

// ScopeOverride exists if a replay at replicaName created refName in a scope other than the journaled one.
// deletionVersion is the version of BranchDeletion at that time.
func (r RepositoryKeys) ScopeOverride(refName, replicaName string, deletionVersion uint64) Key[Marker] {
	return r.epoch("override", refName, replicaName, strconv.FormatUint(deletionVersion, 10))
}

// TrunkLanding is rewritten when a scope's trunk is created, forced or imported, which can land any link. It guards a retract.
func (r RepositoryKeys) TrunkLanding(scope string) Key[Marker] { return r.epoch("landing", scope) }

// RefDirectory is rewritten when a ref is created below the directory with the case-folded name pathKey.
func (r RepositoryKeys) RefDirectory(pathKey string) Key[Marker] { return r.epoch("refs", pathKey) }

// RefPathCreation is rewritten when a ref or a directory of refs is created with the case-folded name pathKey.
func (r RepositoryKeys) RefPathCreation(pathKey string) Key[Marker] {
	return Key[Marker]{joinKey(tableGuard, string(r), "", pathKey)}
}

// LastEdit is rewritten by each push that appends a link.
func (r RepositoryKeys) LastEdit() Key[Marker] { return r.epoch("edit") }

// Replacements names the last merges that discarded unlanded edits of user, oldest first.
func (r RepositoryKeys) Replacements(user string) Key[[]api.Replacement] {
	return Key[[]api.Replacement]{joinKey(tableReplacement, string(r), user)}
}

// LastContact is rewritten when a user fetches or pushes.
func (r RepositoryKeys) LastContact(user string) Key[Marker] { return r.epoch("contact", user) }

// bucketCount bounds the state behind LastRelease.
const bucketCount = 4096

// getBucketKey returns the key in table of user's record for all files with the hash of this one.
func (f FileID) getBucketKey(table byte, user string) string {
	hash := crc32.ChecksumIEEE([]byte(f.Scope + "\x00" + string(f.Key)))
	return joinKey(table, f.Repository, user) + encodeNumber(uint64(hash%bucketCount))
}

// TrunkChange is rewritten when a scope's trunk changes the file with this key. It guards a new link 0, which
// is read from the trunk's tip, without making locks depend on that tip or wait for its objects.
// Files do not share markers, or a request for many files would conflict with every commit.
func (r RepositoryKeys) TrunkChange(scope string, key filekey.Key) Key[Marker] {
	return Key[Marker]{joinKey(tableGuard, string(r), scope, string(key))}
}

// SpellingChange is rewritten with the record of each file whose filekey.Key.FoldCherokee is folded.
func (r RepositoryKeys) SpellingChange(scope string, folded filekey.Key) Key[Marker] {
	return r.epoch("spelling", scope, string(folded))
}

func (r RepositoryKeys) epoch(components ...string) Key[Marker] {
	all := [4]string{string(r)}
	return Key[Marker]{joinKey(tableEpoch, append(all[:1], components...)...)}
}

// FileID identifies a file within a scope, and builds the keys of its chain.
type FileID struct {
	Repository string
	Scope      string
	Key        filekey.Key
}

func parseFileID(key string) FileID {
	repository, rest, _ := strings.Cut(key[1:], "\x00")
	scope, rest, _ := strings.Cut(rest, "\x00")
	fileKey, _, _ := strings.Cut(rest, "\x00")
	return FileID{Repository: repository, Scope: scope, Key: filekey.Key(fileKey)}
}

func (f FileID) join(table byte) string { return joinKey(table, f.Repository, f.Scope, string(f.Key)) }

// Record names the file's record.
func (f FileID) Record() Key[File] { return Key[File]{f.join(tableFile)} }

// Queue names the file's wait queue.
func (f FileID) Queue() Key[Queue] { return Key[Queue]{f.join(tableQueue)} }

// QueueLeaseKey names the lease of the entries with this Waiter.LeaseID.
func QueueLeaseKey(leaseID string) Key[QueueLease] {
	return Key[QueueLease]{joinKey(tableQueueLease, leaseID)}
}

// Link names one link.
func (f FileID) Link(index int) Key[Link] {
	return Key[Link]{f.join(tableLink) + encodeNumber(uint64(index))}
}

// Links is the range of the file's links, oldest first.
func (f FileID) Links() Range[Link] { return newRange[Link](f.join(tableLink)) }

// LinksWithContent names the ascending indexes of the links that have content.
func (f FileID) LinksWithContent(content oid.ID) Key[[]int] {
	return Key[[]int]{f.join(tableContent) + string(content[:])}
}

// Anchor names one anchor of a link, other than the link's revision.
func (f FileID) Anchor(index int, commit oid.ID) Key[oid.ID] {
	return Key[oid.ID]{f.Anchors(index).start + string(commit[:])}
}

// Anchors is the range of a link's anchors, other than its revision.
func (f FileID) Anchors(index int) Range[oid.ID] {
	return newGroupRange[oid.ID](f.join(tableAnchor) + encodeNumber(uint64(index)))
}
