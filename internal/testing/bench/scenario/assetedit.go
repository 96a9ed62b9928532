package scenario

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"causal.example/causal/client"
	"causal.example/causal/internal/git/lfspointer"
	"causal.example/causal/internal/testing/bench/latency"
	"causal.example/causal/internal/testing/bench/repogen"
)

// editedPieceBytes is the size of each changed part of an edited asset.
const editedPieceBytes = 16 << 10

// measureAssetEdits times uploads of new content in each office, and then counts the bytes of a partial edit.
func measureAssetEdits(ctx context.Context, s *session) error {
	for office := range s.Offices {
		var histogram latency.Histogram
		for range pickByScale(s, 1, 5) {
			asset, start := s.newLargeAsset(averageAssetSize), time.Now()
			if err := s.NewClient(office, s.Users[0]).UploadObject(ctx, asset.Object, asset.open()); err != nil {
				return err
			}
			histogram.Add(time.Since(start))
		}
		s.AddLatency("24 MiB of new content durable on a majority, from "+s.Offices[office].Name, &histogram)
	}
	return s.measurePartialEdit(ctx)
}

func (s *session) measurePartialEdit(ctx context.Context) error {
	const office = 0
	p, err := s.openPusher(ctx, office, s.Repository.GetEditableCount()-1, 0)
	if err != nil {
		return err
	}
	original, err := io.ReadAll(s.newLargeAsset(pickByScale[int64](s, averageAssetSize, 256*mebibyte)).open())
	if err != nil {
		return err
	}
	if _, err := s.pushAsset(ctx, p, original); err != nil {
		return err
	}
	edited := editTenth(original, s.Repository.Seed)
	var uploadTime time.Duration
	growth, err := s.measureLinks(ctx, office, func() (err error) {
		uploadTime, err = s.pushAsset(ctx, p, edited)
		return err
	})
	if err != nil {
		return err
	}
	name := fmt.Sprintf("edit of a tenth of %d MiB", len(original)/mebibyte)
	s.AddFigure(name+": durable on a majority", latency.ToMilliseconds(uploadTime), "ms")
	for _, peer := range s.Offices {
		if sentBytes := growth.getPayloadBytes(peer.Name, "bulk"); sentBytes > 0 {
			s.AddFigure(name+": bytes to "+peer.Name, 100*sentBytes/float64(len(edited)), "% of the asset")
		}
	}
	return s.closePusher(p)
}

// editTenth replaces a tenth of content in scattered pieces, each with one of another length.
func editTenth(content []byte, seed uint64) []byte {
	source := rand.NewChaCha8([32]byte{byte(seed)})
	random, edited := rand.New(source), bytes.NewBuffer(make([]byte, 0, len(content)+len(content)/50))
	for ; len(content) >= 10*editedPieceBytes; content = content[10*editedPieceBytes:] {
		start := random.IntN(9 * editedPieceBytes)
		edited.Write(content[:start])
		_, _ = io.CopyN(edited, source, int64(editedPieceBytes-100+random.IntN(200))) // Neither side can fail.
		edited.Write(content[start+editedPieceBytes : 10*editedPieceBytes])
	}
	return append(edited.Bytes(), content...)
}

// pushAsset uploads and pushes content as an edit of p's file, and checks that every office serves it. It returns
// the time of the upload.
func (s *session) pushAsset(ctx context.Context, p *pusher, content []byte) (time.Duration, error) {
	object := client.HashObject(content)
	start := time.Now()
	if err := s.NewClient(p.session.Office, p.session.User).UploadObject(ctx, object, bytes.NewReader(content)); err != nil {
		return 0, err
	}
	uploadTime := time.Since(start)
	pushed := repogen.LFSObject{Content: content, Pointer: lfspointer.Pointer{OID: object.OID, Size: object.Size}}
	if err := p.session.PushEdit(ctx, p.branch, pushed); err != nil {
		return 0, err
	}
	// A download from an office that lacks the object would cross a link again.
	if err := s.waitForIdleLinks(ctx, p.session.Office); err != nil {
		return 0, err
	}
	for office := range s.Offices {
		var served bytes.Buffer
		if err := s.NewClient(office, p.session.User).DownloadObject(ctx, object, &served); err != nil {
			return 0, err
		}
		if !bytes.Equal(served.Bytes(), content) {
			return 0, fmt.Errorf("replica %s serves other bytes for LFS object %s", s.Offices[office].Name, object.OID)
		}
	}
	return uploadTime, nil
}
