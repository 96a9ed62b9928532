// Package output prints results, notices and refusals as text or JSON.
package output

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"text/tabwriter"
	"time"

	"golang.org/x/term"

	"causal.example/causal/api"
	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/notice"
	"causal.example/causal/internal/cli/user/sliceutil"
	"causal.example/causal/internal/git/gitproto"
	"causal.example/causal/internal/shell"
)

const (
	// progressInterval is the time before a transfer first shows its progress.
	progressInterval = 400 * time.Millisecond
	// maxFileNotices bounds the notices of one kind that name a file, in text. JSON has all.
	maxFileNotices = 5
	// minSpinnerFiles is the number of files from which a request gets a spinner.
	minSpinnerFiles = 5000
	// MaxListedItems bounds the lines of one kind in a text summary. JSON has all.
	MaxListedItems = 10
)

// Printer writes a command's output. It implements notice.Reporter.
type Printer struct {
	meters         meters
	Stdout, stderr io.Writer
	IsJSON         bool
	isTerminal     bool
	// dialect applies to text. JSON has POSIX commands on every system.
	dialect shell.Dialect

	mutex sync.Mutex
	// notices are those that no JSON object has included yet.
	notices      []notice.Notice
	countsByKind map[notice.Kind]int
}

// NewPrinter returns a printer in text mode, for the user's shell.
func NewPrinter(stdout, stderr io.Writer) *Printer {
	file, isFile := stderr.(*os.File)
	return &Printer{
		Stdout: stdout, stderr: stderr, isTerminal: isFile && term.IsTerminal(int(file.Fd())),
		dialect: shell.SelectDialect(os.Getenv(shell.Variable), runtime.GOOS), countsByKind: map[notice.Kind]int{},
	}
}

// renderAdvice returns text with its commands abbreviated, and in the syntax of the user's shell.
func (p *Printer) renderAdvice(text string) string {
	return shell.RenderAdvice(abbreviateCommands(text), p.dialect)
}

// Notify prints notice, or keeps it for the next JSON object.
func (p *Printer) Notify(notice notice.Notice) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.IsJSON {
		p.notices = append(p.notices, notice)
		return
	}
	if notice.Path != "" {
		p.countsByKind[notice.Kind]++
	}
	if notice.Path == "" || p.countsByKind[notice.Kind] <= maxFileNotices {
		p.printMessage(notice.Message)
	}
}

func (p *Printer) printMessage(message string) {
	fmt.Fprintln(p.stderr, p.renderAdvice(gitproto.SanitizeMessage(message)))
}

// printOmittedNotices counts the notices that Notify has left out.
func (p *Printer) printOmittedNotices() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	subjects := map[notice.Kind]string{
		notice.KindForced: "More locks that were forced", notice.KindConflict: "More edits that cannot land",
		notice.KindReleased: "More files that were released",
	}
	for _, kind := range slices.Sorted(maps.Keys(p.countsByKind)) {
		if omittedCount := p.countsByKind[kind] - maxFileNotices; omittedCount > 0 {
			fmt.Fprintf(p.stderr, "%s: %d\n", cmp.Or(subjects[kind], "More such files"), omittedCount)
		}
	}
	clear(p.countsByKind)
}

// GetTerminal returns standard error if it is a terminal, or else nil.
func (p *Printer) GetTerminal() io.Writer {
	if !p.isTerminal {
		return nil
	}
	return p.stderr
}

// printJSON writes value, a struct with fields, on one line with the pending notices.
func (p *Printer) printJSON(value any) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	encoded, err := api.MarshalJSON(value)
	if err != nil {
		return err
	}
	notices, err := api.MarshalJSON(append([]notice.Notice{}, p.notices...))
	if err != nil {
		return err
	}
	p.notices = nil
	_, err = fmt.Fprintf(p.Stdout, "%s,\"notices\":%s}\n", encoded[:len(encoded)-1], notices)
	return err
}

// PrintRefusal prints refusal as JSON, or as text on standard error.
func (p *Printer) PrintRefusal(refusal *api.Refusal) {
	if !p.IsJSON || p.printJSON(refusal) != nil {
		p.printOmittedNotices()
		p.printMessage(refusal.Message)
	}
}

// PrintResult prints result as JSON, or as the text that render writes.
func PrintResult[Result any](p *Printer, result Result, render func(*TextWriter, Result)) error {
	if p.IsJSON {
		return p.printJSON(result)
	}
	p.printOmittedNotices()
	var text strings.Builder
	writer := &TextWriter{table: tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)}
	render(writer, result)
	if err := writer.table.Flush(); err != nil {
		return err
	}
	_, err := io.WriteString(p.Stdout, p.renderAdvice(text.String()))
	return err
}

// TextWriter collects lines in memory. Tabs in a format separate aligned columns.
type TextWriter struct{ table *tabwriter.Writer }

// Printf writes one line. String arguments may come from other users, so their
// control characters are escaped.
func (w *TextWriter) Printf(format string, arguments ...any) {
	for index, argument := range arguments {
		if text, isText := argument.(string); isText {
			arguments[index] = explain.FormatName(text)
		}
	}
	fmt.Fprintf(w.table, format+"\n", arguments...)
}

// PrintLines writes each of lines as Printf does.
func (w *TextWriter) PrintLines(lines []string) {
	for _, line := range lines {
		w.Printf("%s", line)
	}
}

// PrintPaths writes one line per path, or only their number if there are many.
func (w *TextWriter) PrintPaths(label string, paths []string) {
	if len(paths) > MaxListedItems {
		w.Printf("%s %d files", label, len(paths))
		return
	}
	for _, path := range paths {
		w.Printf("%s %s", label, path)
	}
}

// PrintLocks is PrintPaths for the paths of locks.
func (w *TextWriter) PrintLocks(label string, locks []api.Lock) {
	paths := sliceutil.MapSlice(locks, func(lock api.Lock) string { return lock.Path })
	w.PrintPaths(label, paths)
}

// MaxListedLocks is the number of locks above which they are counted by holder.
const MaxListedLocks = 20

// PrintRemedy writes the line of the remedy that runs scripts.
func (w *TextWriter) PrintRemedy(description string, scripts ...advice.Script) {
	w.Printf("%s", advice.FormatRemedy(advice.NewRemedy(description, scripts...)))
}
