package pushcheck

import (
	"causal.example/causal/internal/chain"
	"causal.example/causal/internal/chain/closure"
	"causal.example/causal/internal/git/filekey"
)

// triedClosures identifies the links whose closure equals one that an earlier trailer link computed, so that the
// trailers of a large move take linear time.
type triedClosures struct {
	// moves has the moves that a closure passed. It applies only to links above a parent's floor.
	moves map[*chain.Move]bool
	// floorKeys has the files whose void links a closure left for their floors.
	floorKeys map[filekey.Key]bool
}

// addLink reports whether the closure of link is new. A link that is the floor of every parent does not pass its move,
// so its closure depends only on the void links that file leaves.
func (t triedClosures) addLink(c *commitClosure, file *closure.File, link chain.Link) (isNew bool, err error) {
	if link.Index <= file.LowestFloor {
		return !t.floorKeys[file.Chain.File.Key], nil
	}
	move, err := c.ReadMove(file.Chain, link)
	if err != nil || move == nil {
		return true, err
	}
	isNew = !t.moves[move]
	t.moves[move] = true
	return isNew, nil
}

// addConnectedFloors adds the files whose void links are connected to that of origin, if c left origin at its floor.
func (t triedClosures) addConnectedFloors(c *commitClosure, origin *closure.File) {
	if origin.Index > origin.LowestFloor {
		return
	}
	for _, file := range c.RaisedFiles {
		if file.Reason.IsRetracted && file.Reason.Cause.Key == origin.Chain.File.Key {
			t.floorKeys[file.Chain.File.Key] = true
		}
	}
}
