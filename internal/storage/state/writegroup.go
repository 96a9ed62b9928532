package state

import "sync"

// shardCount is the number of goroutines that add a writeGroup to an overlay.
const shardCount = 8

// writeGroup has the writes of a large command, arranged beforehand so that
// Apply visits each only once, and on several cores. They have no sequence number yet.
type writeGroup struct {
	// shards divides the writes by hash, so that no two shards share a bucket of an overlay.
	shards [shardCount][]*write
	// tables has the ends of each table's list of writes.
	tables map[byte]*writeList
	keys   []string
	event  Event
	// usages is the change that the writes make to the view of their preparation.
	usages usageTable

	byteCount int
}

// writeList is linked by nextInTable.
type writeList struct{ newest, oldest *write }

func (g *writeGroup) addWrite(added *write) {
	shard := &g.shards[added.hash%shardCount]
	*shard = append(*shard, added)
	if list := g.tables[added.key[0]]; list != nil {
		added.nextInTable, list.newest = list.newest, added
	} else {
		g.tables[added.key[0]] = &writeList{newest: added, oldest: added}
	}
	g.keys = append(g.keys, added.key)
	g.event.addWrite(added)
	g.byteCount += len(added.key) + len(added.encoded)
}

// addGroup is addWrite for each write of group, which gets sequence.
func (o *overlay) addGroup(group *writeGroup, sequence uint64) {
	var shards sync.WaitGroup
	for _, shard := range group.shards {
		shards.Go(func() {
			for _, added := range shard {
				added.setSequence(sequence)
				o.addToBucket(added)
			}
		})
	}
	shards.Wait()
	for table, list := range group.tables {
		newest := &o.tables[table].newest
		list.oldest.nextInTable = newest.Load()
		newest.Store(list.newest)
	}
	o.usageChanges.addUsages(group.usages)
	o.writeCount += len(group.keys)
	o.byteCount += group.byteCount
}

func (w *write) setSequence(sequence uint64) {
	w.sequence = sequence
	if w.exists() {
		w.version = sequence
	}
	if w.key[0] == tableFile { // The write of its lock's id, in any shard, has the same file.
		w.file.Version = sequence
	}
}
