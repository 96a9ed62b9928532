package lockview

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"causal.example/causal/api"
)

// Ledger is the user's side of the lock state.
type Ledger struct {
	Version int `json:"version"`
	// Held maps an id to a lock that the user held at the last contact.
	Held map[string]api.Lock `json:"held"`
	// Releasing maps an id to a lock whose release the server has not confirmed.
	Releasing map[string]api.Lock `json:"releasing"`
	// Scopes maps a branch to its scope.
	Scopes map[string]string `json:"scopes"`
	// WasOffline reports that the last command did not reach a majority.
	WasOffline bool `json:"was_offline"`
}

func (s *Store) getLedgerPath() string { return filepath.Join(s.directory, "ledger.json") }

// ReadLedger returns the ledger, which is empty in a new clone.
func (s *Store) ReadLedger() (Ledger, error) {
	ledger, _, err := s.readLedger()
	return ledger, err
}

func (s *Store) readLedger() (ledger Ledger, encoded []byte, err error) {
	path := s.getLedgerPath()
	ledger = Ledger{Version: formatVersion, Held: map[string]api.Lock{}, Releasing: map[string]api.Lock{}, Scopes: map[string]string{}}
	encoded, err = os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return ledger, nil, nil
	}
	if err != nil {
		return ledger, nil, err
	}
	err = json.Unmarshal(encoded, &ledger)
	if ledger.Version > formatVersion {
		return ledger, nil, fmt.Errorf("%s: %w", path, errNewerFormat)
	}
	if err != nil || ledger.Held == nil || ledger.Releasing == nil || ledger.Scopes == nil {
		return ledger, nil, fmt.Errorf("%s is corrupt; delete it, and repeat any unlock that was made offline", path)
	}
	return ledger, encoded, nil
}

// UpdateLedger applies modify to the stored ledger, atomically and durably.
func (s *Store) UpdateLedger(modify func(*Ledger)) error {
	return s.withFileLock(s.getLedgerPath(), func() error {
		ledger, oldEncoded, err := s.readLedger()
		if err != nil {
			return err
		}
		modify(&ledger)
		encoded, err := json.Marshal(ledger)
		if err != nil || bytes.Equal(encoded, oldEncoded) {
			return err
		}
		return replaceFile(s.getLedgerPath(), encoded)
	})
}
