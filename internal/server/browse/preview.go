package browse

import (
	"bytes"
	"context"
	"image"
	_ "image/gif" // These imports register the decoders of previewExtensions.
	_ "image/jpeg"
	"image/png"
	"io"
	"path"
	"slices"
	"strings"

	_ "golang.org/x/image/bmp" // As above.
	"golang.org/x/image/draw"
	_ "golang.org/x/image/tiff" // As above.
	_ "golang.org/x/image/webp"

	"causal.example/causal/api"
	"causal.example/causal/internal/budget"
)

const (
	maxPreviewSourceBytes = 64 << 20
	maxPreviewPixelCount  = 4096 * 4096
	// decoderBytesPerPixel is the need of the costliest format, a progressive JPEG with four channels.
	decoderBytesPerPixel = 20
	// scalerBytesPerPixel is the need of scaleImage and the encoder for each pixel of the result.
	scalerBytesPerPixel = 96
)

var previewExtensions = []string{".bmp", ".gif", ".jpeg", ".jpg", ".png", ".tif", ".tiff", ".webp"}

func checkPreviewSource(filePath string, size int64) error {
	if !slices.Contains(previewExtensions, strings.ToLower(path.Ext(filePath))) {
		return api.Refusef(api.CodeInvalid, "Only these types of file have a preview: %s.", strings.Join(previewExtensions, " "))
	}
	if size > maxPreviewSourceBytes {
		return api.Refusef(api.CodeTooLarge, "The image has %d bytes; the limit for a preview is %d.", size, maxPreviewSourceBytes)
	}
	return nil
}

// RenderPreview returns a PNG of an image, reduced to at most maxSide pixels in each direction.
// The result is always encoded here, so no byte of a user's file reaches a browser's decoder.
func (s *Service) RenderPreview(ctx context.Context, request Request, id VersionID, maxSide int) (preview []byte, err error) {
	reader, content, err := s.locateContent(ctx, request, id)
	if err != nil {
		return nil, err
	}
	if err := checkPreviewSource(id.Path, content.size); err != nil {
		return nil, err
	}
	if err := s.previews.Acquire(ctx, request.Caller.Name, transferTimeout); err != nil {
		return nil, err
	}
	defer s.previews.Release(request.Caller.Name)
	defer budget.ReleaseMemory(ctx)
	encoded := make([]byte, content.size)
	if err := s.readContent(ctx, request, reader, content, func(stream io.ReadSeeker) error {
		_, err := io.ReadFull(stream, encoded)
		return err
	}); err != nil {
		return nil, err
	}
	return convertImage(ctx, encoded, maxSide)
}

func convertImage(ctx context.Context, encoded []byte, maxSide int) ([]byte, error) {
	refuseFormat := func(cause error) error {
		return api.Refusef(api.CodeInvalid, "The image cannot be decoded: %v.", cause)
	}
	config, _, err := image.DecodeConfig(bytes.NewReader(encoded))
	if err != nil {
		return nil, refuseFormat(err)
	}
	if config.Width <= 0 || config.Height <= 0 || config.Width > maxPreviewPixelCount/config.Height {
		return nil, api.Refusef(api.CodeTooLarge,
			"The image has %d × %d pixels; a preview needs 1 to %d in all.", config.Width, config.Height, maxPreviewPixelCount)
	}
	// The TIFF decoder copies encoded into a buffer that grows by doubling.
	neededBytes := 3*len(encoded) + decoderBytesPerPixel*config.Width*config.Height + scalerBytesPerPixel*maxSide*maxSide
	if err := budget.Reserve(ctx, int64(neededBytes)); err != nil {
		return nil, err
	}
	var preview bytes.Buffer
	err = budget.Compute(ctx, func() error {
		source, _, err := image.Decode(bytes.NewReader(encoded))
		if err != nil {
			return refuseFormat(err)
		}
		// draw.BiLinear averages all pixels, in memory proportional to the source's height, so a sampling scaler precedes it.
		reduced := scaleImage(draw.BiLinear, scaleImage(draw.ApproxBiLinear, source, 2*maxSide), maxSide)
		return (&png.Encoder{CompressionLevel: png.BestSpeed}).Encode(&preview, reduced)
	})
	return preview.Bytes(), err
}

// scaleImage keeps the aspect ratio and never enlarges.
func scaleImage(scaler draw.Scaler, source image.Image, maxSide int) image.Image {
	size := source.Bounds().Size()
	if longSide := max(size.X, size.Y); longSide > maxSide {
		size = size.Mul(maxSide).Div(longSide)
	}
	scaled := image.NewRGBA(image.Rect(0, 0, max(size.X, 1), max(size.Y, 1)))
	scaler.Scale(scaled, scaled.Bounds(), source, source.Bounds(), draw.Src, nil)
	return scaled
}
