package repogen

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"math/rand/v2"

	"causal.example/causal/internal/git/lfspointer"
)

const attributesFile = `*.uasset filter=lfs diff=lfs merge=lfs -text lockable
*.umap filter=lfs diff=lfs merge=lfs -text lockable
`

const lfsConfigFile = "[lfs]\n\tlocksverify = false\n"

// LFSObject is the content of an asset with its pointer.
type LFSObject struct {
	Content []byte
	Pointer lfspointer.Pointer
}

// NewLFSObject returns 2 to 6 KiB of incompressible content that seed and number determine.
func NewLFSObject(seed, number uint64) LFSObject {
	source := newContentSource(seed, number)
	return readLFSObject(source, 2048+int(source.Uint64()%4096))
}

// NewSizedLFSObject is NewLFSObject for content of byteCount bytes.
func NewSizedLFSObject(seed, number uint64, byteCount int) LFSObject {
	return readLFSObject(newContentSource(seed, number), byteCount)
}

func newContentSource(seed, number uint64) *rand.ChaCha8 {
	var key [32]byte
	binary.LittleEndian.PutUint64(key[:], seed)
	binary.LittleEndian.PutUint64(key[8:], number)
	return rand.NewChaCha8(key)
}

func readLFSObject(source *rand.ChaCha8, byteCount int) LFSObject {
	content := make([]byte, byteCount)
	_, _ = source.Read(content) // ChaCha8 never fails.
	sum := sha256.Sum256(content)
	return LFSObject{content, lfspointer.Pointer{OID: hex.EncodeToString(sum[:]), Size: int64(len(content))}}
}

var sourceWords = [...]string{
	"const ", "float ", "return ", "if (", "for (", ") {\n", "}\n", ";\n", "Actor", "Component", "->Get", "Location",
	"Rotation", "Velocity", "DeltaTime", "World", " = ", " + ", " * ", "nullptr", "Index", "Count", "Mesh", "Material",
	"\t", ", ", "Update(", "Spawn(", "Player", "Controller", "Damage", "Health",
}

// NewText returns 1 to 3 KiB of compressible text that seed and number determine.
func NewText(seed, number uint64) []byte {
	source := rand.NewPCG(seed, number)
	length := 1024 + int(source.Uint64()%2048)
	text := make([]byte, 0, length+128)
	for len(text) < length {
		bits := source.Uint64()
		for range 12 {
			text = append(text, sourceWords[bits%uint64(len(sourceWords))]...)
			bits /= uint64(len(sourceWords))
		}
	}
	return append(text, '\n')
}
