package admin

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"causal.example/causal/api"
	"causal.example/causal/client"
	"causal.example/causal/internal/chain/explain"
)

func newRuleCommand(remote *connection) *cobra.Command {
	return newGroupCommand("rule", "Manage the rules that protect refs and paths",
		newAddRuleCommand(remote),
		remote.newCommand("list REPO", "List a repository's rules", listRules),
		remote.newCommand("remove REPO ID", "Remove a rule", removeRule),
	)
}

func newAddRuleCommand(remote *connection) *cobra.Command {
	var rule api.Rule
	var refs, paths, actions []string
	command := remote.newCommand("add REPO", "Add a rule and print its id",
		func(command *cobra.Command, server *client.Client, _ []string) error {
			if err := checkRuleFlags(command.Flags(), refs, paths); err != nil {
				return err
			}
			rule.Ref, rule.Path = cmp.Or(refs...), cmp.Or(paths...)
			for _, action := range actions {
				rule.Actions = append(rule.Actions, api.RefAction(action))
			}
			added, err := server.AddRule(command.Context(), rule)
			if err != nil {
				return err
			}
			_, err = fmt.Fprintln(command.OutOrStdout(), added.ID)
			return err
		})
	flags := command.Flags()
	flags.StringArrayVar(&refs, "ref", nil, "`PATTERN` of full ref names, in which * matches any text, such as 'refs/heads/release/*' (required)")
	flags.StringArrayVar(&paths, "path", nil, "limit the locks and changes of the files that match `GLOB`, as in .gitignore, instead of the refs")
	flags.StringSliceVar(&actions, "action", nil, "limit only this `ACTION`: create, push, force or delete (repeatable; default all)")
	flags.StringSliceVar(&rule.Allow, "allow", nil, "allow this `USER_OR_GROUP` (repeatable; default nobody, or with --require-status every writer)")
	flags.StringArrayVar(&rule.RequiredStatuses, "require-status", nil, "require a success of `CONTEXT` on the pushed revision (repeatable)")
	flags.StringSliceVar(&rule.StatusAuthors, "status-from", nil, "count only the statuses of this `USER_OR_GROUP` (repeatable)")
	flags.BoolVar(&rule.ExcludesPusher, "exclude-pusher", false, "ignore the statuses of the user who pushes, and of those who pushed a commit or an edit that the ref gains")
	return command
}

// checkRuleFlags refuses the arguments with which a rule would protect less than was typed, such as an unset variable.
func checkRuleFlags(flags *pflag.FlagSet, refs, paths []string) (err error) {
	if len(refs) > 1 || len(paths) > 1 {
		return errors.New("--ref and --path take one pattern each: add one rule for each")
	}
	flags.Visit(func(flag *pflag.Flag) {
		if list, isList := flag.Value.(pflag.SliceValue); isList && (len(list.GetSlice()) == 0 || slices.Contains(list.GetSlice(), "")) {
			err = fmt.Errorf("--%s has an empty value", flag.Name)
		}
	})
	return err
}

func listRules(command *cobra.Command, server *client.Client, _ []string) error {
	rules, isStale, err := server.ListRules(command.Context())
	if err != nil {
		return err
	}
	var rows [][]string
	for _, rule := range rules {
		var actions []string
		for _, action := range rule.Actions {
			actions = append(actions, string(action))
		}
		path, allowed, authors := "-", formatCell(rule.Allow), formatCell(rule.StatusAuthors)
		if rule.Path != "" {
			path, actions = explain.FormatName(rule.Path), []string{"lock", "change"}
		}
		if len(actions) == 0 {
			actions = []string{"all"}
		}
		if len(rule.Allow) == 0 {
			if allowed = "(nobody)"; len(rule.RequiredStatuses) > 0 {
				allowed = "(writers)"
			}
		}
		if rule.ExcludesPusher {
			authors += " (not the pusher)"
		}
		rows = append(rows, []string{
			strconv.FormatUint(rule.ID, 10), explain.FormatName(rule.Ref), path, formatCell(actions), allowed, formatCell(rule.RequiredStatuses), authors,
		})
	}
	return printTable(command, isStale, []string{"ID", "REF", "PATH", "LIMITS", "ALLOWS", "REQUIRED STATUSES", "FROM"}, rows)
}

func removeRule(command *cobra.Command, server *client.Client, arguments []string) error {
	id, err := strconv.ParseUint(arguments[1], 10, 64)
	if err != nil {
		return fmt.Errorf("ID %q is not a number from \"causald repo rule list\"", arguments[1])
	}
	_, err = server.RemoveRule(command.Context(), id)
	return err
}
