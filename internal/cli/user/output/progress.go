package output

import (
	"context"
	"fmt"
	"io"
	"sync"
	"sync/atomic"

	"github.com/dustin/go-humanize"
	"github.com/vbauerster/mpb/v8"
	"github.com/vbauerster/mpb/v8/decor"

	"causal.example/causal/internal/timing"
)

// meters draws one line for each of the steps that run at once.
type meters struct {
	mutex    sync.Mutex
	progress *mpb.Progress
	count    int
}

// addMeter draws a line on terminal until remove is called.
func (m *meters) addMeter(terminal io.Writer, style mpb.BarFillerBuilder, options ...mpb.BarOption) (remove func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.count++; m.count == 1 {
		m.progress = mpb.New(mpb.WithOutput(terminal), mpb.WithAutoRefresh())
	}
	bar := m.progress.New(0, style, options...)
	return func() {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		bar.Abort(true)
		if m.count--; m.count == 0 {
			m.progress.Wait()
		}
	}
}

// byteCounter counts what is written to it, from any goroutine.
type byteCounter struct{ atomic.Int64 }

func (c *byteCounter) Write(data []byte) (int, error) {
	c.Add(int64(len(data)))
	return len(data), nil
}

// StartTransfer shows a percentage on a terminal, after progressInterval.
func (p *Printer) StartTransfer(label string, totalSize int64) (counter io.Writer, finish func()) {
	if !p.isTerminal || totalSize == 0 {
		return io.Discard, func() {}
	}
	var transferred byteCounter
	formatLine := func(decor.Statistics) string {
		size := min(transferred.Load(), totalSize) // A retry reads some bytes twice.
		return fmt.Sprintf("%s: %d%% (%s of %s)", label, 100*size/totalSize, humanize.Bytes(uint64(size)), humanize.Bytes(uint64(totalSize)))
	}
	var drawing sync.WaitGroup
	ctx, cancel := context.WithCancel(context.Background())
	drawing.Go(func() {
		if timing.Sleep(ctx, progressInterval) {
			defer p.meters.addMeter(p.stderr, mpb.NopStyle(), mpb.PrependDecorators(decor.Any(formatLine)))()
			<-ctx.Done()
		}
	})
	return &transferred, func() {
		cancel()
		drawing.Wait()
	}
}

// StartSpinner shows a spinner on a terminal, from minSpinnerFiles files on.
func (p *Printer) StartSpinner(label string, fileCount int) (finish func()) {
	if !p.isTerminal || fileCount < minSpinnerFiles {
		return func() {}
	}
	return p.meters.addMeter(p.stderr, mpb.SpinnerStyle(), mpb.BarWidth(1),
		mpb.PrependDecorators(decor.Name(fmt.Sprintf("%s %d files", label, fileCount))), mpb.AppendDecorators(decor.Elapsed(decor.ET_STYLE_GO)))
}
