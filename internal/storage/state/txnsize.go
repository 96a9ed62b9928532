package state

// CountAppendedBytes returns the size of the packs and audit entries that t adds to its command.
func (t *Txn) CountAppendedBytes() (byteCount int) {
	for _, appended := range t.appends {
		byteCount += len(appended.value)
	}
	return byteCount
}
