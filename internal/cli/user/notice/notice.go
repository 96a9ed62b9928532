// Package notice defines how a command reports events and progress before it ends.
package notice

import (
	"io"
	"strings"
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

// NoticeKind classifies a Notice.
type NoticeKind string

// Kinds of a Notice.
const (
	// NoticeForced means that an admin released one of the user's locks.
	NoticeForced NoticeKind = "forced"
	// NoticeConflict means that a local edit can no longer land.
	NoticeConflict NoticeKind = "conflict"
	// NoticeReplaced means that another user's merge has discarded an unlanded edit of the user.
	NoticeReplaced NoticeKind = "replaced"
	// NoticeReleased means that a release queued offline was confirmed.
	NoticeReleased NoticeKind = "released"
	// NoticeMissing means that a majority lacks commits or locks which the server had reported as saved.
	NoticeMissing NoticeKind = "missing"
	// NoticeInfo is anything else, such as a message from the server.
	NoticeInfo NoticeKind = "info"
)

// Notice is an event beside a command's result.
type Notice struct {
	Kind    NoticeKind `json:"kind"`
	Path    string     `json:"path,omitempty"`
	Message string     `json:"message"`
}

func NotifyInfo(reporter Reporter, lines ...string) {
	if message := strings.Join(lines, "\n"); message != "" {
		reporter.Notify(Notice{Kind: NoticeInfo, Message: message})
	}
}
