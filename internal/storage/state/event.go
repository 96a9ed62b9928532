package state

import "slices"

// Event describes the commands of one applied batch, in order. Its contents
// are shared and must not be changed.
type Event struct {
	// Sequence is that of the last command. Views include it when the event is delivered.
	Sequence uint64
	// IsReset reports that a snapshot replaced the state, so that the changes
	// since the previous event are not listed.
	IsReset bool
	Files   []*VersionedFile
	Refs    []RefChange
	// Queues lists the files whose wait queue changed.
	Queues     []FileID
	LFSObjects []LFSChange
	// HasPacks reports new packs in the outbox.
	HasPacks bool
}

// RefChange is a ref's new value. Its Tip is zero after a deletion.
type RefChange struct {
	Repository string
	Ref
}

// LFSChange is a newly referenced LFS object.
type LFSChange struct {
	Repository string
	LFSObject
}

func (e *Event) addWrite(added *write) {
	switch key := added.key; key[0] {
	case tableFile:
		e.Files = append(e.Files, added.file)
	case tableRef:
		components := splitKey(key, 2)
		change := RefChange{Repository: components[0], Ref: Ref{Name: components[1]}}
		if ref, ok := added.decoded.(*Ref); ok {
			change.Ref = *ref
		}
		e.Refs = append(e.Refs, change)
	case tableQueue:
		e.Queues = append(e.Queues, parseFileID(key))
	case tableOutbox:
		e.HasPacks = true
	case tableLFSObject:
		if object, ok := added.decoded.(*LFSObject); ok {
			e.LFSObjects = append(e.LFSObjects, LFSChange{Repository: splitKey(key, 1)[0], LFSObject: *object})
		}
	}
}

func (e *Event) addEvent(later *Event) {
	e.Files, e.Refs = append(e.Files, later.Files...), append(e.Refs, later.Refs...)
	e.Queues, e.LFSObjects = append(e.Queues, later.Queues...), append(e.LFSObjects, later.LFSObjects...)
	e.HasPacks = e.HasPacks || later.HasPacks
}

// Subscribe calls listener after each batch that changes the state, in order,
// until the returned function is called. listener runs on the applying
// goroutine: it must not block, flush, subscribe or unsubscribe.
func (s *Store) Subscribe(listener func(*Event)) (unsubscribe func()) {
	s.listenersMutex.Lock()
	defer s.listenersMutex.Unlock()
	s.listeners = append(s.listeners, &listener)
	return func() {
		s.listenersMutex.Lock()
		defer s.listenersMutex.Unlock()
		s.listeners = slices.DeleteFunc(s.listeners, func(other *func(*Event)) bool { return other == &listener })
	}
}

func (s *Store) notifyListeners(event *Event) {
	event.Sequence = s.meta.Sequence
	s.listenersMutex.Lock()
	defer s.listenersMutex.Unlock()
	for _, listener := range s.listeners {
		(*listener)(event)
	}
}
