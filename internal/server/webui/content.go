package webui

import (
	"io"
	"mime"
	"path"
	"strings"

	"causal.example/causal/internal/server/browse"
	"causal.example/causal/internal/server/lfswire"
)

// These patterns transfer a file instead of rendering a page, so they may take as long as their client.
const (
	DownloadPattern = "GET " + repositoryRoot + "download"
	PreviewPattern  = "GET " + repositoryRoot + "preview"
)

const (
	// thumbnailSide and largePreviewSide bound the width and the height of a preview in pixels.
	thumbnailSide    = 192
	largePreviewSide = 1024
	// userContentPolicy gives a reply a unique origin and no scripts, even if a browser renders it.
	userContentPolicy = "sandbox; default-src 'none'; frame-ancestors 'none'"
)

func (v *visit) getBrowseRequest() browse.Request {
	return browse.Request{Repository: v.identity.Repository, Caller: v.identity.Caller}
}

func (v *visit) getVersionID() browse.VersionID {
	return browse.VersionID{Revision: v.getField("revision"), Path: v.getField("path")}
}

func (v *visit) setUserContentHeaders(mediaType, cacheControl string) {
	header := v.writer.Header()
	header.Set("Content-Type", mediaType)
	header.Set("Cache-Control", cacheControl)
	header.Set("Content-Security-Policy", userContentPolicy)
	header.Set("Cross-Origin-Resource-Policy", "same-origin")
	header.Set("X-Content-Type-Options", "nosniff")
}

// downloadFile serves every type of file as an opaque attachment.
func (s *site) downloadFile(v *visit) error {
	id := v.getVersionID()
	return s.Browse.ReadContent(v.ctx, v.getBrowseRequest(), id, func(content io.ReadSeeker) error {
		v.setUserContentHeaders("application/octet-stream", "no-store")
		fileName := strings.ToValidUTF8(path.Base(id.Path), "_")
		v.writer.Header().Set("Content-Disposition", mime.FormatMediaType("attachment", map[string]string{"filename": fileName}))
		err := lfswire.ServeContent(v.writer, v.request, content)
		if err != nil {
			v.writer.Header().Del("Content-Disposition") // The error page is no attachment.
		}
		return err
	})
}

func (s *site) showPreview(v *visit) error {
	maxSide := thumbnailSide
	if v.getField("size") == "large" {
		maxSide = largePreviewSide
	}
	preview, err := s.Browse.RenderPreview(v.ctx, v.getBrowseRequest(), v.getVersionID(), maxSide)
	if err != nil {
		return err
	}
	// A version never changes. Vary keeps a browser from showing it after its user has signed out.
	v.setUserContentHeaders("image/png", "private, max-age=43200, immutable")
	v.writer.Header().Set("Vary", "Cookie, Authorization")
	_, _ = v.writer.Write(preview) // A failure means that the browser is gone.
	return nil
}
