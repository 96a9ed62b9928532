package reference

import (
	"regexp"
	"slices"
	"strings"
)

// mediaFormat is an image, audio, video or font format that cannot refer to another file.
type mediaFormat struct {
	extensions string
	// signature matches the start of a file, in which each byte is the character of that code.
	signature *regexp.Regexp
}

const maxSignatureLength = 16

func newMediaFormat(extensions, signature string) mediaFormat {
	return mediaFormat{extensions, regexp.MustCompile(`(?s)^(?:` + signature + `)`)}
}

var imageFormats = []mediaFormat{
	// Artists often give one of these formats the extension of another, which editors accept.
	newMediaFormat(".png .jpg .jpeg .gif .webp", `\x89PNG\r\n\x1a\n|\xff\xd8\xff|GIF8[79]a|RIFF....WEBP`),
	newMediaFormat(".bmp", `BM`),
	newMediaFormat(".tif .tiff", `II[*+]\x00|MM\x00[*+]`),
	// TGA has no signature. Its second and third bytes are the color map type and the image type.
	newMediaFormat(".tga", `.[\x00\x01][\x01-\x03\x09-\x0b]`),
	newMediaFormat(".exr", `v/1\x01`),
	newMediaFormat(".hdr", `#\?(?:RADIANCE|RGBE)`),
	newMediaFormat(".dds", `DDS `),
	newMediaFormat(".ktx .ktx2", `\xabKTX `),
	newMediaFormat(".ico .cur", `\x00\x00[\x01\x02]\x00`),
	newMediaFormat(".icns", `icns`),
}

var mediaFormats = append([]mediaFormat{
	newMediaFormat(".wav", `(?:RIFF|RF64)....WAVE`),
	newMediaFormat(".aif .aiff", `FORM....AIF[FC]`),
	newMediaFormat(".ogg .oga .ogv .opus", `OggS`),
	newMediaFormat(".flac", `fLaC`),
	newMediaFormat(".mp3", `ID3|\xff[\xe0-\xff]`),
	newMediaFormat(".mid .midi", `MThd`),
	newMediaFormat(".mp4 .m4a .m4v", `....ftyp`),
	newMediaFormat(".webm", `\x1aE\xdf\xa3`),
	newMediaFormat(".avi", `RIFF....AVI `),
	newMediaFormat(".bik .bk2", `BIK|KB2`),
	newMediaFormat(".ttf .otf .ttc .woff .woff2", `\x00\x01\x00\x00|true|OTTO|ttcf|wOF[F2]`),
}, imageFormats...)

func (f mediaFormat) hasExtension(extension string) bool {
	return slices.Contains(strings.Fields(f.extensions), extension)
}

// isMedia requires the extension and the signature, since formats with references reuse containers such as TIFF.
func isMedia(file asset) bool {
	var start []rune
	for _, value := range []byte(file.header[:min(len(file.header), maxSignatureLength)]) {
		start = append(start, rune(value))
	}
	return slices.ContainsFunc(mediaFormats, func(media mediaFormat) bool {
		return media.hasExtension(file.extension) && media.signature.MatchString(string(start))
	})
}

// isImagePath reports whether filePath has the extension of a texture.
func isImagePath(filePath string) bool {
	extension := getExtension(filePath)
	return extension == ".psd" ||
		slices.ContainsFunc(imageFormats, func(image mediaFormat) bool { return image.hasExtension(extension) })
}
