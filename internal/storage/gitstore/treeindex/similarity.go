package treeindex

import (
	"hash/maphash"
	"slices"
	"sync"

	"causal.example/causal/internal/git/delta"
	"causal.example/causal/internal/git/object"
	"causal.example/causal/internal/git/oid"
)

// MinWideSize is the size in bytes from which a tree is worth storing as a difference from a similar one.
const MinWideSize = 8 << 10

const (
	sampleCount    = 4
	samplingPeriod = 16
	treesPerSample = 16
	// maxSampleCount bounds a SimilarityIndex to a few megabytes. It starts over when it is full.
	maxSampleCount = 1 << 15
)

// SimilarityIndex finds other versions of a directory without knowing its path.
//
// A tree is filed under its first few entries whose hash is a multiple of
// samplingPeriod. Versions share most entries, so they share some of these.
// The zero value is empty, and it is safe for concurrent use.
type SimilarityIndex struct {
	mutex sync.Mutex
	trees map[uint64][]oid.ID // by sample, newest first
}

func sampleEntries(content delta.Rope) []uint64 {
	samples := make([]uint64, 0, sampleCount)
	for offset := 0; len(samples) < sampleCount; {
		_, encoded, err := object.ReadTreeEntry(content, offset)
		if err != nil || len(encoded) == 0 {
			break
		}
		if hash := maphash.Bytes(hashSeed, encoded); hash%samplingPeriod == 0 {
			samples = append(samples, hash)
		}
		offset += len(encoded)
	}
	return samples
}

// Add records the tree id.
func (s *SimilarityIndex) Add(id oid.ID, content delta.Rope) {
	samples := sampleEntries(content)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.trees == nil || len(s.trees) > maxSampleCount {
		s.trees = make(map[uint64][]oid.ID)
	}
	for _, sample := range samples {
		if older := s.trees[sample]; !slices.Contains(older, id) {
			s.trees[sample] = append([]oid.ID{id}, older[:min(len(older), treesPerSample-1)]...)
		}
	}
}

// FindSimilar returns a few recorded trees that have entries in common with content, recent ones first.
func (s *SimilarityIndex) FindSimilar(content delta.Rope) []oid.ID {
	samples := sampleEntries(content)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var similar []oid.ID
	for _, sample := range samples {
		for _, id := range s.trees[sample] {
			if !slices.Contains(similar, id) {
				similar = append(similar, id)
			}
		}
	}
	return similar
}
