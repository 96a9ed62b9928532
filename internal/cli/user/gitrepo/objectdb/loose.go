package objectdb

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/klauspost/compress/zlib"

	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
)

const (
	// maxLooseHeaderLength is Git's limit on "TYPE SIZE\x00".
	maxLooseHeaderLength = 32
	// maxCompressionRatio is that of deflate. It bounds the memory that a corrupt size can claim.
	maxCompressionRatio = 1032
)

func getLoosePath(directory string, id oid.ID) string {
	name := id.String()
	return filepath.Join(directory, name[:2], name[2:])
}

func hasLoose(directories []string, id oid.ID) bool {
	return slices.ContainsFunc(directories, func(directory string) bool {
		// A crash can leave an empty file, since Git does not sync loose objects by default.
		info, err := os.Stat(getLoosePath(directory, id))
		return err == nil && info.Size() > 0
	})
}

// readLoose returns the first length bytes of the object in the file at path. Reading all of them verifies their checksum.
func readLoose(path string, length int64) (storedObject, error) {
	file, err := os.Open(path)
	if err != nil {
		return storedObject{}, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return storedObject{}, err
	}
	stored, err := decodeLoose(file, length, info.Size()*maxCompressionRatio)
	if err != nil {
		return storedObject{}, &fs.PathError{Op: "decode", Path: path, Err: err}
	}
	return stored, nil
}

// decodeLooseHeader returns the type and size of a loose object, and a reader of its content.
func decodeLooseHeader(compressed io.Reader) (stored storedObject, content *bufio.Reader, err error) {
	inflater, err := zlib.NewReader(compressed)
	if err != nil {
		return stored, nil, err
	}
	content = bufio.NewReaderSize(inflater, maxLooseHeaderLength)
	header, err := content.ReadSlice(0)
	if err != nil {
		return stored, nil, fmt.Errorf("header: %w", err)
	}
	typeName, sizeText, _ := strings.Cut(string(header[:len(header)-1]), " ")
	for candidate := object.TypeCommit; candidate.IsValid(); candidate++ {
		if candidate.String() == typeName {
			stored.objectType = candidate
		}
	}
	if stored.size, err = strconv.ParseInt(sizeText, 10, 64); err != nil || stored.size < 0 || stored.objectType == 0 {
		return stored, nil, fmt.Errorf("header %q is invalid", header)
	}
	return stored, content, nil
}

func decodeLoose(compressed io.Reader, length, maxSize int64) (storedObject, error) {
	stored, content, err := decodeLooseHeader(compressed)
	if err != nil {
		return stored, err
	}
	if stored.size > maxSize {
		return stored, fmt.Errorf("the file is too short for %d bytes", stored.size)
	}
	stored.prefix = make([]byte, min(stored.size, length))
	if _, err := io.ReadFull(content, stored.prefix); err != nil || stored.size > length {
		return stored, err
	}
	if _, err := content.ReadByte(); !errors.Is(err, io.EOF) {
		return stored, errors.Join(fmt.Errorf("the content does not end after %d bytes", stored.size), err)
	}
	return stored, nil
}
