package admin

import (
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"causal.example/causal/api"
	"causal.example/causal/client"
)

const maxLinkInputSize = 16 << 20

func newUserLinkCommand(remote *connection) *cobra.Command {
	var enables bool
	command := remote.newCommand("link [NAME SUBJECT]", "Link users to their subjects at the identity provider; without arguments, read NAME,SUBJECT lines",
		func(command *cobra.Command, server *client.Client, arguments []string) (err error) {
			rows := [][]string{arguments}
			if len(arguments) == 0 {
				if rows, err = readLinkRows(command.InOrStdin()); err != nil {
					return err
				}
			}
			// An export may have a new employee under the name of an existing account, so its rows replace no link.
			return linkUsers(command, server, rows, api.LinkRequest{Enables: enables, KeepsLink: len(arguments) == 0})
		})
	command.Args = func(_ *cobra.Command, arguments []string) error {
		if len(arguments) != 0 && len(arguments) != 2 {
			return fmt.Errorf("expected NAME and SUBJECT, or no arguments, got %d", len(arguments))
		}
		return nil
	}
	command.Flags().BoolVar(&enables, "enable", false, "let offboarded users sign in again")
	return command
}

// readLinkRows reads CSV with two columns, in UTF-8 or the encoding that a byte order mark announces.
func readLinkRows(input io.Reader) ([][]string, error) {
	limited := &io.LimitedReader{R: input, N: maxLinkInputSize + 1}
	reader := csv.NewReader(transform.NewReader(limited, unicode.BOMOverride(transform.Nop)))
	reader.FieldsPerRecord, reader.TrimLeadingSpace = 2, true
	rows, err := reader.ReadAll()
	if limited.N == 0 {
		return nil, fmt.Errorf("standard input exceeds the limit of %d bytes", maxLinkInputSize)
	}
	if err != nil {
		return nil, fmt.Errorf("standard input is not lines of NAME,SUBJECT: %w", err)
	}
	return rows, refuseAmbiguousRows(rows)
}

// refuseAmbiguousRows returns an error for each row that gives an earlier row's name another subject, or its subject another name.
func refuseAmbiguousRows(rows [][]string) error {
	subjectsByName, namesBySubject := map[string]string{}, map[string]string{}
	var rowErrors []error
	for _, row := range rows {
		name, subject := strings.ToLower(strings.TrimSpace(row[0])), strings.TrimSpace(row[1])
		if name == "" || subject == "" {
			continue // linkUsers reports it.
		}
		if other := cmp.Or(subjectsByName[name], subject); other != subject {
			rowErrors = append(rowErrors, fmt.Errorf("nobody was linked, because name %q has the subjects %q and %q", name, other, subject))
		}
		if other := cmp.Or(namesBySubject[subject], name); other != name {
			rowErrors = append(rowErrors, fmt.Errorf("nobody was linked, because subject %q has the names %q and %q", subject, other, name))
		}
		subjectsByName[name], namesBySubject[subject] = subject, name
	}
	return errors.Join(rowErrors...)
}

// linkUsers continues after a refused row, such as that of an employee without an account.
func linkUsers(command *cobra.Command, server *client.Client, rows [][]string, request api.LinkRequest) error {
	var rowErrors []error
	for _, row := range rows {
		name := strings.TrimSpace(row[0])
		if request.Subject = strings.TrimSpace(row[1]); name == "" || request.Subject == "" {
			rowErrors = append(rowErrors, fmt.Errorf("row %q has an empty name or subject", row))
			continue
		}
		_, err := server.LinkIdentity(command.Context(), name, request)
		switch code := api.GetCode(err); {
		case code == api.CodeNotFound || code == api.CodeConflict || code == api.CodeInvalid:
			rowErrors = append(rowErrors, fmt.Errorf("link %q: %w", name, err))
		case err != nil:
			return errors.Join(append(rowErrors, fmt.Errorf("link %q: %w", name, err))...)
		}
	}
	command.PrintErrf("Users linked: %d\n", len(rows)-len(rowErrors))
	return errors.Join(rowErrors...)
}

func unlinkUser(command *cobra.Command, server *client.Client, arguments []string) error {
	_, err := server.LinkIdentity(command.Context(), arguments[0], api.LinkRequest{})
	return err
}
