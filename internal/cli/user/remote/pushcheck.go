package remote

import (
	"bufio"
	"io"
	"strings"
)

// checkPushes passes Git's commands to a remote helper through, and ends them before a push whose
// refspec check refuses. The helper then sends no ref of that push. getRefusal returns the error of check.
func checkPushes(commands io.Reader, check func(refspec string) error) (checked io.Reader, getRefusal func() error) {
	reader, writer := io.Pipe()
	refusals := make(chan error, 1)
	go func() {
		defer writer.Close()
		lines := bufio.NewReader(commands)
		for {
			line, readError := lines.ReadString('\n')
			if refspec, isPush := strings.CutPrefix(line, "push "); isPush {
				if err := check(strings.TrimPrefix(strings.TrimSuffix(refspec, "\n"), "+")); err != nil {
					refusals <- err
					return
				}
			}
			if _, err := io.WriteString(writer, line); err != nil || readError != nil {
				return
			}
			if strings.HasPrefix(line, "stateless-connect ") {
				_, _ = io.Copy(writer, lines) // The rest is the packets of a fetch, whose failure the helper reports.
				return
			}
		}
	}()
	return reader, func() error {
		select {
		case err := <-refusals:
			return err
		default:
			return nil
		}
	}
}
