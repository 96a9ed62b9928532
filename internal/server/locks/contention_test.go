package locks

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"causal.example/causal/api"
)

func refuseHeldFile(path string) error {
	return &api.Refusal{Files: []*api.Refusal{{Code: api.CodeHeld, Lock: &api.Lock{Scope: api.DefaultScope, Path: path}}, {Code: api.CodeBehind}}}
}

func TestRefusalsCountForTwoPeriods(t *testing.T) {
	var counter refusalCounter
	start := time.Now()
	counter.addRefusal("game", refuseHeldFile("A"), start)
	counter.addRefusal("other", refuseHeldFile("B"), start)
	counter.addRefusal("game", refuseHeldFile("A"), start.Add(ContentionPeriod))
	for index, expected := range [][]refusalCount{{{api.DefaultScope, "A", 2}}, {{api.DefaultScope, "A", 1}}, nil} {
		if actual := counter.listCounts("game", start.Add(time.Duration(index+1)*ContentionPeriod)); !slices.Equal(actual, expected) {
			t.Errorf("after %d periods: counts = %v, expected %v", index+1, actual, expected)
		}
	}
}

func TestAFullRefusalCounterKeepsTheMostContendedFile(t *testing.T) {
	var counter refusalCounter
	now := time.Now()
	for index := range 3 * maxCountedFiles {
		counter.addRefusal("game", refuseHeldFile(fmt.Sprint("Rare", index)), now)
		if index%1000 == 0 {
			counter.addRefusal("game", refuseHeldFile("Tutorial.umap"), now)
		}
	}
	if first := counter.listCounts("game", now)[0]; first.Path != "Tutorial.umap" || len(counter.current) > maxCountedFiles {
		t.Errorf("the first of %d files is %+v", len(counter.current), first)
	}
}
