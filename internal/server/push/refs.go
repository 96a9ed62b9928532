package push

import (
	"strings"
	"unicode/utf8"

	"causal.example/causal/api"
	"causal.example/causal/internal/chain/explain"
	"causal.example/causal/internal/chain/pushcheck"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/gitproto"
	"causal.example/causal/internal/server/refname"
	"causal.example/causal/internal/storage/state"
)

// CheckRefNames refuses a ref that would capture or block the pushes of others, or that JSON cannot name. Each such ref can be deleted.
func (p *Attempt) CheckRefNames(commands []gitproto.Command) error {
	for _, command := range commands {
		switch {
		case command.New.IsZero():
		case isAmbiguousRef(command.Ref):
			advice := "Use another name."
			if !command.Old.IsZero() {
				advice = "Rename it, and push again, to the new name if you meant this ref:  git fetch origin " + explain.QuotePaths(command.Ref) +
					" && " + explain.PushStoredCommitsCommand + " origin " + explain.QuotePaths(command.Old.String()+":"+formatUnambiguousRef(command.Ref)) +
					" && git push origin " + explain.QuotePaths(":"+command.Ref)
			}
			return api.Refusef(api.CodeInvalid, "Git takes %s for the ref whose full name it ends with.\n%s", command.Ref, advice)
		case !utf8.ValidString(command.Ref) && !p.IsServerMade && !p.Options.IsImport:
			// Lock requests and a clone's record of its pushes are JSON, in which the name would become that of another ref.
			return api.Refusef(api.CodeInvalid, "The name %q is not UTF-8. Push under another name, and delete this one if the server has it.", command.Ref)
		case command.Old.IsZero() && !p.IsServerMade && !p.Options.IsImport && (isReservedRef(command.Ref) || hasReservedShortName(command.Ref)):
			return api.Refusef(api.CodeInvalid, "The name %s is reserved. Use another name.", command.Ref)
		}
	}
	return nil
}

// isAmbiguousRef reports whether Git can expand another full ref name to name. gitrevisions(7) has the rules.
func isAmbiguousRef(name string) bool {
	return strings.HasPrefix(name, "refs/refs/") || strings.HasPrefix(name, "refs/heads/refs/") || strings.HasPrefix(name, "refs/tags/refs/")
}

// formatUnambiguousRef returns a replacement for name, for which isAmbiguousRef is true.
func formatUnambiguousRef(name string) string {
	return strings.Replace(name, "/refs/", "/renamed/", 1)
}

// isReservedRef reports whether name could clash with a ref that a replay or a rescue must be able to create.
func isReservedRef(name string) bool {
	const rescuePrefix = state.BranchPrefix + pushcheck.ReservedRescuePrefix
	key := string(filekey.FromPath(name))
	if strings.HasPrefix(key+"/", rescuePrefix) {
		rest, isBelow := strings.CutPrefix(name, rescuePrefix)
		return key != name || !isBelow || strings.Count(rest, "/") != 1
	}
	return strings.HasPrefix(key+"/", refname.DivergedPrefix) || strings.HasPrefix(key+"/", refname.ReplayedPrefix)
}
