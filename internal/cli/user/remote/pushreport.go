package remote

import (
	"bytes"
	"slices"
	"strings"
	"sync"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/oid"
)

// AcceptedRef is a ref of a stock push that the server has accepted.
type AcceptedRef struct {
	// Source is the local revision when the transfer began, or empty for a deletion.
	Source string
	Ref    string
	// OldTip is zero if the server did not list Ref.
	OldTip oid.ID
}

// PushReport describes a stock push.
type PushReport struct {
	Accepted []AcceptedRef
	Options  []string
	// Messages are the lines that the server printed.
	Messages []string
}

// pushReporter builds a PushReport from the lines of a remote helper's three streams.
type pushReporter struct {
	mutex   sync.Mutex
	isPush  bool
	sources map[string]string
	oldTips map[string]oid.ID
	report  PushReport
	// resolveSource returns the object id of a local revision. The user can commit while the push is in progress.
	resolveSource func(source string) string
}

func (p *pushReporter) readCommand(line string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if line == "list for-push" {
		p.isPush, p.sources, p.oldTips = true, map[string]string{}, map[string]oid.ID{}
	} else if option, isOption := strings.CutPrefix(line, "option push-option "); isOption {
		p.report.Options = append(p.report.Options, option)
	} else if line == "option dry-run true" {
		p.sources = nil // The helper answers "ok" without a request.
	} else if refspec, isRefspec := strings.CutPrefix(line, "push "); isRefspec && p.sources != nil {
		// A source such as "HEAD@{12:00}" can have a colon, and a ref cannot.
		index := strings.LastIndexByte(refspec, ':')
		source := strings.TrimPrefix(refspec[:max(index, 0)], "+")
		if source != "" {
			source = p.resolveSource(source)
		}
		p.sources[refspec[index+1:]] = source
	}
}

func (p *pushReporter) readReply(line string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.isPush {
		return
	}
	status, ref, _ := strings.Cut(line, " ")
	if source, isPushed := p.sources[ref]; isPushed && status == "ok" {
		p.report.Accepted = append(p.report.Accepted, AcceptedRef{Source: source, Ref: ref, OldTip: p.oldTips[ref]})
	} else if tip, err := oid.Parse(status); err == nil {
		p.oldTips[ref] = tip
	}
}

func (p *pushReporter) readMessage(line string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	// On a terminal Git ends the line with an escape sequence, and elsewhere with spaces.
	if _, message, isMessage := strings.Cut(line, "remote: "); isMessage && p.isPush {
		p.report.Messages = append(p.report.Messages, strings.TrimSuffix(strings.TrimSpace(message), "\x1b[K"))
	}
}

func (p *pushReporter) getReport() (_ PushReport, isPush bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.report, p.isPush
}

// IsProvisional reports a push that only one replica has stored.
func (r PushReport) IsProvisional() bool {
	_, isProvisional := findSuffix(r.Messages, api.ProvisionalPrefix)
	return isProvisional
}

// FindSubmittedRevision returns the revision that a submit became, or zero.
func (r PushReport) FindSubmittedRevision() oid.ID {
	text, _ := findSuffix(r.Messages, api.SubmittedPrefix)
	revision, _ := oid.Parse(text) // Other pushes have no such line.
	return revision
}

// ListChoices returns the options with which the user has allowed what the server would otherwise refuse.
func (r PushReport) ListChoices() []string {
	return slices.DeleteFunc(slices.Clone(r.Options), func(option string) bool {
		return option != api.PushOptionOverwrite && option != api.PushOptionLand
	})
}

// GetScope returns the scope that the push named, or created with branch as its trunk, or "".
func (r PushReport) GetScope(branch string) (scope string, isCreated bool) {
	for _, message := range r.Messages {
		rest, hasPrefix := strings.CutPrefix(message, api.CreatedScopePrefix)
		if name, hasSuffix := strings.CutSuffix(rest, " with trunk "+branch+"."); hasPrefix && hasSuffix {
			return name, true
		}
	}
	scope, _ = findSuffix(r.Options, api.PushOptionScope+"=")
	return scope, false
}

// FindNewBranchScope returns the scope that the server has named for branch, or "" if the push did not create it.
func (r PushReport) FindNewBranchScope(branch string) string {
	if scope, isCreated := r.GetScope(branch); isCreated {
		return scope
	}
	scope, _ := findSuffix(r.Messages, api.FormatBranchScopePrefix(branch))
	return strings.TrimSuffix(scope, ".")
}

// findSuffix returns the rest of the first of lines that starts with prefix.
func findSuffix(lines []string, prefix string) (suffix string, isFound bool) {
	for _, line := range lines {
		if suffix, isFound = strings.CutPrefix(line, prefix); isFound {
			return suffix, true
		}
	}
	return "", false
}

// lineWriter passes each line of a stream to consume. It keeps at most maxTipLineLength bytes of a line.
type lineWriter struct {
	consume func(line string)
	line    []byte
}

// Write implements io.Writer.
func (w *lineWriter) Write(data []byte) (int, error) {
	for part := range bytes.Lines(data) {
		part, isComplete := bytes.CutSuffix(part, []byte("\n"))
		w.line = append(w.line, part[:min(len(part), maxTipLineLength-len(w.line))]...)
		if isComplete {
			w.consume(string(w.line))
			w.line = w.line[:0]
		}
	}
	return len(data), nil
}
