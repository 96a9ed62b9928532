package pack

import (
	"cmp"
	"errors"
	"hash/crc32"
	"hash/maphash"
	"os"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/panics"
)

// entryNumber is 1 + the index of an entry in pack order, and 0 for none.
type entryNumber uint32

// entryState is the position of an entry in the forest of deltas.
type entryState struct {
	firstChild  entryNumber // among offset deltas
	nextSibling entryNumber
	base        entryNumber // once resolved; none if the base is external
	objectType  object.Type // once resolved
	isDelta     bool
}

// Received is a pack that passed Scan. Call Resolve, then optionally WriteFiles.
type Received struct {
	pathStem          string
	source            *mapping
	data              []byte // the pack, within source
	isOnDisk          bool
	isAccepted        bool // see ScanAccepted
	inflatedByteCount int64
	entries           []indexEntry
	states            []entryState

	// slots is a lock-free hash table of the entryNumber of every resolved entry, by ID.
	slots         []atomic.Uint32
	duplicate     atomic.Uint32 // the entryNumber of a second copy of an object
	refMutex      sync.Mutex
	refChildren   map[oid.ID]entryNumber // first unresolved ref delta, by base
	externalBases []externalBase
}

// externalBase is a delta base that came from outside the pack.
type externalBase struct {
	id         oid.ID
	firstChild entryNumber
}

// GetObjectCount returns the number of entries.
func (r *Received) GetObjectCount() int { return len(r.entries) }

// IsOnDisk reports whether Scan has created a file.
func (r *Received) IsOnDisk() bool { return r.isOnDisk }

// GetInflatedByteCount returns the total inflated length of the entries, with deltas unapplied.
func (r *Received) GetInflatedByteCount() int64 { return r.inflatedByteCount }

var slotSeed = maphash.MakeSeed()

func (r *Received) getFirstSlot(id oid.ID) int {
	return int(maphash.Comparable(slotSeed, id) % uint64(len(r.slots)))
}

// publishEntry makes a resolved entry visible to findEntry.
func (r *Received) publishEntry(number entryNumber) {
	id := r.entries[number-1].id
	for slot := r.getFirstSlot(id); !r.slots[slot].CompareAndSwap(0, uint32(number)); slot = (slot + 1) % len(r.slots) {
		if r.entries[r.slots[slot].Load()-1].id == id {
			r.duplicate.Store(uint32(number))
			return
		}
	}
}

func (r *Received) findEntry(id oid.ID) entryNumber {
	for slot := r.getFirstSlot(id); ; slot = (slot + 1) % len(r.slots) {
		if number := r.slots[slot].Load(); number == 0 || r.entries[number-1].id == id {
			return entryNumber(number)
		}
	}
}

// FindType returns the type of an object of the pack. It may be called during
// Resolve, when it knows the objects that are not deltas and those visited so far.
func (r *Received) FindType(id oid.ID) (objectType object.Type, isFound bool) {
	number := r.findEntry(id)
	if number == 0 {
		return 0, false
	}
	return r.states[number-1].objectType, true
}

// WriteFiles stores the resolved pack with an index under the pathStem given to
// Scan, completed with the external bases that options provide.
func (r *Received) WriteFiles(options ResolveOptions) (err error) {
	defer endAccess(r, beginAccess(), &err)
	if number := r.duplicate.Load(); number != 0 {
		return newFormatError(r.entries[number-1].offset, "object %s is in the pack twice", r.entries[number-1].id)
	}
	missingBases := r.linkExternalBases()
	if err := r.checkChains(); err != nil {
		return err
	}
	entriesEnd := int64(len(r.data) - checksumLength)
	for index, end := len(r.entries)-1, entriesEnd; index >= 0; index-- {
		entry := &r.entries[index]
		entry.crc, end = crc32.ChecksumIEEE(r.data[entry.offset:end]), entry.offset
	}
	if !r.isOnDisk {
		if err := os.WriteFile(r.pathStem+DataExtension, r.data, fileMode); err != nil {
			return err
		}
	}
	writer, err := openWriter(r.pathStem, entriesEnd, r.entries)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, writer.Close()) }()
	r.entries, r.states, r.slots = nil, nil, nil // The writer reorders the entries.
	if err := writer.addBases(missingBases, options); err != nil {
		return err
	}
	return writer.Finish()
}

// addBases compresses in parallel: a push of scattered files has a base for each of its directories.
func (w *Writer) addBases(ids []oid.ID, options ResolveOptions) error {
	var mutex sync.Mutex // guards w
	addBase := func(id oid.ID, buffer []byte) ([]byte, error) {
		objectType, content, err := options.ReadBase(id)
		if err != nil {
			return nil, err
		}
		buffer = appendEntry(buffer[:0], Entry{Type: objectType, Data: content.Bytes()}, 0)
		mutex.Lock()
		defer mutex.Unlock()
		return buffer, w.writeEntry(id, buffer, nil)
	}
	// The first goroutine takes all large objects, so that only one is in memory.
	shares := make([][]oid.ID, max(options.WorkerCount, 1))
	for index, id := range ids {
		if size, _ := options.FindBaseSize(id); size > largeObjectSize {
			index = 0
		}
		shares[index%len(shares)] = append(shares[index%len(shares)], id)
	}
	var group errgroup.Group
	for _, share := range shares {
		group.Go(panics.Wrap(func() (err error) {
			var buffer []byte
			for index := 0; index < len(share) && err == nil; index++ {
				buffer, err = addBase(share[index], buffer)
			}
			return err
		}))
	}
	return group.Wait()
}

// linkExternalBases returns the external bases that the pack lacks. The deltas
// on the others will be read against the pack's own copy, so they are linked to it.
func (r *Received) linkExternalBases() (missingBases []oid.ID) {
	for _, base := range r.externalBases {
		number := r.findEntry(base.id)
		if number == 0 {
			missingBases = append(missingBases, base.id)
		}
		for child := base.firstChild; child != 0; child = r.states[child-1].nextSibling {
			r.states[child-1].base = number
		}
	}
	return missingBases
}

// checkChains refuses the cycles and overlong chains that linkExternalBases can create.
func (r *Received) checkChains() error {
	depths := make([]uint16, len(r.states)+1) // by entryNumber; 0 if not yet computed, or not a delta
	var chain []entryNumber
	for index := range r.states {
		number := entryNumber(index + 1)
		for chain = chain[:0]; number != 0 && r.states[number-1].isDelta && depths[number] == 0 && len(chain) <= MaxDeltaDepth; {
			chain, number = append(chain, number), r.states[number-1].base
		}
		depth := int(depths[number]) + len(chain)
		if depth > MaxDeltaDepth {
			return newFormatError(r.entries[index].offset, "delta chain is cyclic or longer than %d", MaxDeltaDepth)
		}
		for distance, member := range chain {
			depths[member] = uint16(depth - distance)
		}
	}
	return nil
}

// takeRefChildren returns the first ref delta on id, at most once.
func (r *Received) takeRefChildren(id oid.ID) entryNumber {
	r.refMutex.Lock()
	defer r.refMutex.Unlock()
	firstChild := r.refChildren[id]
	delete(r.refChildren, id)
	return firstChild
}

func compareExternalBases(left, right externalBase) int {
	return cmp.Compare(left.firstChild, right.firstChild)
}
