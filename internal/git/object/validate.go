package object

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"strconv"

	"causal.example/causal/internal/git/delta"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/oid"
)

// Limits on objects, in bytes unless the name says otherwise.
const (
	// MaxBlobSize bounds the memory that applying a delta takes. Larger files belong in Git LFS.
	MaxBlobSize = 256 << 20
	// MaxTreeSize allows about one million entries in a directory.
	MaxTreeSize = 64 << 20
	// MaxCommitSize also applies to tags.
	MaxCommitSize = 8 << 20
	// MaxParentCount is the limit on the parents of a commit.
	MaxParentCount = 256
	// minTagSize is the size below which Git does not parse a tag.
	minTagSize = 64
)

// ErrOversizedBlob is in the error for a blob above MaxBlobSize.
var ErrOversizedBlob = errors.New("store larger files in Git LFS")

// CheckSize returns an error if size exceeds the limit for objectType.
func CheckSize(objectType Type, size int64) error {
	limit := int64(MaxCommitSize)
	switch objectType {
	case TypeBlob:
		if limit = MaxBlobSize; size > limit {
			return fmt.Errorf("blob has %d bytes; the limit is %d (%w)", size, limit, ErrOversizedBlob)
		}
	case TypeTree:
		limit = MaxTreeSize
	}
	if size > limit {
		return fmt.Errorf("%s has %d bytes; the limit is %d", objectType, size, limit)
	}
	return nil
}

// Link is a reference from one object to another.
type Link struct {
	ID   oid.ID
	Type Type
	// Role is set for a blob whose content must also pass ValidateBlob.
	Role BlobRole
}

// ErrLegacyEncoding reports an object that Git reads and that old tools wrote, but that "git fsck --strict"
// refuses. Validate returns it only if the object is otherwise valid, and after it has visited every link.
var ErrLegacyEncoding = errors.New("only an import accepts this")

// markLegacyEncoding wraps defect, which may be nil, in ErrLegacyEncoding.
func markLegacyEncoding(defect error) error {
	if defect == nil {
		return nil
	}
	return fmt.Errorf("%w; %w", defect, ErrLegacyEncoding)
}

// Validate checks an object and calls visit for each object that it references.
//
// validBase is empty or, for a tree, any other tree that is valid. Entries that it
// also has are neither checked nor visited, so the cost is that of the change.
func Validate(objectType Type, content, validBase delta.Rope, visit func(Link)) error {
	switch objectType {
	case TypeCommit:
		return validateCommit(content.Bytes(), visit)
	case TypeTree:
		return validateTree(content, validBase, visit)
	case TypeTag:
		return validateTag(content.Bytes(), visit)
	case TypeBlob:
		return nil
	}
	return fmt.Errorf("%s is not an object type", objectType)
}

func validateCommit(content []byte, visit func(Link)) error {
	if bytes.IndexByte(content, 0) >= 0 {
		return errors.New("commit contains a NUL byte")
	}
	if err := validateHeaderEnd(content); err != nil {
		return err
	}
	tree, parents, rest, err := cutCommitLinks(content)
	if err != nil {
		return err
	}
	if len(parents) > MaxParentCount {
		return fmt.Errorf("commit has %d parents; the limit is %d", len(parents), MaxParentCount)
	}
	var defect error
	for _, key := range [...]string{"author", "committer"} {
		var signature []byte
		var isFound bool
		if signature, rest, isFound = cutHeader(rest, key); !isFound {
			return fmt.Errorf("expected the %s header at %.40q", key, rest)
		}
		defect = cmp.Or(defect, validateSignature(key, signature))
	}
	visit(Link{ID: tree, Type: TypeTree})
	for _, parent := range parents {
		visit(Link{ID: parent, Type: TypeCommit})
	}
	return markLegacyEncoding(defect)
}

func validateTag(content []byte, visit func(Link)) error {
	if len(content) < minTagSize {
		return fmt.Errorf("tag has %d bytes; the minimum is %d", len(content), minTagSize)
	}
	if err := validateHeaderEnd(content); err != nil {
		return err
	}
	tag, rest, err := cutTagTarget(content)
	if err != nil {
		return err
	}
	_, rest, hasName := cutHeader(rest, "tag")
	if !hasName {
		return fmt.Errorf("expected the tag header at %.40q", rest)
	}
	visit(Link{ID: tag.Target, Type: tag.TargetType})
	// Early versions of Git wrote tags without a tagger.
	if signature, _, hasTagger := cutHeader(rest, "tagger"); hasTagger {
		return markLegacyEncoding(validateSignature("tagger", signature))
	}
	return nil
}

// validateHeaderEnd checks that the headers end with a newline and contain no NUL.
func validateHeaderEnd(content []byte) error {
	headers, _, hasMessage := bytes.Cut(content, []byte("\n\n"))
	if !hasMessage && !bytes.HasSuffix(content, []byte("\n")) {
		return errors.New("the last header has no newline")
	}
	if bytes.IndexByte(headers, 0) >= 0 {
		return errors.New("a header contains a NUL byte")
	}
	return nil
}

// cutSignatureTime returns the seconds of a signature that matches
// ^[^<>]* <[^<>]*> [ \t]*(0|[1-9][0-9]*) [+-][0-9]{4}$. A regexp was most of the cost of checking a commit.
func cutSignatureTime(signature []byte) (seconds []byte, isMatch bool) {
	name, rest, _ := bytes.Cut(signature, []byte(" <"))
	email, rest, _ := bytes.Cut(rest, []byte("> "))
	seconds, zone, _ := bytes.Cut(bytes.TrimLeft(rest, " \t"), []byte(" "))
	isNumber := func(text []byte) bool { return len(text) > 0 && len(bytes.TrimLeft(text, "0123456789")) == 0 }
	isValidTime := isNumber(seconds) && (seconds[0] != '0' || len(seconds) == 1)
	isValidZone := len(zone) == len("+hhmm") && (zone[0] == '+' || zone[0] == '-') && isNumber(zone[1:])
	return seconds, isValidTime && isValidZone && !bytes.ContainsAny(name, "<>") && !bytes.ContainsAny(email, "<>")
}

func validateSignature(key string, signature []byte) error {
	seconds, isMatch := cutSignatureTime(signature)
	if !isMatch {
		return fmt.Errorf("%s %.100q does not have the form \"Name <email> seconds +hhmm\"", key, signature)
	}
	if _, err := strconv.ParseInt(string(seconds), 10, 64); err != nil {
		return fmt.Errorf("%s time %.40q overflows 64 bits", key, seconds)
	}
	return nil
}

func validateTree(content, validBase delta.Rope, visit func(Link)) error {
	hasNewName := false
	var defect error
	err := DiffTreeEntries(validBase, content, func(change TreeChange) error {
		if len(change.NewBytes) == 0 {
			return nil
		}
		if change.NewBytes[0] == '0' {
			defect = fmt.Errorf("entry %.100q has a zero-padded mode", change.New.Name)
		} else if bytes.HasPrefix(change.NewBytes, []byte("100664")) {
			defect = fmt.Errorf("entry %.100q has the invalid mode %o", change.New.Name, uint32(modeGroupWritableFile))
		}
		hasNewName = hasNewName || len(change.OldBytes) == 0
		return validateTreeEntry(change.New, visit)
	})
	// Without a new name, the names are a subsequence of those of validBase.
	if err == nil && hasNewName {
		err = validateTreeOrder(content)
	}
	return cmp.Or(err, markLegacyEncoding(defect))
}

func validateTreeEntry(entry TreeEntry, visit func(Link)) error {
	name := entry.Name
	switch {
	case entry.Mode != ModeTree && entry.Mode != ModeGitlink && !entry.Mode.IsBlob():
		return fmt.Errorf("entry %.100q has the invalid mode %o", name, uint32(entry.Mode))
	case entry.ID.IsZero():
		return fmt.Errorf("entry %.100q has the zero object id", name)
	case len(name) > filekey.MaxPathLength:
		return fmt.Errorf("entry name %.100q has %d bytes; the limit is %d", name, len(name), filekey.MaxPathLength)
	case string(name) == "." || string(name) == ".." || bytes.IndexByte(name, '/') >= 0:
		return fmt.Errorf("entry name %.100q is not a single path component", name)
	}
	role, isGitDirectory := classifyName(name)
	switch {
	case isGitDirectory:
		return fmt.Errorf("entry name %.100q is, or on some file systems means, \".git\"", name)
	case role&RoleModules != 0 && !entry.Mode.IsRegular(), role&RoleAttributes != 0 && !entry.Mode.IsBlob():
		return fmt.Errorf("entry %.100q has mode %o but must be a regular file", name, uint32(entry.Mode))
	case entry.Mode == ModeTree:
		visit(Link{ID: entry.ID, Type: TypeTree})
	case entry.Mode.IsBlob():
		visit(Link{ID: entry.ID, Type: TypeBlob, Role: role})
	}
	return nil
}

// validateTreeOrder checks that entries are sorted and that names are distinct.
func validateTreeOrder(content delta.Rope) error {
	var previous TreeEntry
	// A file and a subtree with one name need not be adjacent: "a", "a.txt", "a/".
	// fileNames holds the files that a later subtree could still duplicate; each is a prefix of the next.
	var fileNames [][]byte
	return VisitTreeEntries(content, func(entry TreeEntry) error {
		for len(fileNames) > 0 && !bytes.HasPrefix(entry.Name, fileNames[len(fileNames)-1]) {
			fileNames = fileNames[:len(fileNames)-1]
		}
		if len(fileNames) > 0 && len(fileNames[len(fileNames)-1]) == len(entry.Name) {
			return fmt.Errorf("entry name %.100q is duplicated", entry.Name)
		}
		if previous.Name != nil && CompareTreeEntries(previous, entry) >= 0 {
			return fmt.Errorf("entry %.100q is duplicated or out of order after %.100q", entry.Name, previous.Name)
		}
		if entry.Mode != ModeTree {
			fileNames = append(fileNames, entry.Name)
		}
		previous = entry
		return nil
	})
}
