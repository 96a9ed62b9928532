package user

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"text/tabwriter"

	"github.com/vbauerster/mpb/v8"
	"github.com/vbauerster/mpb/v8/decor"
	"golang.org/x/term"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/cli/user/artist"
	"causal.example/causal/internal/git/gitproto"
)

const (
	// minProgressSteps is the number of steps from which work gets a progress bar.
	minProgressSteps = 100
	// minSpinnerFiles is the number of files from which a request gets a spinner.
	minSpinnerFiles = 5000
	// maxListedItems bounds the lines of one kind in a text summary. JSON has all.
	maxListedItems = 20
)

// printer writes a command's output. It implements artist.Reporter.
type printer struct {
	stdout, stderr io.Writer
	isJSON         bool
	isTerminal     bool

	mutex sync.Mutex
	// notices are those that no JSON object has included yet.
	notices      []artist.Notice
	countsByKind map[artist.NoticeKind]int
}

func newPrinter(stdout, stderr io.Writer) *printer {
	file, isFile := stderr.(*os.File)
	return &printer{stdout: stdout, stderr: stderr, isTerminal: isFile && term.IsTerminal(int(file.Fd())), countsByKind: map[artist.NoticeKind]int{}}
}

func (p *printer) Notify(notice artist.Notice) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isJSON {
		p.notices = append(p.notices, notice)
		return
	}
	p.countsByKind[notice.Kind]++
	switch count := p.countsByKind[notice.Kind]; {
	case notice.Kind != artist.NoticeReleased || count <= maxListedItems:
		fmt.Fprintln(p.stderr, gitproto.SanitizeMessage(notice.Message))
	case count == maxListedItems+1:
		fmt.Fprintln(p.stderr, "More files were released.")
	}
}

func (p *printer) GetTerminal() io.Writer {
	if !p.isTerminal {
		return nil
	}
	return p.stderr
}

func (p *printer) StartProgress(label string, total int) (advance, finish func()) {
	if !p.isTerminal || total < minProgressSteps {
		return func() {}, func() {}
	}
	progress := mpb.New(mpb.WithOutput(p.stderr))
	bar := progress.AddBar(int64(total), mpb.BarRemoveOnComplete(),
		mpb.PrependDecorators(decor.Name(label+" "), decor.CountersNoUnit("%d/%d")), mpb.AppendDecorators(decor.Elapsed(decor.ET_STYLE_GO)))
	return bar.Increment, func() {
		bar.Abort(true)
		progress.Wait()
	}
}

func (p *printer) StartSpinner(label string, fileCount int) (finish func()) {
	if !p.isTerminal || fileCount < minSpinnerFiles {
		return func() {}
	}
	progress := mpb.New(mpb.WithOutput(p.stderr))
	spinner := progress.AddSpinner(0, mpb.BarWidth(1),
		mpb.PrependDecorators(decor.Name(fmt.Sprintf("%s %d files", label, fileCount))), mpb.AppendDecorators(decor.Elapsed(decor.ET_STYLE_GO)))
	return func() {
		spinner.Abort(true)
		progress.Wait()
	}
}

// printJSON writes value, a struct with fields, on one line with the pending notices.
func (p *printer) printJSON(value any) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	encoded, err := json.Marshal(value)
	if err != nil {
		return err
	}
	notices, err := json.Marshal(append([]artist.Notice{}, p.notices...))
	if err != nil {
		return err
	}
	p.notices = nil
	_, err = fmt.Fprintf(p.stdout, "%s,\"notices\":%s}\n", encoded[:len(encoded)-1], notices)
	return err
}

func (p *printer) printRefusal(refusal *api.Refusal) {
	if !p.isJSON || p.printJSON(refusal) != nil {
		fmt.Fprintln(p.stderr, gitproto.SanitizeMessage(refusal.Message))
	}
}

func printResult[Result any](p *printer, result Result, render func(*textWriter, Result)) error {
	if p.isJSON {
		return p.printJSON(result)
	}
	var text strings.Builder
	writer := &textWriter{table: tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)}
	render(writer, result)
	if err := writer.table.Flush(); err != nil {
		return err
	}
	_, err := io.WriteString(p.stdout, text.String())
	return err
}

// textWriter collects lines in memory. Tabs in a format separate aligned columns.
type textWriter struct{ table *tabwriter.Writer }

// printf writes one line. String arguments may come from other users, so their
// control characters are escaped.
func (w *textWriter) printf(format string, arguments ...any) {
	for index, argument := range arguments {
		if text, isText := argument.(string); isText {
			arguments[index] = explain.FormatName(text)
		}
	}
	fmt.Fprintf(w.table, format+"\n", arguments...)
}

// printPaths writes one line per path, or only their number if there are many.
func (w *textWriter) printPaths(label string, paths []string) {
	if len(paths) > maxListedItems {
		w.printf("%s %d files", label, len(paths))
		return
	}
	for _, path := range paths {
		w.printf("%s %s", label, path)
	}
}

func (w *textWriter) printLocks(label string, locks []api.Lock) {
	paths := make([]string, len(locks))
	for index, lock := range locks {
		paths[index] = lock.Path
	}
	w.printPaths(label, paths)
}
