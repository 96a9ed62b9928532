package policy

import (
	"cmp"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/filekey"
	"causal.example/causal/internal/git/gitattr"
	"causal.example/causal/internal/git/gitproto"
)

// Limits of one rule. Lengths are in bytes.
const (
	MaxPatternLength = 512
	MaxListLength    = 50
	MaxContextLength = 100
)

var refActions = []api.RefAction{api.RefActionCreate, api.RefActionPush, api.RefActionForce, api.RefActionDelete}

// Normalize returns the stored form of a rule as an admin typed it, or refuses one that could not have its apparent effect.
func Normalize(rule api.Rule) (_ api.Rule, err error) {
	if max(len(rule.Ref), len(rule.Path)) > MaxPatternLength {
		return rule, api.Refusef(api.CodeTooLarge, "A rule's ref and path have at most %d bytes each.", MaxPatternLength)
	}
	if max(len(rule.Actions), len(rule.Allow), len(rule.RequiredStatuses), len(rule.StatusAuthors)) > MaxListLength {
		return rule, api.Refusef(api.CodeTooLarge, "Each list of a rule has at most %d elements. Use a group for more users.", MaxListLength)
	}
	rule.Ref = strings.TrimSpace(rule.Ref)
	rule.Actions, rule.Allow = normalizeNames(rule.Actions), normalizeNames(rule.Allow)
	rule.RequiredStatuses, rule.StatusAuthors = normalizeNames(rule.RequiredStatuses), normalizeNames(rule.StatusAuthors)
	if rule.Path != "" {
		rule.Path, err = normalizePath(rule.Path)
	}
	for _, context := range rule.RequiredStatuses {
		_, contextError := NormalizeContext(context)
		err = cmp.Or(err, contextError)
	}
	return rule, cmp.Or(checkRefPattern(rule.Ref), err, checkCombination(rule))
}

// NormalizeContext returns the stored form of a status's context.
func NormalizeContext(text string) (string, error) {
	context := normalizeName(text)
	if context == "" || len(context) > MaxContextLength || strings.ContainsFunc(context, isUnprintable) {
		return "", api.Refusef(api.CodeInvalid, "Context %.120q must be 1 to %d bytes of printable text.", text, MaxContextLength)
	}
	return context, nil
}

func isUnprintable(character rune) bool { return !unicode.IsPrint(character) }

func normalizeName(name string) string { return strings.ToLower(strings.TrimSpace(name)) }

func normalizeNames[Name ~string](names []Name) (normalized []Name) {
	for _, name := range names {
		normalized = append(normalized, Name(normalizeName(string(name))))
	}
	slices.Sort(normalized)
	return slices.Compact(normalized)
}

func checkRefPattern(pattern string) error {
	if !strings.HasPrefix(pattern, "refs/") || gitproto.ValidateRefName(strings.ReplaceAll(pattern, "*", "x/x")) != nil {
		return api.Refusef(api.CodeInvalid,
			"Ref pattern %q must be a full ref name whose only wildcard is *, such as refs/heads/release/*.", pattern)
	}
	if strings.Contains(pattern, ",refs/") {
		return api.Refusef(api.CodeInvalid, "Ref pattern %q is a list. Add one rule for each pattern.", pattern)
	}
	if branch, isSubmit := strings.CutPrefix(pattern, api.SubmitRefPrefix); isSubmit {
		return api.Refusef(api.CodeInvalid, "A submit follows the rules of its branch. Use the ref pattern %q.", api.BranchRefPrefix+branch)
	}
	return nil
}

// nonASCIIClass matches a bracket expression with a character of several bytes, which it could never match as a whole.
var nonASCIIClass = regexp.MustCompile(`\[[^\]]*[[:^ascii:]][^\]]*\]`)

// ambiguousEscape matches what .gitignore reads as an escaped character. Maps\* is not among them: no name on Windows has a "*".
var ambiguousEscape = regexp.MustCompile(`\\[][ ]|^\s*\\[#!]`)

// normalizePath takes a backslash for a separator, as a lock request does.
func normalizePath(typedPattern string) (string, error) {
	if ambiguousEscape.MatchString(typedPattern) {
		return "", api.Refusef(api.CodeInvalid,
			"In path pattern %q, a backslash could be an escape or a separator. Use / between directories, and [[] for a literal bracket.", typedPattern)
	}
	pattern := strings.ReplaceAll(strings.TrimSpace(typedPattern), `\`, "/")
	if rest, isAnchored := strings.CutPrefix(pattern, "./"); isAnchored {
		pattern = "/" + rest
	}
	_, isValid := gitattr.CompileGlob(pattern)
	hasDotName := slices.ContainsFunc(strings.Split(pattern, "/"), func(name string) bool { return name == "." || name == ".." })
	if !isValid || hasDotName || strings.HasPrefix(pattern, "!") || strings.ContainsFunc(pattern, unicode.IsControl) {
		return "", api.Refusef(api.CodeInvalid,
			"Path pattern %q must have the syntax of .gitignore without negation, such as Content/Maps/** or *.umap.", typedPattern)
	}
	if nonASCIIClass.MatchString(pattern) {
		return "", api.Refusef(api.CodeInvalid,
			"In path pattern %q, brackets match one ASCII character. Use * or one rule for each name, and [[] for a literal bracket.", typedPattern)
	}
	return pattern, nil
}

func checkCombination(rule api.Rule) error {
	for _, action := range rule.Actions {
		if !slices.Contains(refActions, action) {
			return api.Refusef(api.CodeInvalid, "Action %.100q is not one of create, push, force and delete.", action)
		}
	}
	refPrefix, _, hasWildcard := strings.Cut(string(filekey.FromPath(rule.Ref)), "*")
	sharedLength := len(api.BranchRefPrefix)
	if hasWildcard {
		sharedLength = min(sharedLength, len(refPrefix))
	}
	canMatchBranch := strings.HasPrefix(refPrefix, api.BranchRefPrefix[:sharedLength])
	switch {
	case rule.Path != "" && len(rule.Actions) > 0:
		return api.Refusef(api.CodeInvalid, "A rule with a path limits every lock and change of it, and takes no action.")
	case rule.Path != "" && !canMatchBranch:
		return api.Refusef(api.CodeInvalid, "A rule with a path applies to branches, and ref pattern %q matches none.", rule.Ref)
	case len(rule.RequiredStatuses) == 0 && (len(rule.StatusAuthors) > 0 || rule.ExcludesPusher):
		return api.Refusef(api.CodeInvalid, "A rule that limits the authors of statuses must require a status.")
	case len(rule.RequiredStatuses) > 0 && slices.Equal(rule.Actions, []api.RefAction{api.RefActionDelete}):
		return api.Refusef(api.CodeInvalid, "A deletion has no revision, so it cannot require a status.")
	}
	return nil
}
