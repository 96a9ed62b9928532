// Package notice defines how a command reports events and progress before it ends.
package notice

import (
	"io"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/advice"
)

// Reporter receives what a command has to say before it ends. Its methods may be
// called concurrently.
type Reporter interface {
	// Notify reports an event that the user should know of.
	Notify(Notice)
	// StartTransfer shows how much of totalSize bytes was written to counter, until finish is called.
	// A short transfer shows nothing.
	StartTransfer(label string, totalSize int64) (counter io.Writer, finish func())
	// StartSpinner shows that one request for fileCount files is running, until finish is called.
	StartSpinner(label string, fileCount int) (finish func())
	// GetTerminal returns where Git may draw its progress meters, or nil.
	GetTerminal() io.Writer
}

// Kind classifies a Notice.
type Kind string

// Kinds of a Notice.
const (
	// KindForced means that an admin released one of the user's locks.
	KindForced Kind = "forced"
	// KindConflict means that a local edit can no longer land.
	KindConflict Kind = "conflict"
	// KindReplaced means that another user's merge has discarded an unlanded edit of the user.
	KindReplaced Kind = "replaced"
	// KindReleased means that a release queued offline was confirmed.
	KindReleased Kind = "released"
	// KindMissing means that a majority lacks commits or locks which the server had reported as saved.
	KindMissing Kind = "missing"
	// KindInfo is anything else, such as a message from the server.
	KindInfo Kind = "info"
)

// Notice is an event beside a command's result.
type Notice struct {
	Kind    Kind   `json:"kind"`
	Path    string `json:"path,omitempty"`
	Message string `json:"message"`
	// Remedies are the commands that Message names.
	Remedies []api.Remedy `json:"remedies,omitempty"`
}

// New returns a notice whose message has parts, as in an advice.Message. path is empty unless it is about one file.
func New(kind Kind, path string, parts ...any) Notice {
	lines, remedies := advice.Message(parts).Render()
	return Notice{Kind: kind, Path: path, Message: strings.Join(lines, "\n"), Remedies: remedies}
}

// NotifyInfo reports parts as one notice, unless they have no text.
func NotifyInfo(reporter Reporter, parts ...any) {
	if notice := New(KindInfo, "", parts...); notice.Message != "" {
		reporter.Notify(notice)
	}
}
