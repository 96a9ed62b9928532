package scenario

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"io"
	"math/rand/v2"

	"causal.example/causal/client"
)

const (
	mebibyte = 1 << 20
	// averageAssetSize is that of a studio's LFS objects.
	averageAssetSize = 24 * mebibyte
)

// largeAsset is incompressible content that is generated on each read.
type largeAsset struct {
	client.Object
	key [32]byte
}

func (s *session) getLargeAssetSize() int64 {
	return cmp.Or(s.options.LargeAssetBytes, pickByScale[int64](s, 2*averageAssetSize, 2048*mebibyte))
}

func (s *session) newLargeAsset(size int64) largeAsset {
	asset := largeAsset{Object: client.Object{Size: size}, key: sha256.Sum256([]byte(s.NewRequestID()))}
	hash := sha256.New()
	_, _ = io.Copy(hash, asset.open()) // Neither side can fail.
	asset.OID = hex.EncodeToString(hash.Sum(nil))
	return asset
}

func (a largeAsset) open() io.Reader { return io.LimitReader(rand.NewChaCha8(a.key), a.Size) }
