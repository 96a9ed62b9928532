package state

import (
	"bufio"
	"errors"
	"io"
)

// Position identifies a state among those of a cluster and of the clusters that descend from it.
type Position struct{ Epoch, Sequence uint64 }

// ReadSnapshotPosition reads only the first frame of a snapshot.
func ReadSnapshotPosition(source io.Reader) (Position, error) {
	frames := bufio.NewReader(newSnapshotReader(source))
	key, err := readFrameField(frames, nil)
	if err != nil {
		return Position{}, err
	}
	if len(key) == 0 || key[0] != tableMeta {
		return Position{Epoch: 1}, nil // No command has been applied.
	}
	value, err := readFrameField(frames, nil)
	if err != nil {
		return Position{}, err
	}
	if len(value) < versionSize {
		return Position{}, errors.New("snapshot is damaged: its metadata is truncated")
	}
	decoded, err := decodeMeta(parseItem(value).encoded)
	return Position{Epoch: decoded.Epoch, Sequence: decoded.Sequence}, err
}
