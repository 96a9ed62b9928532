package moves

import (
	"maps"
	"path"
	"slices"
	"strings"

	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/evidence"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/sets"
)

// maxPackageKeyCount bounds listPackageKeys, whose memory is otherwise quadratic in the depth of a path.
const maxPackageKeyCount = 16

// EmptyBlob is the id of every empty file, and so no evidence.
var EmptyBlob, _ = oid.Parse("e69de29bb2d1d6434b8b29ae775ad8c2e48c5391")

// MovedChange is one path of a move that DetectMoves found.
type MovedChange struct {
	// Index is the index in the argument changes.
	Index int
	chain.MoveRole
}

// DetectMoves groups the changes of one commit into moves. No other code pairs files.
//
// changes are those of unmergeable files, at most one per key. Of otherChanges only sidecars are read. The kinds of
// evidence are, in order of precedence: the same GUID, the same blob, a redirector that names the other path, and for
// a delete and a create the same file name unless their GUIDs differ. A move has at least two paths, in the order of
// changes, and includes the unmergeable sidecars that move with them. Time and memory are linear in the changes.
func DetectMoves(changes, otherChanges []chain.Change, reader chain.Evidence) ([][]MovedChange, error) {
	if len(changes) < 2 || !slices.ContainsFunc(changes, func(change chain.Change) bool { return !change.OldBlob.IsZero() }) {
		return nil, nil
	}
	d := newDetector(changes, reader)
	if err := d.matchGUIDs(otherChanges); err != nil {
		return nil, err
	}
	d.matchBlobs()
	if err := d.matchRedirectors(); err != nil {
		return nil, err
	}
	if err := d.matchNames(); err != nil {
		return nil, err
	}
	return d.listMoves(), nil
}

// fileVersion is the content of one changed path before or after the commit.
type fileVersion struct {
	changeIndex int
	isNew       bool
	key         filekey.Key
	blob        oid.ID
	guid        string
	// isMatched is set once a GUID, a blob or a name has connected the version to another, and isJoined
	// once any evidence has.
	isMatched, isJoined bool
	// isRedirector is set for a redirector that replaces an asset or the reverse, or that names a changed path.
	isRedirector bool
}

// detector holds the state of DetectMoves.
type detector struct {
	changes []chain.Change
	reader  chain.Evidence
	// olds and news are in the order of changes.
	olds, news []fileVersion
	// assets joins the versions of one asset, and moves the indexes of the changes of one move.
	assets sets.Disjoint[*fileVersion]
	moves  sets.Disjoint[int]
	// packages has the indexes of the changed Unreal packages by evidence.GetPathKey.
	packages map[string][]int
}

func newDetector(changes []chain.Change, reader chain.Evidence) *detector {
	d := &detector{
		changes: changes, reader: reader, assets: sets.Disjoint[*fileVersion]{}, moves: sets.Disjoint[int]{},
		olds: make([]fileVersion, len(changes)), news: make([]fileVersion, len(changes)),
	}
	for index, change := range changes {
		key := filekey.FromPath(change.Path)
		isUnchanged := change.OldBlob == change.NewBlob
		d.olds[index] = fileVersion{changeIndex: index, key: key, blob: change.OldBlob, isMatched: isUnchanged}
		d.news[index] = fileVersion{
			changeIndex: index, isNew: true, key: key, blob: change.NewBlob, isMatched: isUnchanged,
		}
	}
	return d
}

func (d *detector) joinVersions(left, right *fileVersion) {
	left.isJoined, right.isJoined = true, true
	d.assets.JoinSets(left, right)
	d.moves.JoinSets(left.changeIndex, right.changeIndex)
}

// matchRedirectors handles a package that a redirector replaces, and one that replaces a redirector.
func (d *detector) matchRedirectors() error {
	var editedIndexes []int
	hasDelete, packageCount := false, 0
	for index, change := range d.changes {
		if !evidence.CanBeRedirector(change.Path) || change.OldBlob == change.NewBlob {
			continue
		}
		packageCount++
		hasDelete = hasDelete || change.NewBlob.IsZero()
		if !change.OldBlob.IsZero() && !change.NewBlob.IsZero() {
			editedIndexes = append(editedIndexes, index)
		}
	}
	if packageCount < 2 {
		return nil
	}
	for _, index := range editedIndexes {
		if err := d.matchReplacedPackage(&d.olds[index], &d.news[index], hasDelete); err != nil {
			return err
		}
	}
	return nil
}

// matchReplacedPackage follows the redirector among the two versions of one path, if exactly one is a redirector.
func (d *detector) matchReplacedPackage(oldVersion, newVersion *fileVersion, hasDelete bool) error {
	if newVersion.isMatched {
		return nil
	}
	newTarget, err := d.reader.ReadRedirectorTarget(newVersion.blob)
	if err != nil || newTarget == "" && oldVersion.isMatched {
		return err
	}
	// An asset that returns over its redirector leaves a redirector, which names this path, or a delete, or else it
	// is a revert. So a plain edit reads no old version.
	if newTarget == "" && !hasDelete {
		if isNew, err := d.reader.IsNew(newVersion.blob); err != nil || isNew {
			return err
		}
	}
	oldTarget, err := d.reader.ReadRedirectorTarget(oldVersion.blob)
	if err != nil || (oldTarget == "") == (newTarget == "") {
		return err
	}
	redirector, asset := newVersion, oldVersion
	if oldTarget != "" {
		redirector, asset = oldVersion, newVersion
	}
	err = d.followRedirector(redirector)
	if redirector.isJoined {
		d.joinVersions(asset, redirector)
	}
	redirector.isRedirector = true
	return err
}

// followRedirector joins at to the version that it redirects to, if any, and so on.
func (d *detector) followRedirector(at *fileVersion) error {
	for !at.isRedirector && evidence.CanBeRedirector(d.changes[at.changeIndex].Path) {
		targetPackage, err := d.reader.ReadRedirectorTarget(at.blob)
		if err != nil || targetPackage == "" {
			return err
		}
		target := d.findTarget(at, targetPackage)
		if target == nil {
			return nil
		}
		at.isRedirector = true
		d.joinVersions(at, target)
		at = target
	}
	return nil
}

// findTarget returns the new version that a new redirector names, or the old one that an old one names, or nil.
func (d *detector) findTarget(redirector *fileVersion, targetPackage string) *fileVersion {
	if d.packages == nil {
		d.packages = map[string][]int{}
		for index, change := range d.changes {
			for _, key := range listPackageKeys(evidence.GetPathKey(change.Path), path.Dir(change.Path)) {
				d.packages[key] = append(d.packages[key], index)
			}
		}
	}
	// The first directory of a package is its mount point, which the path need not have.
	_, relativePath, _ := strings.Cut(strings.TrimPrefix(targetPackage, "/"), "/")
	keys := listPackageKeys(evidence.GetPackageKey(targetPackage), path.Dir(relativePath))
	for _, index := range d.packages[keys[len(keys)-1]] {
		change := d.changes[index]
		target := &d.olds[index]
		if redirector.isNew {
			target = &d.news[index]
		}
		isChanged := change.OldBlob != change.NewBlob && !target.blob.IsZero()
		if isChanged && evidence.NamesPath(targetPackage, d.changes[redirector.changeIndex].Path, change.Path) {
			return target
		}
	}
	return nil
}

// listPackageKeys returns name, followed by name with each further component of directory, innermost first.
// An index by name alone would make many packages of one name quadratic.
func listPackageKeys(name, directory string) []string {
	keys := []string{name}
	if directory == "." {
		return keys
	}
	for _, component := range slices.Backward(strings.Split(string(filekey.FromPath(directory)), "/")) {
		if len(keys) == maxPackageKeyCount {
			break
		}
		keys = append(keys, component+"/"+keys[len(keys)-1])
	}
	return keys
}

// CutGUIDSuffix returns the key of the asset that key is a sidecar of, and the suffix. For an asset, it is key and "".
func CutGUIDSuffix(key filekey.Key) (asset filekey.Key, suffix string) {
	if suffix = path.Ext(string(key)); slices.Contains(filekey.SidecarSuffixes[:], suffix) {
		return key[:len(key)-len(suffix)], suffix
	}
	return key, ""
}

// matchGUIDs reads the changed sidecars, unless the commit only edits files and no sidecar has another's old blob. A
// sidecar has the GUID of its asset.
func (d *detector) matchGUIDs(otherChanges []chain.Change) error {
	sidecars := map[filekey.Key][]chain.Change{}
	for _, change := range slices.Concat(d.changes, otherChanges) {
		if asset, suffix := CutGUIDSuffix(filekey.FromPath(change.Path)); suffix != "" {
			sidecars[asset] = append(sidecars[asset], change)
		}
	}
	if !slices.ContainsFunc(d.changes, chain.Change.IsDeleteOrCreate) && !hasMovedSidecar(sidecars) {
		return nil
	}
	guids := map[oid.ID]string{oid.Zero: ""}
	sources, destinations := d.listUnmatched()
	for _, at := range slices.Concat(sources, destinations) {
		asset, suffix := CutGUIDSuffix(at.key)
		for _, sidecar := range sidecars[asset] {
			blob := sidecar.OldBlob
			if at.isNew {
				blob = sidecar.NewBlob
			}
			if _, isRead := guids[blob]; !isRead {
				guid, err := d.reader.ReadGUID(blob)
				if err != nil {
					return err
				}
				guids[blob] = guid
			}
			if at.guid == "" && guids[blob] != "" {
				at.guid = guids[blob] + suffix
			}
		}
	}
	d.matchByKey(func(at *fileVersion) string { return at.guid })
	return nil
}

// hasMovedSidecar reports whether one of sidecars, which are keyed by asset, gets the blob that another one loses.
func hasMovedSidecar(sidecars map[filekey.Key][]chain.Change) bool {
	changes := slices.DeleteFunc(slices.Concat(slices.Collect(maps.Values(sidecars))...), func(change chain.Change) bool {
		return change.OldBlob == change.NewBlob
	})
	isOldBlob := map[oid.ID]bool{}
	for _, change := range changes {
		isOldBlob[change.OldBlob] = !change.OldBlob.IsZero()
	}
	return slices.ContainsFunc(changes, func(change chain.Change) bool { return isOldBlob[change.NewBlob] })
}

// matchBlobs pairs equal contents. A file that is edited and keeps its sidecar did not move to a file that has a GUID
// of its own: that one is a duplicate from before the edit.
func (d *detector) matchBlobs() {
	sources, destinations := d.listUnmatched()
	mayHaveMoved := map[oid.ID]bool{}
	for _, at := range slices.Concat(sources, destinations) {
		isEdited := !at.isNew && at.guid == "" && !d.changes[at.changeIndex].IsDeleteOrCreate() &&
			!d.news[at.changeIndex].isMatched
		if hasOwnGUID := at.isNew && at.guid != ""; !isEdited && !hasOwnGUID {
			mayHaveMoved[at.blob] = at.blob != EmptyBlob
		}
	}
	d.matchByKey(func(at *fileVersion) string {
		if !mayHaveMoved[at.blob] {
			return ""
		}
		return string(at.blob.Bytes())
	})
}

// matchNames pairs deletes and creates. An asset that replaces a redirector is a create, and the reverse a delete.
func (d *detector) matchNames() error {
	sources, destinations := d.listUnmatched()
	isRedirectedName := map[string]bool{}
	for _, at := range sources {
		if at.isJoined {
			isRedirectedName[path.Base(string(at.key))] = true
		}
	}
	// Equal GUIDs are matched by now, so at most one side of a pair may have one.
	for _, isNewWithoutGUID := range []bool{true, false} {
		d.matchByKey(func(at *fileVersion) string {
			other := d.news[at.changeIndex]
			if at.isNew {
				other = d.olds[at.changeIndex]
			}
			isEdit := !other.blob.IsZero() && !other.isRedirector
			if isEdit || at.isJoined || at.isNew == isNewWithoutGUID && at.guid != "" {
				return ""
			}
			return path.Base(string(at.key))
		})
	}
	// One commit can hold two moves of an asset. The file with its name is then only a redirector.
	for _, at := range destinations {
		if !at.isMatched && !isRedirectedName[path.Base(string(at.key))] {
			continue
		}
		if err := d.followRedirector(at); err != nil {
			return err
		}
	}
	return nil
}

// listUnmatched returns the old and the new versions that exist and are not matched, or none if either list is empty.
func (d *detector) listUnmatched() (sources, destinations []*fileVersion) {
	for index := range d.changes {
		if at := &d.olds[index]; !at.isMatched && !at.blob.IsZero() {
			sources = append(sources, at)
		}
		if at := &d.news[index]; !at.isMatched && !at.blob.IsZero() {
			destinations = append(destinations, at)
		}
	}
	if len(sources) == 0 || len(destinations) == 0 {
		return nil, nil
	}
	return sources, destinations
}

// matchByKey joins the unmatched old and new versions for which getKey has one result other than "".
func (d *detector) matchByKey(getKey func(*fileVersion) string) {
	sources, destinations := d.listUnmatched()
	buckets := map[string][]*fileVersion{}
	for _, at := range slices.Concat(sources, destinations) {
		if key := getKey(at); key != "" {
			buckets[key] = append(buckets[key], at)
		}
	}
	for _, bucket := range buckets {
		d.matchBucket(bucket, 0)
	}
}

// matchBucket joins versions, whose paths have the same last suffixLength bytes, if they have an old and a new one.
// Those with a longer common suffix are joined first, so that the move of a directory with many equal files is one
// move per file. The result does not depend on the order of versions.
func (d *detector) matchBucket(versions []*fileVersion, suffixLength int) {
	if len(versions) > 2 && hasBothSides(versions) {
		byComponent := map[string][]*fileVersion{}
		for _, at := range versions {
			if end := len(at.key) - suffixLength; end > 0 {
				_, component := path.Split(string(at.key[:end]))
				byComponent[component] = append(byComponent[component], at)
			}
		}
		for component, bucket := range byComponent {
			d.matchBucket(bucket, suffixLength+len("/")+len(component))
		}
		versions = slices.DeleteFunc(versions, func(at *fileVersion) bool { return at.isMatched })
	}
	if hasBothSides(versions) {
		for _, at := range versions {
			at.isMatched = true
			d.joinVersions(at, versions[0])
		}
	}
}

func hasBothSides(versions []*fileVersion) bool {
	return slices.ContainsFunc(versions, func(at *fileVersion) bool { return at.isNew != versions[0].isNew })
}

// listMoves returns the groups of changes that the matches connect.
func (d *detector) listMoves() [][]MovedChange {
	isMoved := make([]bool, len(d.changes))
	for index, parent := range d.moves {
		isMoved[index], isMoved[parent] = true, true
	}
	d.joinSidecars(isMoved)
	var moves [][]MovedChange
	moveIndexes, assetCounts, assetNumbers := map[int]int{}, map[int]int{}, map[*fileVersion]int{}
	for index := range d.changes {
		if !isMoved[index] {
			continue
		}
		root := d.moves.FindRoot(index)
		if _, isListed := moveIndexes[root]; !isListed {
			moveIndexes[root], moves = len(moves), append(moves, nil)
		}
		numberAsset := func(at *fileVersion) int {
			if !at.isJoined || at.isRedirector {
				return 0
			}
			asset := d.assets.FindRoot(at)
			if assetNumbers[asset] == 0 {
				assetCounts[root]++
				assetNumbers[asset] = assetCounts[root]
			}
			return assetNumbers[asset]
		}
		oldVersion, newVersion := &d.olds[index], &d.news[index]
		role := chain.MoveRole{OldAsset: numberAsset(oldVersion), NewAsset: numberAsset(newVersion), IsRedirector: newVersion.isRedirector}
		moves[moveIndexes[root]] = append(moves[moveIndexes[root]], MovedChange{index, role})
	}
	return moves
}

// joinSidecars puts each moved sidecar into the move of its asset.
func (d *detector) joinSidecars(isMoved []bool) {
	movedIndexes := map[filekey.Key]int{}
	for index, at := range d.olds {
		if isMoved[index] {
			movedIndexes[at.key] = index
		}
	}
	for key, index := range movedIndexes {
		asset, _ := filekey.GetSidecarOwner(key)
		if assetIndex, isAssetMoved := movedIndexes[asset]; isAssetMoved {
			d.moves.JoinSets(index, assetIndex)
		}
	}
}
