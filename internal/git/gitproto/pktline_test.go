package gitproto

import (
	"bytes"
	"errors"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// encodePackets encodes each line as a packet, except for the special packets.
func encodePackets(lines ...string) []byte {
	var buffer []byte
	for _, line := range lines {
		if line == FlushPacket || line == DelimiterPacket {
			buffer = append(buffer, line...)
		} else {
			buffer = AppendPacket(buffer, line)
		}
	}
	return buffer
}

func isInputError(err error) bool {
	return errors.Is(err, ErrMalformed) || errors.Is(err, ErrTooLarge)
}

func TestReaderStopsAtThePacketBoundary(t *testing.T) {
	source := strings.NewReader("0009done\n00010000PACK")
	reader := NewReader(source)
	for _, expected := range []struct {
		kind PacketKind
		line string
	}{{KindData, "done"}, {KindDelimiter, ""}, {KindFlush, ""}} {
		kind, line, err := reader.ReadLine()
		if err != nil || kind != expected.kind || string(line) != expected.line {
			t.Fatalf("ReadLine() = %v, %q, %v; expected %+v", kind, line, err, expected)
		}
	}
	if rest, _ := io.ReadAll(source); string(rest) != "PACK" {
		t.Errorf("unread input = %q, expected PACK", rest)
	}
}

func TestReaderRefusesMalformedPackets(t *testing.T) {
	for _, input := range []string{"00", "0003", "zzzz", "+005a", "0009do", "0005", "fff1" + strings.Repeat("a", 70000)} {
		if _, _, err := NewReader(strings.NewReader(input)).ReadPacket(); !errors.Is(err, ErrMalformed) {
			t.Errorf("ReadPacket(%.20q) error = %v, expected ErrMalformed", input, err)
		}
	}
}

func TestSidebandSplitsAndReassemblesLargeData(t *testing.T) {
	expectedData := bytes.Repeat([]byte("0123456789"), 20_000)
	stream := AppendSideband([]byte(KeepalivePacket), BandMessage, []byte("hello\n"))
	stream = append(AppendSideband(stream, BandData, expectedData), FlushPacket...)

	var data, messages bytes.Buffer
	require.NoError(t, NewReader(bytes.NewReader(stream)).CopySideband(&data, &messages))
	if !bytes.Equal(data.Bytes(), expectedData) || messages.String() != "hello\n" {
		t.Errorf("got %d data bytes and messages %q", data.Len(), messages.String())
	}
}

func TestSidebandErrorBecomesAnError(t *testing.T) {
	stream := AppendSideband(nil, BandError, []byte("disk full"))
	err := NewReader(bytes.NewReader(stream)).CopySideband(io.Discard, io.Discard)
	if err == nil || !strings.Contains(err.Error(), "disk full") {
		t.Errorf("CopySideband() error = %v, expected the remote text", err)
	}
}

func FuzzReadPacket(f *testing.F) {
	f.Add([]byte("0009done\n000100020000"))
	f.Add([]byte("0004FFF0"))
	f.Fuzz(func(t *testing.T, input []byte) {
		reader := NewReader(bytes.NewReader(input))
		for {
			start := reader.byteCount
			kind, payload, err := reader.ReadPacket()
			if errors.Is(err, io.EOF) && start == int64(len(input)) || isInputError(err) {
				return
			}
			if err != nil {
				t.Fatalf("unclassified error at offset %d: %v", start, err)
			}
			consumed := input[start:reader.byteCount]
			if kind == KindData && !bytes.EqualFold(AppendPacket(nil, string(payload)), consumed) {
				t.Fatalf("payload %q does not encode to its input %q", payload, consumed)
			}
		}
	})
}

func TestInjectMessagesPrecedeTheFirstMultiplexedPacket(t *testing.T) {
	negotiation := string(encodePackets("acknowledgments\n", "ready\n", DelimiterPacket, "packfile\n"))
	pack := string(AppendSideband(nil, BandData, []byte("PACK"))) + FlushPacket
	for input, expected := range map[string]string{
		negotiation + pack:        negotiation + "0008\x02hi\n" + pack,
		negotiation + FlushPacket: negotiation + FlushPacket,
		"0008NAK\nPACK\x00\x00":   "0008NAK\nPACK\x00\x00",
	} {
		var actual strings.Builder
		injector := InjectMessages(&actual, []string{"hi"})
		for index := range len(input) {
			if _, err := injector.Write([]byte{input[index]}); err != nil {
				t.Fatal(err)
			}
		}
		if actual.String() != expected {
			t.Errorf("output = %q, expected %q", actual.String(), expected)
		}
	}
}
