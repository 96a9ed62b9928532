package reference

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDecideTakesReferencedCandidatesAndAsksAboutTheOthers(t *testing.T) {
	const (
		scene, other                    = "Scene.bin", "Other.bin"
		added, coChanged, changedApart  = "Added.png", "CoChanged.png", "Apart.png"
		settingsOwner, deleted, dropped = "Sprites.png", "Deleted.png", "__ExternalActors__/Scene/0/AB/X.uasset"
	)
	branch := Branch{
		Changes: []Change{
			{Path: scene, Kind: Modified},
			{Path: scene + ".meta", Kind: Modified, OwnerPath: scene},
			{Path: other, Kind: Modified},
			{Path: added, Kind: Added},
			{Path: added + ".meta", Kind: Added, OwnerPath: added},
			{Path: coChanged, Kind: Modified},
			{Path: changedApart, Kind: Modified},
			{Path: settingsOwner + ".meta", Kind: Modified, OwnerPath: settingsOwner},
			{Path: deleted, Kind: Deleted},
			{Path: dropped, Kind: Deleted},
		},
		Commits: [][]string{
			{added, added + ".meta"},
			{scene, coChanged, settingsOwner + ".meta", deleted, dropped},
			{changedApart, other},
			{scene + ".meta"},
		},
	}
	require.Equal(t, []string{added, coChanged, scene, settingsOwner, dropped}, branch.ListTargets([]string{scene}))
	newKnown := func(path string, found ...string) Referrer { return Referrer{path, Result{found, true}} }
	newUnknown := func(path string, found ...string) Referrer { return Referrer{path, Result{found, false}} }
	for name, test := range map[string]struct {
		referrers []Referrer
		needed    map[string][]string
		related   map[string]int
	}{
		"known format without references": {referrers: []Referrer{newKnown(scene)}},
		"known format": {
			referrers: []Referrer{newKnown(scene, added, changedApart, coChanged)},
			needed:    map[string][]string{scene: {added, coChanged}},
		},
		"only the sidecar of the target changed": {
			referrers: []Referrer{newKnown(scene, settingsOwner)},
			needed:    map[string][]string{scene: {settingsOwner + ".meta"}},
		},
		"sidecar shares the commits of its owner": {
			referrers: []Referrer{newKnown(scene+".meta", coChanged, scene)},
			needed:    map[string][]string{scene + ".meta": {coChanged}},
		},
		"only an external package is deleted": {
			referrers: []Referrer{newKnown(scene, deleted, dropped)},
			needed:    map[string][]string{scene: {dropped}},
		},
		"unknown format": {
			referrers: []Referrer{newUnknown(scene)},
			related:   map[string]int{added: 0, coChanged: 0},
		},
		"unknown format that names every candidate": {
			referrers: []Referrer{newUnknown(scene, added, coChanged)},
			needed:    map[string][]string{scene: {added, coChanged}},
		},
		"sidecar of an unknown format": {referrers: []Referrer{newUnknown(scene + ".meta")}},
		"file that only one of two referrers names": {
			referrers: []Referrer{newUnknown(scene, added, coChanged), newUnknown(other)},
			needed:    map[string][]string{scene: {added, coChanged}},
			related:   map[string]int{added: 1, changedApart: 1},
		},
		"added file is not related to itself": {referrers: []Referrer{newUnknown(added)}},
	} {
		t.Run(name, func(t *testing.T) {
			actual := branch.Decide(test.referrers)
			require.Len(t, actual.Needed, len(test.needed))
			require.Subset(t, actual.Needed, test.needed)
			require.Len(t, actual.Related, len(test.related))
			require.Subset(t, actual.Related, test.related)
		})
	}
}

func TestDecideCountsTheCommitsOfEarlierPaths(t *testing.T) {
	const source, middle, destination, coChanged, changedApart = "A.bin", "B.bin", "C.bin", "CoChanged.png", "Apart.png"
	changes := []Change{{Path: destination, Kind: Added}, {Path: coChanged, Kind: Modified}, {Path: changedApart, Kind: Modified}}
	commits := [][]string{{middle, destination}, {source, middle}, {source, coChanged}, {changedApart, "Draft.bin"}, {"Draft.bin"}}
	for name, branch := range map[string]Branch{
		"stored move":     {MovedTo: map[string][]string{source: {destination}}},
		"transient paths": {TransientPaths: []string{source, middle, "Draft.bin"}},
	} {
		branch.Changes, branch.Commits = changes, commits
		require.Equal(t, map[string]int{coChanged: 0}, branch.Decide([]Referrer{{Path: destination}}).Related, name)
		known := Referrer{destination, Result{[]string{changedApart, coChanged}, true}}
		require.Equal(t, map[string][]string{destination: {coChanged}}, branch.Decide([]Referrer{known}).Needed, name)
	}
}
