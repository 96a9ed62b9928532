package historyreplay

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"maps"
	"os/exec"
	"path"
	"regexp"
	"slices"
	"strings"

	"causal.example/causal/internal/chain/evidence"
	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/lfspointer"
	"causal.example/causal/internal/git/object"
)

// maxKeptSize is the size of the largest file that is replayed with its own bytes.
const maxKeptSize = evidence.MaxRedirectorSize

var plainExtension = regexp.MustCompile(`^\.\w+$`)

// contentSource maps the source's blobs to the bytes that are replayed, and paths to their attributes. Distinct blobs
// have distinct bytes, and a file that is not lockable is text.
type contentSource struct {
	process  *exec.Cmd
	requests io.WriteCloser
	replies  *bufio.Reader
	// isLFSByExtension has the lockable extensions.
	isLFSByExtension map[string]bool
}

func openContentSource(git gitcli.Runner) (*contentSource, error) {
	process := git.WithEnvironment("GIT_NO_LAZY_FETCH=1").NewCommand("cat-file", "--batch-command")
	requests, err := process.StdinPipe()
	if err != nil {
		return nil, err
	}
	replies, err := process.StdoutPipe()
	if err != nil {
		return nil, err
	}
	source := &contentSource{
		process: process, requests: requests, replies: bufio.NewReader(replies), isLFSByExtension: map[string]bool{},
	}
	return source, process.Start()
}

func (s *contentSource) close() error {
	return errors.Join(s.requests.Close(), s.process.Wait())
}

// requestBlob sends a command to git cat-file, and returns the blob's size, or -1 if the source lacks the blob.
func (s *contentSource) requestBlob(command, blob string) (size int, err error) {
	if _, err := fmt.Fprintln(s.requests, command, blob); err != nil {
		return 0, err
	}
	line, err := s.replies.ReadString('\n')
	if err != nil || line == blob+" missing\n" {
		return -1, err
	}
	_, err = fmt.Sscanf(line, blob+" blob %d", &size)
	return size, err
}

// readPrefix returns up to maxKeptSize bytes of a blob that the source has.
func (s *contentSource) readPrefix(blob string) ([]byte, error) {
	size, err := s.requestBlob("contents", blob)
	if err != nil || size < 0 {
		return nil, err
	}
	prefix := make([]byte, min(size, maxKeptSize))
	if _, err := io.ReadFull(s.replies, prefix); err != nil {
		return nil, err
	}
	_, err = s.replies.Discard(size - len(prefix) + len("\n"))
	return prefix, err
}

// classifyExtensions makes textExtensions lockable, and puts in LFS each extension of which any file is binary or an
// LFS pointer.
func (s *contentSource) classifyExtensions(commits []sourceCommit, textExtensions []string) error {
	for _, extension := range textExtensions {
		s.isLFSByExtension["."+extension] = false
	}
	for _, commit := range commits {
		for _, change := range commit.changes {
			extension := path.Ext(change.path)
			if change.newBlob == "" || s.isLFSByExtension[extension] || !plainExtension.MatchString(extension) {
				continue
			}
			prefix, err := s.readPrefix(change.newBlob)
			if err != nil {
				return err
			}
			if _, isPointer := lfspointer.Parse(prefix); isPointer || bytes.Contains(prefix, []byte{0}) {
				s.isLFSByExtension[extension] = true
			}
		}
	}
	return nil
}

func (s *contentSource) isLockable(filePath string) bool {
	_, isLockable := s.isLFSByExtension[path.Ext(filePath)]
	return isLockable
}

func (s *contentSource) formatAttributes() []byte {
	var attributes strings.Builder
	for _, extension := range slices.Sorted(maps.Keys(s.isLFSByExtension)) {
		attributes.WriteString("*" + extension + " -text lockable")
		if s.isLFSByExtension[extension] {
			attributes.WriteString(" filter=lfs diff=lfs merge=lfs")
		}
		attributes.WriteString("\n")
	}
	return []byte(attributes.String())
}

// readContent returns the bytes of a file in the working copy. A blob that is missing, large or an LFS pointer is
// replaced by generated text.
func (s *contentSource) readContent(filePath, blob string) ([]byte, error) {
	generated := []byte("Generated in place of blob " + blob + "\n")
	size, err := s.requestBlob("info", blob)
	if err != nil || size < 0 || size > maxKeptSize {
		return generated, err
	}
	content, err := s.readPrefix(blob)
	_, isPointer := lfspointer.Parse(content)
	if isPointer || !s.isLockable(filePath) && bytes.Contains(content, []byte{0}) {
		return generated, err
	}
	return content, err
}

// computeBlobID returns the id of the blob that git add stores for a file.
func (s *contentSource) computeBlobID(filePath string, content []byte) (string, error) {
	if s.isLFSByExtension[path.Ext(filePath)] && len(content) > 0 {
		digest := sha256.Sum256(content)
		content = lfspointer.Pointer{OID: hex.EncodeToString(digest[:]), Size: int64(len(content))}.Encode()
	}
	id, err := object.ComputeID(object.TypeBlob, content)
	return id.String(), err
}
