package gitstore

import (
	"encoding/binary"
	"math/bits"
	"math/rand/v2"
	"slices"

	"causal.example/causal/internal/freelist"
	"causal.example/causal/internal/git/oid"
)

// maxPooledObjectCount bounds the memory of an idle planTable.
const maxPooledObjectCount = 32_768

// plannedObject is an object that a pack has at position, or that the receiver has if that is pack.NoBase.
type plannedObject struct {
	id                   oid.ID
	position, deltaDepth int32
}

// planTable is a set of plannedObjects by ID. A fetch probes it twice for each object. Unlike a map, it
// probes 4-byte slots, and stores the objects in order, so a delta's base is usually in the CPU's cache.
type planTable struct {
	objects []plannedObject
	// slots have 1 + an index of objects, or 0. Their count is a power of two, and at least twice that of objects.
	slots []uint32
}

var (
	planTables = freelist.New(func() *planTable { return new(planTable) })
	// planTableMultiplier is secret, so that nobody can choose IDs that share a slot.
	planTableMultiplier = rand.Uint64() | 1
)

// newPlanTable returns an empty table that the caller must release.
func newPlanTable(expectedCount int) *planTable {
	table := planTables.Get()
	table.objects = table.objects[:0]
	table.rebuildSlots(expectedCount)
	return table
}

func (t *planTable) release() {
	if len(t.slots) <= 2*maxPooledObjectCount {
		planTables.Put(t)
	}
}

func (t *planTable) rebuildSlots(objectCount int) {
	slotCount := 2 << bits.Len(uint(objectCount))
	t.slots = slices.Grow(t.slots[:0], slotCount)[:slotCount]
	clear(t.slots)
	for index := range t.objects {
		*t.findSlot(&t.objects[index].id) = uint32(index + 1)
	}
}

// findSlot returns the slot of id, or the free one that it would get.
func (t *planTable) findSlot(id *oid.ID) *uint32 {
	mask := uint64(len(t.slots) - 1)
	for index := binary.LittleEndian.Uint64(id[:]) * planTableMultiplier >> bits.LeadingZeros64(mask); ; index = (index + 1) & mask {
		if slot := &t.slots[index]; *slot == 0 || t.objects[*slot-1].id == *id {
			return slot
		}
	}
}

func (t *planTable) findObject(id *oid.ID) (plannedObject, bool) {
	if number := *t.findSlot(id); number != 0 {
		return t.objects[number-1], true
	}
	return plannedObject{}, false
}

// addObject requires that the table lacks the ID.
func (t *planTable) addObject(added plannedObject) {
	t.objects = append(t.objects, added)
	*t.findSlot(&added.id) = uint32(len(t.objects))
	if 2*len(t.objects) > len(t.slots) {
		t.rebuildSlots(len(t.objects))
	}
}
