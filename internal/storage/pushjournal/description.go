package pushjournal

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"syscall"
)

const (
	// In uncheckedFormat, a description is the Entry itself, and has one copy.
	uncheckedFormat = 1
	entryFormat     = 2
)

// descriptionNames are equal files. No other replica has the push, so it must survive damage to one.
var descriptionNames = [...]string{"push.json", "push-copy.json"}

var errDamaged = errors.New("its description is damaged")

// description is the content of each of descriptionNames.
type description struct {
	Format int `json:"format"`
	// Checksum is the CRC-32 of Entry.
	Checksum uint32          `json:"checksum"`
	Entry    json.RawMessage `json:"entry"`
}

func encodeDescriptions(entry Entry) (files []Attachment, _ error) {
	encoded, err := json.Marshal(entry)
	for _, name := range descriptionNames {
		files = append(files, Attachment{Name: name, Write: func(file io.Writer) error {
			return json.NewEncoder(file).Encode(description{entryFormat, crc32.ChecksumIEEE(encoded), encoded})
		}})
	}
	return files, err
}

// readEntry returns the first intact description in the directory at path. The error matches errDamaged if all are damaged.
func (j *Journal) readEntry(path string) (*Entry, error) {
	var damage, otherErr error
	for _, name := range descriptionNames {
		switch entry, err := readDescription(filepath.Join(path, name)); {
		case err == nil && j.getPath(entry) == path:
			return entry, nil
		case err == nil:
			damage = fmt.Errorf("%w: %s describes %s", errDamaged, name, j.getPath(entry))
		case errors.Is(err, errDamaged):
			damage = cmp.Or(damage, err)
		default:
			otherErr = err
		}
	}
	return nil, fmt.Errorf("provisional push %s: %w", path, cmp.Or(otherErr, damage))
}

func readDescription(path string) (*Entry, error) {
	content, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, os.ErrNotExist) && !errors.Is(err, syscall.EIO) {
		return nil, err
	}
	var stored description
	if err == nil {
		err = json.Unmarshal(content, &stored)
	}
	var entry Entry
	switch {
	case stored.Format > entryFormat:
		return nil, fmt.Errorf("it has format %d, and this causald reads up to %d; upgrade it", stored.Format, entryFormat)
	case err != nil:
	case stored.Format == uncheckedFormat:
		err = json.Unmarshal(content, &entry)
	case stored.Checksum != crc32.ChecksumIEEE(stored.Entry):
		err = errors.New("the checksum does not match")
	default:
		err = json.Unmarshal(stored.Entry, &entry)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errDamaged, err)
	}
	return &entry, nil
}
