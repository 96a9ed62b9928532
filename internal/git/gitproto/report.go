package gitproto

import (
	"strings"
	"unicode"
)

// maxReasonLength bounds the reason on an "ng" line, in bytes.
const maxReasonLength = 1000

// RefStatus is the outcome of one Command.
type RefStatus struct {
	Ref string
	// Reason is empty if the update was accepted. The client sees its first line.
	Reason string
}

// Report is the reply to a push.
type Report struct {
	Refs []RefStatus
	// Messages are printed by the client. Each may have several lines.
	Messages []string
}

// AppendReport appends report in the form that the client asked for.
func (p *PushRequest) AppendReport(buffer []byte, report Report) []byte {
	var status []byte
	if p.HasReportStatus {
		status = encodeStatus(report.Refs)
	}
	if !p.HasSideband {
		return append(buffer, status...)
	}
	buffer = appendMessages(buffer, report.Messages)
	return append(AppendSideband(buffer, BandData, status), FlushPacket...)
}

func encodeStatus(refs []RefStatus) []byte {
	// A bad pack is reported per ref too: after any other unpack line, Git
	// prints "unpacker error" in place of the reason.
	status := AppendPacket(nil, "unpack ok\n")
	for _, ref := range refs {
		if ref.Reason == "" {
			status = AppendPacket(status, "ok ", ref.Ref, "\n")
			continue
		}
		reason, _, _ := strings.Cut(ref.Reason, "\n")
		reason = SanitizeMessage(reason[:min(len(reason), maxReasonLength)])
		status = AppendPacket(status, "ng ", ref.Ref, " ", reason, "\n")
	}
	return append(status, FlushPacket...)
}

// SanitizeMessage prepares text for a client's terminal, which Git and Git LFS
// write to without filtering. It replaces invalid UTF-8 and control characters
// other than line feed and tab with U+FFFD, and removes trailing line feeds.
func SanitizeMessage(text string) string {
	return strings.Map(func(character rune) rune {
		if unicode.IsControl(character) && character != '\n' && character != '\t' {
			return unicode.ReplacementChar
		}
		return character
	}, strings.TrimRight(text, "\n"))
}
