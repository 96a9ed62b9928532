package object

import (
	"bytes"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"causal.example/causal/internal/git/oid"
)

// Signature is the author or committer of a commit.
type Signature struct {
	Name  string
	Email string
	Time  time.Time // whole seconds, in the signer's UTC offset
}

// Commit is a decoded commit. Signatures and other extra headers are not kept,
// except for the encoding, without which Message could not be read.
type Commit struct {
	Tree      oid.ID
	Parents   []oid.ID
	Author    Signature
	Committer Signature
	Encoding  string // empty for UTF-8
	Message   string
}

// Tag is the target of an annotated tag.
type Tag struct {
	Target     oid.ID
	TargetType Type
}

// cutHeader removes the line "<key> <value>\n" from the start of content.
func cutHeader(content []byte, key string) (value, rest []byte, isFound bool) {
	if len(content) <= len(key) || content[len(key)] != ' ' || string(content[:len(key)]) != key {
		return nil, content, false
	}
	if value, rest, isFound = bytes.Cut(content[len(key)+1:], []byte{'\n'}); !isFound {
		return nil, content, false
	}
	return value, rest, true
}

// cutIDHeader is cutHeader for a value that is an object ID.
func cutIDHeader(content []byte, key string) (id oid.ID, rest []byte, isFound bool) {
	value, rest, isFound := cutHeader(content, key)
	if !isFound || id.UnmarshalText(value) != nil {
		return oid.Zero, content, false
	}
	return id, rest, true
}

// cutCommitLinks removes the tree and parent headers from the start of content.
func cutCommitLinks(content []byte) (tree oid.ID, parents []oid.ID, rest []byte, err error) {
	tree, rest, isFound := cutIDHeader(content, "tree")
	if !isFound {
		return oid.Zero, nil, nil, errors.New("commit does not start with a valid tree header")
	}
	for {
		var parent oid.ID
		if parent, rest, isFound = cutIDHeader(rest, "parent"); !isFound {
			return tree, parents, rest, nil
		}
		parents = append(parents, parent)
	}
}

// ParseCommitLinks decodes only the tree and the parents of a commit.
func ParseCommitLinks(content []byte) (tree oid.ID, parents []oid.ID, err error) {
	tree, parents, _, err = cutCommitLinks(content)
	return tree, parents, err
}

// ParseCommit decodes a commit.
func ParseCommit(content []byte) (*Commit, error) {
	tree, parents, rest, err := cutCommitLinks(content)
	if err != nil {
		return nil, err
	}
	commit := &Commit{Tree: tree, Parents: parents}
	for len(rest) > 0 {
		var line []byte
		if line, rest, _ = bytes.Cut(rest, []byte{'\n'}); len(line) == 0 {
			break
		}
		switch key, value, _ := bytes.Cut(line, []byte{' '}); {
		case string(key) == "author" && commit.Author == Signature{}:
			commit.Author = parseSignature(string(value))
		case string(key) == "committer" && commit.Committer == Signature{}:
			commit.Committer = parseSignature(string(value))
		case string(key) == "encoding":
			commit.Encoding = string(value)
		}
	}
	commit.Message = string(rest)
	return commit, nil
}

// parseSignature decodes "Name <email> seconds +hhmm". A malformed time reads as the Unix epoch.
func parseSignature(text string) Signature {
	name, rest, _ := strings.Cut(text, "<")
	email, rest, _ := strings.Cut(rest, ">")
	secondsText, offsetText, _ := strings.Cut(strings.TrimSpace(rest), " ")
	seconds, _ := strconv.ParseInt(secondsText, 10, 64)
	offset, _ := strconv.Atoi(offsetText)
	zone := time.FixedZone("", offset/100*3600+offset%100*60)
	return Signature{Name: strings.TrimSuffix(name, " "), Email: email, Time: time.Unix(seconds, 0).In(zone)}
}

// signatureDelimiters removes the bytes that would end a field of a signature.
var signatureDelimiters = strings.NewReplacer("<", "", ">", "", "\n", "", "\x00", "")

func appendSignature(content []byte, key string, signature Signature) []byte {
	return fmt.Appendf(content, "%s %s <%s> %d %s\n", key,
		signatureDelimiters.Replace(signature.Name), signatureDelimiters.Replace(signature.Email),
		max(signature.Time.Unix(), 0), signature.Time.Format("-0700"))
}

// Encode returns the content of the commit object.
func (c *Commit) Encode() []byte {
	content := fmt.Appendf(nil, "tree %s\n", c.Tree)
	for _, parent := range c.Parents {
		content = fmt.Appendf(content, "parent %s\n", parent)
	}
	content = appendSignature(content, "author", c.Author)
	content = appendSignature(content, "committer", c.Committer)
	if c.Encoding != "" {
		content = fmt.Appendf(content, "encoding %s\n", signatureDelimiters.Replace(c.Encoding))
	}
	return append(append(content, '\n'), c.Message...)
}

// cutTagTarget removes the object and type headers from the start of content.
func cutTagTarget(content []byte) (Tag, []byte, error) {
	target, rest, isFound := cutIDHeader(content, "object")
	if !isFound {
		return Tag{}, nil, errors.New("tag does not start with a valid object header")
	}
	typeName, rest, _ := cutHeader(rest, "type")
	for targetType := TypeCommit; targetType <= TypeTag; targetType++ {
		if string(typeName) == targetType.String() {
			return Tag{Target: target, TargetType: targetType}, rest, nil
		}
	}
	return Tag{}, nil, fmt.Errorf("tag has the invalid target type %.40q", typeName)
}

// ParseTag decodes the target of an annotated tag.
func ParseTag(content []byte) (Tag, error) {
	tag, _, err := cutTagTarget(content)
	return tag, err
}

// GetSubject returns the first line of Message that is not blank.
func (c *Commit) GetSubject() string {
	subject, _, _ := strings.Cut(strings.TrimSpace(c.Message), "\n")
	return strings.TrimSpace(subject)
}
