package chain

import "causal.example/causal/internal/git/filekey"

// A sidecar whose owner is unmergeable is unmergeable, unless it has the attribute "-lockable". It has its own chain,
// and the lock on the owner's record is its lock. A sidecar of a script or a directory is classified like any file.

// readOwnerRecord sets the fields of a sidecar's chain that come from the record of its owner.
func (c *FileChain) readOwnerRecord() error {
	ownerKey, isSidecar := filekey.GetSidecarOwner(c.File.Key)
	if !isSidecar {
		return nil
	}
	matcher, err := c.Rules.LoadAttributes()
	if err != nil || matcher.Lookup(c.File.Key).IsExempt() {
		return err
	}
	c.OwnerKey = ownerKey
	owner, exists, err := c.Rules.Ledger.GetRecord(c.GetOwnerFile())
	if c.HasOwnerRecord = exists; c.Holder == "" {
		c.Holder = owner.Holder
	}
	return err
}

// GetOwnerFile returns the file whose sidecar this is. c.OwnerKey must be set.
func (c *FileChain) GetOwnerFile() FileID { return FileID{c.File.Scope, c.OwnerKey} }

// HasUnmergeableOwner reports whether the file is a sidecar of an unmergeable file. Without a record that counts, the
// owner must be a file on the trunk or at the commit of one of snapshots, because attributes also match directories.
func (c *FileChain) HasUnmergeableOwner(snapshots ...Snapshot) (bool, error) {
	if c.OwnerKey == "" {
		return false, nil
	}
	owner, err := c.Rules.OpenChain(c.Scope, c.OwnerKey)
	if err != nil || !owner.IsDormant {
		return err == nil, err
	}
	exists := !owner.Record.Head.Content.IsZero()
	versions := make([]Snapshot, len(snapshots))
	for index, at := range snapshots {
		if versions[index], err = c.Rules.ReadSnapshot(at.Commit, c.OwnerKey); err != nil {
			return false, err
		}
		exists = exists || !versions[index].IsAbsent()
	}
	if !exists {
		return false, nil
	}
	return owner.IsUnmergeable(versions...)
}
