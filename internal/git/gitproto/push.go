package gitproto

import (
	"bytes"
	"io"
	"strings"

	"causal.example/causal/internal/git/oid"
)

// Command asks to move a ref from Old to New. A zero Old creates the ref, and
// a zero New deletes it.
type Command struct {
	Ref      string
	Old, New oid.ID
}

// PushRequest is the part of a receive-pack request that precedes the pack.
type PushRequest struct {
	// Commands is empty in the probe that Git posts before a large push.
	Commands []Command
	// Options holds the values of git push -o.
	Options []string

	HasReportStatus bool
	HasSideband     bool
	hasPushOptions  bool
}

// ReadPushRequest reads a receive-pack request and leaves source at the start
// of the pack. The caller validates the ref names, so that it can report a bad
// one in a status report.
func ReadPushRequest(source io.Reader) (*PushRequest, error) {
	request := &PushRequest{}
	reader := NewReader(source)
	err := reader.readFinalSection("command list", func(line []byte) error {
		if reader.byteCount > MaxPushHeaderSize {
			return newTooLargeError("the command list exceeds %d bytes", MaxPushHeaderSize)
		}
		return request.addCommandLine(line)
	})
	if err == nil && request.hasPushOptions {
		err = reader.readFinalSection("push options", request.addOption)
	}
	if err != nil {
		return nil, err
	}
	return request, nil
}

func (p *PushRequest) addCommandLine(line []byte) error {
	// A shallow clone lists its boundary commits first. The server accepts only
	// commits whose whole history it has, so the boundary is of no use to it.
	if boundary, isShallow := bytes.CutPrefix(line, []byte("shallow ")); isShallow {
		_, err := parseID(boundary)
		return err
	}
	if len(p.Commands) == MaxPushCommands {
		return newTooLargeError("the push updates more than %d refs", MaxPushCommands)
	}
	line, capabilities, _ := bytes.Cut(line, []byte{0})
	if err := p.setCapabilities(string(capabilities)); err != nil {
		return err
	}
	command, err := parseCommand(line)
	p.Commands = append(p.Commands, command)
	return err
}

func (p *PushRequest) setCapabilities(capabilities string) error {
	for capability := range strings.FieldsSeq(capabilities) {
		switch capability {
		case "report-status":
			p.HasReportStatus = true
		case "side-band-64k":
			p.HasSideband = true
		case "push-options":
			p.hasPushOptions = true
		default:
			if err := checkObjectFormat(capability); err != nil {
				return err
			}
		}
	}
	return nil
}

func (p *PushRequest) addOption(line []byte) error {
	if len(p.Options) == MaxPushOptions {
		return newTooLargeError("the push has more than %d options", MaxPushOptions)
	}
	p.Options = append(p.Options, string(line))
	return nil
}

// HasPack reports whether a pack follows, as it does unless the push only deletes.
func (p *PushRequest) HasPack() bool {
	for _, command := range p.Commands {
		if !command.New.IsZero() {
			return true
		}
	}
	return false
}

func parseCommand(line []byte) (command Command, err error) {
	oldText, rest, _ := bytes.Cut(line, []byte(" "))
	newText, ref, _ := bytes.Cut(rest, []byte(" "))
	if len(ref) == 0 {
		return command, newMalformedError("command %.120q does not have the form OLD NEW REF", line)
	}
	command.Ref = string(ref)
	if command.Old, err = parseID(oldText); err == nil {
		command.New, err = parseID(newText)
	}
	return command, err
}

func parseID(text []byte) (oid.ID, error) {
	id, err := oid.Parse(string(text))
	if err != nil {
		return oid.Zero, newMalformedError("%v", err)
	}
	return id, nil
}

// checkObjectFormat refuses a capability that selects a hash other than SHA-1.
func checkObjectFormat(capability string) error {
	if format, ok := strings.CutPrefix(capability, "object-format="); ok && format != "sha1" {
		return newMalformedError("object format %.40q is not supported; use sha1", format)
	}
	return nil
}
