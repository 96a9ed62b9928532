// Package blobstore stores Git LFS objects in a directory or in an
// S3-compatible bucket.
//
// Objects are named by their SHA-256 and grouped in namespaces, one per
// repository. Both stores keep these invariants:
//
//  1. An object is visible only after its size and hash were verified and its
//     bytes are durable. A failed or interrupted Put leaves nothing visible.
//  2. Memory use does not depend on object size: bytes pass through a Spool
//     file, which other goroutines can read while it is being written.
//  3. A store has a persistent random id. Replicas that report the same id
//     share one store, and together hold one copy of each object.
package blobstore

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"regexp"
	"time"
)

// MaxObjectSize is the size of the largest object that a store accepts.
const MaxObjectSize = 512 << 30

var (
	// ErrNotFound reports that a store does not have an object.
	ErrNotFound = errors.New("LFS object not found")
	// ErrUnavailable reports a bucket that is down, silent or missing, or that
	// refuses a request. It says nothing about whether an object exists.
	ErrUnavailable = errors.New("the S3 bucket is unavailable")
	// ErrInvalidContent reports bytes that do not have the declared size and hash.
	ErrInvalidContent = errors.New("invalid LFS object content")
)

// ID is the SHA-256 of an object's content.
type ID [sha256.Size]byte

// ParseID decodes 64 hexadecimal digits.
func ParseID(text string) (ID, error) {
	var id ID
	if len(text) == 2*len(id) {
		if _, err := hex.Decode(id[:], []byte(text)); err == nil {
			return id, nil
		}
	}
	return ID{}, fmt.Errorf("LFS object id %.80q is not %d hexadecimal digits", text, 2*len(id))
}

// String returns id as 64 lower-case hexadecimal digits.
func (id ID) String() string { return hex.EncodeToString(id[:]) }

// MarshalText implements encoding.TextMarshaler.
func (id ID) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, id[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *ID) UnmarshalText(text []byte) (err error) {
	*id, err = ParseID(string(text))
	return err
}

// Object identifies an LFS object as a pointer file does.
type Object struct {
	ID   ID    `json:"oid"`
	Size int64 `json:"size"`
}

// Info describes a stored object.
type Info struct {
	Object
	ModifiedAt time.Time
}

// Store is durable storage for LFS objects. It is safe for concurrent use.
type Store interface {
	// GetID returns the store's persistent id.
	GetID(ctx context.Context) (string, error)

	// GetLocation identifies the configured store without contacting it.
	GetLocation() string

	// CreateSpool returns an empty spool for one Put of object. The caller closes it.
	CreateSpool(object Object) (*Spool, error)

	// Put copies body to spool and stores it, replacing any earlier copy. It
	// reads body no faster than the store accepts bytes. If the store fails,
	// Put still fills a spool that had readers when it began, so that they can
	// finish; otherwise it leaves the rest of body unread.
	Put(ctx context.Context, namespace string, spool *Spool, body io.Reader) error

	// PutGroup stores small objects, each under the hash of its content. It may leave the sync of
	// their names to the next Stat, so that many objects share it. After an error, some may be stored.
	PutGroup(ctx context.Context, namespace string, contents [][]byte) error

	// Stat describes an object, which is then durable, or returns ErrNotFound.
	Stat(ctx context.Context, namespace string, id ID) (Info, error)

	// Open returns an object's content and size, or ErrNotFound. Reads use ctx.
	Open(ctx context.Context, namespace string, id ID) (io.ReadSeekCloser, int64, error)

	// Move transfers an object to another namespace, or returns ErrNotFound.
	// After a crash at any point, at least one of the two has the object.
	Move(ctx context.Context, source, destination string, id ID) error

	// GetMaxDeleteDelay returns how long after its copy a Move that failed or was interrupted may still delete
	// the source, even if that has been stored again.
	GetMaxDeleteDelay() time.Duration

	// Delete removes an object. An absent object is not an error.
	Delete(ctx context.Context, namespace string, id ID) error

	// List yields a namespace's objects in id order, and stops after an error.
	List(ctx context.Context, namespace string) iter.Seq2[Info, error]

	// DeleteAbandonedUploads removes what interrupted Puts that began before
	// cutoff left behind, and returns how many there were.
	DeleteAbandonedUploads(ctx context.Context, cutoff time.Time) (int, error)
}

// PutObject verifies body against object and stores it.
func PutObject(ctx context.Context, store Store, namespace string, object Object, body io.Reader) error {
	spool, err := store.CreateSpool(object)
	if err != nil {
		return err
	}
	defer spool.Close()
	return store.Put(ctx, namespace, spool, body)
}

// VerifyContent reads content to its end. It returns ErrInvalidContent unless
// the bytes have object's size and hash.
func VerifyContent(object Object, content io.Reader) error {
	hash := sha256.New()
	size, err := CopyBuffered(hash, content)
	if err != nil {
		return err
	}
	if size != object.Size {
		return fmt.Errorf("%w: object %s has %d bytes, expected %d", ErrInvalidContent, object.ID, size, object.Size)
	}
	if actual := ID(hash.Sum(nil)); actual != object.ID {
		return fmt.Errorf("%w: SHA-256 is %s, expected %s", ErrInvalidContent, actual, object.ID)
	}
	return nil
}

var namespacePattern = regexp.MustCompile(`^\w[\w.@-]{0,254}$`)

// checkNamespaces refuses names that are not one safe path component.
func checkNamespaces(namespaces ...string) error {
	for _, namespace := range namespaces {
		if !namespacePattern.MatchString(namespace) {
			return fmt.Errorf("namespace %.80q does not match %s", namespace, namespacePattern)
		}
	}
	return nil
}

// Both stores have the same layout, so a directory can be copied to a bucket:
//
//	store.json
//	objects/<namespace>/<first two digits of id>/<id>
const (
	formatVersion = 1
	manifestName  = "store.json"
	objectsName   = "objects"
)

func formatObjectKey(namespace string, id ID) string {
	name := id.String()
	return objectsName + "/" + namespace + "/" + name[:2] + "/" + name
}

type manifest struct {
	Version int    `json:"version"`
	StoreID string `json:"store_id"`
}

func generateManifest() []byte {
	return fmt.Appendf(nil, `{"version": %d, "store_id": %q}`+"\n", formatVersion, rand.Text())
}

// parseManifest returns the store id in a manifest.
func parseManifest(data []byte) (string, error) {
	var parsed manifest
	if err := json.Unmarshal(data, &parsed); err != nil {
		return "", fmt.Errorf("parse %s: %w", manifestName, err)
	}
	if parsed.Version > formatVersion {
		return "", fmt.Errorf("%s has format version %d, but this program supports up to %d", manifestName, parsed.Version, formatVersion)
	}
	if parsed.StoreID == "" {
		return "", fmt.Errorf("%s has no store_id", manifestName)
	}
	return parsed.StoreID, nil
}
