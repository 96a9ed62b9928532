package api

// The query parameters that extend the upload and download actions of Git LFS. docs/api.md describes the protocol.
const (
	// TransferOffsetParameter is the number of the object's bytes that the receiver has. It makes an upload resumable.
	TransferOffsetParameter = "offset"
	// TransferEncodingParameter is TransferEncoding if an upload's body is encoded, or a download's may be.
	TransferEncodingParameter = "encoding"
	// TransferBaseParameter is the id of the repository's LFS object from which the encoded body may copy.
	TransferBaseParameter = "base"
)

const (
	// TransferEncoding names the format of compressed deltas.
	TransferEncoding = "delta-zstd"
	// TransferMediaType is the content type of a download in TransferEncoding.
	TransferMediaType = "application/vnd.causal." + TransferEncoding
)
