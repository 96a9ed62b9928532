package admin

import (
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
			return linkUsers(command, server, rows, enables)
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
	return rows, nil
}

// linkUsers continues after a refused row, such as that of an employee without an account.
func linkUsers(command *cobra.Command, server *client.Client, rows [][]string, enables bool) error {
	var rowErrors []error
	for _, row := range rows {
		name, request := strings.TrimSpace(row[0]), api.LinkRequest{Subject: strings.TrimSpace(row[1]), Enables: enables}
		if name == "" || request.Subject == "" {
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
