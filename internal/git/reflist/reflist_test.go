package reflist

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"causal.example/causal/internal/git/oid"
)

func TestListsMatchAMapAndNeverChange(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		lists, models := []List{{}}, []map[string]Ref{{}}
		for range rapid.IntRange(1, 8).Draw(t, "updateCount") {
			model, id := maps.Clone(models[len(models)-1]), oid.ID{rapid.ByteRange(0, 3).Draw(t, "id")}
			var changes []Ref
			stride := rapid.IntRange(1, 200).Draw(t, "stride")
			for number, end := rapid.IntRange(0, 1999).Draw(t, "start"), rapid.IntRange(0, 1999).Draw(t, "end"); number <= end; number += stride {
				ref := Ref{Name: fmt.Sprint(number), ID: id}
				if changes, model[ref.Name] = append(changes, ref), ref; id.IsZero() {
					delete(model, ref.Name)
				}
			}
			lists, models = append(lists, lists[len(lists)-1].Update(changes...)), append(models, model)
		}
		prefix := rapid.StringMatching(`[0-9]{0,3}`).Draw(t, "prefix")
		for index, list := range lists {
			var expected []Ref
			for _, name := range slices.Sorted(maps.Keys(models[index])) {
				if strings.HasPrefix(name, prefix) {
					expected = append(expected, models[index][name])
				}
			}
			if actual := slices.Collect(list.ListPrefix(prefix)); !slices.Equal(actual, expected) {
				t.Fatalf("list %d has %v under %q; expected %v", index, actual, prefix, expected)
			}
			hasPrefix := func(ref Ref) bool { return strings.HasPrefix(ref.Name, prefix) }
			expected = slices.DeleteFunc(slices.Collect(list.All()), hasPrefix)
			if actual := slices.Collect(list.RemovePrefix(prefix).All()); !slices.Equal(actual, expected) {
				t.Fatalf("list %d has %v outside %q; expected %v", index, actual, prefix, expected)
			}
			if actual, _ := list.Get(prefix); actual != models[index][prefix] {
				t.Fatalf("list %d has %v at %q; expected %v", index, actual, prefix, models[index][prefix])
			}
		}
	})
}
