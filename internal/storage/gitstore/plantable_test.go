package gitstore

import (
	"math/rand/v2"
	"testing"

	"causal.example/causal/internal/git/oid"
)

func TestPlanTableMatchesMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 20 {
		table, model := newPlanTable(random.IntN(3)*50), map[oid.ID]plannedObject{}
		for position := range int32(1000) {
			id := oid.ID{0: byte(random.IntN(256)), oid.Size - 1: byte(random.IntN(4))} // Equal prefixes share a slot.
			expected, isExpected := model[id]
			if found, isFound := table.findObject(&id); found != expected || isFound != isExpected {
				t.Fatalf("findObject returned %v, %v; expected %v, %v", found, isFound, expected, isExpected)
			}
			if !isExpected {
				model[id] = plannedObject{id: id, position: position}
				table.addObject(model[id])
			}
		}
		table.release()
	}
}
