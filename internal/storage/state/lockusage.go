package state

import "sync"

// LockUsage is a number of live locks and the total length of their paths, or a change of both.
type LockUsage struct{ Count, PathBytes int64 }

// Add returns the sum of u and other, which counts sign times.
func (u LockUsage) Add(other LockUsage, sign int64) LockUsage {
	return LockUsage{u.Count + sign*other.Count, u.PathBytes + sign*other.PathBytes}
}

// lockUsages maps each holder to a LockUsage that is not zero. Nothing of it is stored: a base derives it from its locks.
type lockUsages map[string]LockUsage

func (u lockUsages) addUsage(holder string, usage LockUsage, sign int64) {
	if u[holder] = u[holder].Add(usage, sign); u[holder] == (LockUsage{}) {
		delete(u, holder)
	}
}

// replaceFile accounts for a write of next over previous. Either may be nil or have no lock.
func (u lockUsages) replaceFile(previous, next *VersionedFile) {
	if previous != nil && previous.Lock != nil {
		u.addUsage(previous.Lock.Holder, LockUsage{1, int64(len(previous.Path))}, -1)
	}
	if next != nil && next.Lock != nil {
		u.addUsage(next.Lock.Holder, LockUsage{1, int64(len(next.Path))}, 1)
	}
}

// lockUsageChanges is the net effect of an overlay's writes on the lockUsages below it.
type lockUsageChanges struct {
	mutex  sync.Mutex
	usages lockUsages
}

func (c *lockUsageChanges) replaceFile(previous, next *VersionedFile) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.usages.replaceFile(previous, next)
}

func (c *lockUsageChanges) addUsages(changes lockUsages) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for holder, change := range changes {
		c.usages.addUsage(holder, change, 1)
	}
}

func (c *lockUsageChanges) getUsage(holder string) LockUsage {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.usages[holder]
}

// findFileInMemory returns the file at key if it is held. It may also return a file without a lock.
func (r *revision) findFileInMemory(key string) *VersionedFile {
	if found := r.findWrite(key); found != nil {
		return found.file
	}
	return r.memory.getHeldFile(key)
}

// GetLockUsage returns the live locks of holder in all repositories. It takes constant time, and may include
// commands that were applied after the view began.
func (v *View) GetLockUsage(holder string) LockUsage {
	usage := v.revision.memory.lockUsages[holder]
	for _, layer := range v.revision.overlays {
		usage = usage.Add(layer.lockUsageChanges.getUsage(holder), 1)
	}
	return usage
}
