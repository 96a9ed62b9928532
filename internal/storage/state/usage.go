package state

import (
	"sync"
	"sync/atomic"
)

// Resource is a kind of record that every replica keeps in memory, and of which each user has a quota.
type Resource byte

// The resources.
const (
	// ResourceLocks is the live locks that a user holds.
	ResourceLocks Resource = iota
	// ResourceWaits is a user's entries in wait queues. A lapsed one counts until it is dropped.
	ResourceWaits
	// ResourceRefs is the refs whose Pusher is the user.
	ResourceRefs
)

// refNameUnit is the number of bytes of a name for which a ref counts once, because several resident keys repeat the name.
const refNameUnit = 128

// Usage is a number of records and the total length of their paths, or a change of both.
type Usage struct{ Count, PathBytes int64 }

// GetPathUsage returns the Usage of one lock or queue entry.
func GetPathUsage(path string) Usage { return Usage{1, int64(len(path))} }

// GetRefUsage returns the Usage of the ref with the full name refName.
func GetRefUsage(refName string) Usage {
	return Usage{Count: int64(len(refName)+refNameUnit-1) / refNameUnit}
}

// Add returns the sum of u and other, which counts sign times.
func (u Usage) Add(other Usage, sign int64) Usage {
	return Usage{u.Count + sign*other.Count, u.PathBytes + sign*other.PathBytes}
}

// UsageKey identifies one user's Usage of one resource.
type UsageKey struct {
	Resource Resource
	User     string
}

// usageTable has each Usage that is not zero. Nothing of it is stored: a base derives it from its records.
type usageTable map[UsageKey]Usage

func (u usageTable) addUsage(key UsageKey, usage Usage, sign int64) {
	if u[key] = u[key].Add(usage, sign); u[key] == (Usage{}) {
		delete(u, key)
	}
}

// replaceRecord accounts for a write of next over previous at key. Each is an item.decoded, which may be nil.
func (u usageTable) replaceRecord(key string, previous, next any) {
	u.addRecord(key, previous, -1)
	u.addRecord(key, next, 1)
}

func (u usageTable) addRecord(key string, decoded any, sign int64) {
	switch record := decoded.(type) {
	case *File:
		if record.Lock != nil {
			u.addUsage(UsageKey{ResourceLocks, record.Lock.Holder}, GetPathUsage(record.Path), sign)
		}
	case *Queue:
		usage := GetPathUsage(string(parseFileID(key).Key))
		for _, waiter := range record.Waiters {
			u.addUsage(UsageKey{ResourceWaits, waiter.User}, usage, sign)
		}
	case *Ref:
		u.addUsage(UsageKey{ResourceRefs, record.Pusher}, GetRefUsage(record.Name), sign)
	}
}

// usageChanges is the net effect of an overlay's writes on the usageTable below it. Only Apply writes it. Every lock
// request reads it, so a mutex would make Apply wait for each reader whose thread is descheduled.
type usageChanges struct {
	// counters maps a UsageKey to its *usageCounters.
	counters sync.Map
}

// usageCounters is a Usage whose fields change one after the other. Each field has a limit of its own.
type usageCounters struct{ count, pathBytes atomic.Int64 }

func (c *usageChanges) addUsages(changes usageTable) {
	for key, change := range changes {
		found, exists := c.counters.Load(key)
		if !exists {
			found = &usageCounters{}
			c.counters.Store(key, found)
		}
		counters := found.(*usageCounters)
		counters.count.Add(change.Count)
		counters.pathBytes.Add(change.PathBytes)
	}
}

func (c *usageChanges) getUsage(key UsageKey) Usage {
	found, exists := c.counters.Load(key)
	if !exists {
		return Usage{}
	}
	counters := found.(*usageCounters)
	return Usage{counters.count.Load(), counters.pathBytes.Load()}
}

func hasUsage(table byte) bool { return table == tableFile || table == tableQueue || table == tableRef }

// findCountedRecord returns the decoded record at key, whose table hasUsage. It reads no disk, so it may return
// nil for a file without a lock.
func (r *revision) findCountedRecord(key string) any {
	if found := r.findWrite(key); found != nil {
		return found.decoded
	}
	if key[0] != tableFile {
		return r.memory.getRecord(key, r.sequence).decoded
	}
	return getDecodedFile(r.memory.getHeldFile(key))
}

// getDecodedFile returns the item.decoded of file, or nil if file is nil.
func getDecodedFile(file *VersionedFile) any {
	if file == nil {
		return nil
	}
	return &file.File
}

// GetUsage returns the Usage of key in all repositories. It takes constant time, and may include
// commands that were applied after the view began.
func (v *View) GetUsage(key UsageKey) Usage {
	usage := v.revision.memory.usages[key]
	for _, layer := range v.revision.overlays {
		usage = usage.Add(layer.usageChanges.getUsage(key), 1)
	}
	return usage
}
