package state

// A File's lock starts with one of these numbers.
const (
	lockAbsent = iota
	lockOfUser
	lockOfWorkingCopy
)

func (w *recordWriter) writeLock(lock *Lock) {
	switch {
	case lock == nil:
		w.writeNumber(lockAbsent)
		return
	case lock.WorkingCopy.ID == "":
		w.writeNumber(lockOfUser)
	default:
		w.writeNumber(lockOfWorkingCopy)
		w.writeString(lock.WorkingCopy.ID)
		w.writeString(lock.WorkingCopy.Description)
	}
	w.writeString(lock.ID)
	w.writeString(lock.Holder)
	w.writeString(lock.Branch)
	w.writeTime(lock.Time)
}

func (r *recordReader) readLock() *Lock {
	kind := r.readNumber()
	if kind == lockAbsent {
		return nil
	}
	lock := &Lock{}
	if kind == lockOfWorkingCopy {
		lock.WorkingCopy.ID, lock.WorkingCopy.Description = r.readString(), r.readString()
	}
	lock.ID, lock.Holder, lock.Branch, lock.Time = r.readString(), r.readString(), r.readString(), r.readTime()
	return lock
}
