package importer

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"strings"
)

// splitGitOutput sends the server's lines in Git's standard error to report,
// and Git's own progress to progress. Git's closing complaint is dropped,
// because the caller states the outcome, and a dry run is not a failure.
func splitGitOutput(stderr io.Reader, report, progress io.Writer) error {
	scanner := bufio.NewScanner(stderr)
	scanner.Buffer(nil, 16<<20)
	scanner.Split(scanTerminalLines)
	for scanner.Scan() {
		line := scanner.Text()
		if message, isRemote := strings.CutPrefix(line, "remote: "); isRemote {
			fmt.Fprintln(report, strings.TrimRight(message, " \r\n"))
		} else if !strings.HasPrefix(line, "error: failed to push") {
			fmt.Fprint(progress, line)
		}
	}
	return scanner.Err()
}

// scanTerminalLines splits after each line feed or carriage return, and keeps it.
func scanTerminalLines(data []byte, atEOF bool) (advance int, token []byte, err error) {
	if index := bytes.IndexAny(data, "\r\n"); index >= 0 {
		return index + 1, data[:index+1], nil
	}
	if atEOF && len(data) > 0 {
		return len(data), data, nil
	}
	return 0, nil, nil
}
