package httpapi

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/git/gitproto"
	"causal.example/causal/internal/git/oid"
	"causal.example/causal/internal/git/reflist"
)

func generateID(random *rand.ChaCha8) (id oid.ID) {
	_, _ = random.Read(id[:]) // ChaCha8 never fails.
	return id
}

func generateRefs(count int, random *rand.ChaCha8) []gitproto.Ref {
	refs := make([]gitproto.Ref, count)
	for index := range refs {
		refs[index] = gitproto.Ref{Name: fmt.Sprintf("refs/heads/feature/task-%06d", index), ID: generateID(random)}
	}
	return refs
}

func writeAdvertisement(t testing.TB, handler *Handler, reply gitproto.RefReply, acceptEncoding string) ([]*refChunk, []byte) {
	recorder, request := httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil)
	request.Header.Set("Accept-Encoding", acceptEncoding)
	require.NoError(t, handler.writeRefReply(newExchange(recorder, request, dialectGit), reply))
	var chunks []*refChunk
	for run := range reply.Runs {
		chunks = append(chunks, handler.refChunks.getChunk("", reply.Format, run))
	}
	return chunks, recorder.Body.Bytes()
}

func TestAChangedRefIsListedAndLeavesOtherChunksShared(t *testing.T) {
	handler, random := &Handler{gates: newGates(), refChunks: newRefChunkCache()}, rand.NewChaCha8([32]byte{})
	refs := generateRefs(5000, random)
	list := reflist.List{}.Update(refs...)
	var previous []*refChunk
	for round := range 30 {
		index := 1 + rand.New(random).IntN(len(refs)-1)
		switch round % 3 {
		case 0:
			refs[index].ID = generateID(random)
		case 1:
			refs[index].Peeled = generateID(random)
		default:
			refs[index].ID = oid.Zero
		}
		if list = list.Update(refs[index]); refs[index].ID.IsZero() {
			refs = slices.Delete(refs, index, index+1)
		}
		reply := gitproto.NewAdvertisement(gitproto.UploadPack, gitproto.Listing{Refs: list})
		chunks, actual := writeAdvertisement(t, handler, reply, "identity")
		if expected := append(reply.Format.AppendRefs(reply.Preamble, refs[1:]), gitproto.FlushPacket...); !bytes.Equal(actual, expected) {
			t.Fatalf("round %d: the advertisement differs from a plain encoding", round)
		}
		newChunks := slices.DeleteFunc(slices.Clone(chunks), func(chunk *refChunk) bool { return slices.Contains(previous, chunk) })
		if round > 0 && len(newChunks) > 3 {
			t.Fatalf("round %d: %d of %d chunks are new", round, len(newChunks), len(chunks))
		}
		previous = chunks
	}
}

// BenchmarkAdvertisement lists all refs, compressed, after two of them moved.
func BenchmarkAdvertisement(b *testing.B) {
	for _, refCount := range []int{12_000, 120_000} {
		for _, mode := range []string{"uncached", "cached"} {
			b.Run(fmt.Sprint(mode, "/", refCount), func(b *testing.B) {
				handler, random := &Handler{gates: newGates(), refChunks: newRefChunkCache()}, rand.NewChaCha8([32]byte{})
				refs := generateRefs(refCount, random)
				listing := gitproto.Listing{Refs: reflist.List{}.Update(refs...)}
				_, body := writeAdvertisement(b, handler, gitproto.NewAdvertisement(gitproto.ReceivePack, listing), "gzip")
				for b.Loop() {
					for range 2 {
						listing.Refs = listing.Refs.Update(gitproto.Ref{Name: refs[rand.New(random).IntN(refCount)].Name, ID: generateID(random)})
					}
					if mode == "uncached" {
						handler.refChunks.chunks.InvalidateAll()
					}
					writeAdvertisement(b, handler, gitproto.NewAdvertisement(gitproto.ReceivePack, listing), "gzip")
				}
				b.ReportMetric(float64(len(body)), "reply-bytes")
			})
		}
	}
}
