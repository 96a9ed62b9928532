package plans

import (
	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/sets"
)

// fileGroups is a partition of files into those that stay together. The zero value has each file by itself.
type fileGroups struct {
	groups map[filekey.Key]*fileGroup
	moves  sets.Ordered[*chain.Move]
}

type fileGroup struct {
	members []filekey.Key
	// newMembers are those that takeNewMembers has not returned yet.
	newMembers []filekey.Key
}

func (g *fileGroups) getGroup(key filekey.Key) *fileGroup {
	if g.groups == nil {
		g.groups = map[filekey.Key]*fileGroup{}
	}
	if g.groups[key] == nil {
		g.groups[key] = &fileGroup{members: []filekey.Key{key}, newMembers: []filekey.Key{key}}
	}
	return g.groups[key]
}

// join moves the members of the smaller group to the larger one.
func (g *fileGroups) join(left, right filekey.Key) {
	larger, smaller := g.getGroup(left), g.getGroup(right)
	if larger == smaller {
		return
	}
	if len(larger.members) < len(smaller.members) {
		larger, smaller = smaller, larger
	}
	larger.members = append(larger.members, smaller.members...)
	larger.newMembers = append(larger.newMembers, smaller.newMembers...)
	for _, key := range smaller.members {
		g.groups[key] = larger
	}
}

// joinMove joins the files of move, which may be nil.
func (g *fileGroups) joinMove(move *chain.Move) {
	if move == nil || !g.moves.Add(move) {
		return
	}
	for _, member := range move.Members[1:] {
		g.join(move.Members[0].Key, member.Key)
	}
}

// joinSidecar joins key with the file that it is a sidecar of, if keys has that.
func (g *fileGroups) joinSidecar(key filekey.Key, keys *sets.Ordered[filekey.Key]) {
	if owner, isSidecar := filekey.GetSidecarOwner(key); isSidecar && keys.Contains(owner) {
		g.join(key, owner)
	}
}

func (g *fileGroups) listMembers(key filekey.Key) []filekey.Key { return g.getGroup(key).members }

// takeNewMembers returns each member of the group of key once over all calls.
func (g *fileGroups) takeNewMembers(key filekey.Key) []filekey.Key {
	group := g.groups[key]
	if group == nil {
		return nil
	}
	members := group.newMembers
	group.newMembers = nil
	return members
}

// partition divides keys by group, and keeps their order.
func (g *fileGroups) partition(keys []filekey.Key) [][]filekey.Key {
	var parts [][]filekey.Key
	indexes := map[*fileGroup]int{}
	for _, key := range keys {
		group := g.groups[key]
		index, isKnown := indexes[group]
		if !isKnown || group == nil {
			index, indexes[group] = len(parts), len(parts)
			parts = append(parts, nil)
		}
		parts[index] = append(parts[index], key)
	}
	return parts
}
