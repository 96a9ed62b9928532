package scenario

import (
	"regexp"
	"slices"
	"strings"
	"testing"
)

// wordPattern splits a line at spaces outside double quotes.
var wordPattern = regexp.MustCompile(`(?:[^\s"]|"[^"]*")+`)

// wordDecoder removes quotes and decodes "\n".
var wordDecoder = strings.NewReplacer(`"`, "", `\n`, "\n")

type runner struct {
	t      testing.TB
	driver Driver
}

// Run executes the lines of text and stops the test at the first unexpected outcome.
func Run(t testing.TB, driver Driver, text string) {
	t.Helper()
	r := runner{t, driver}
	for line := range strings.Lines(text) {
		if line = strings.TrimSpace(line); line == "" || strings.HasPrefix(line, "#") {
			continue
		}
		t.Log(line)
		command, expectation, _ := strings.Cut(line, "=>")
		r.checkOutcome(r.runCommand(splitWords(command)), splitWords(expectation))
	}
}

func splitWords(text string) []string {
	words := wordPattern.FindAllString(text, -1)
	for index, word := range words {
		words[index] = wordDecoder.Replace(word)
	}
	return words
}

func (r runner) checkOutcome(outcome Outcome, expectation []string) {
	if expectedCause := getWord(expectation, 0); outcome.Cause != expectedCause {
		r.t.Fatalf("refusal cause is %q; expected %q\n%s", outcome.Cause, expectedCause, outcome.Message)
	}
	for _, word := range expectation[min(1, len(expectation)):] {
		if revision, isRevision := strings.CutPrefix(word, "@"); isRevision {
			word = r.driver.ResolveRevision(revision)
		}
		if !strings.Contains(outcome.Message, word) {
			r.t.Fatalf("message does not contain %q:\n%s", word, outcome.Message)
		}
	}
}

// getWord returns the word at index, or "" for an omitted optional argument.
func getWord(words []string, index int) string {
	if index < len(words) {
		return words[index]
	}
	return ""
}

func (r runner) resolveOptional(revision string) string {
	if revision == "" {
		return ""
	}
	return r.driver.ResolveRevision(revision)
}

// parseArguments separates options, changes and all other arguments.
func parseArguments(arguments []string) (names, options []string, changes []Change) {
	for _, argument := range arguments {
		if option, isOption := strings.CutPrefix(argument, "--"); isOption {
			options = append(options, option)
		} else if path, content, isChange := strings.Cut(argument, "="); isChange {
			changes = append(changes, Change{
				Path: strings.TrimRight(path, "*@"), Content: content,
				IsExecutable: strings.HasSuffix(path, "*"), IsSymlink: strings.HasSuffix(path, "@"),
			})
		} else {
			names = append(names, argument)
		}
	}
	return names, options, changes
}

func (r runner) runCommand(words []string) Outcome {
	names, options, changes := parseArguments(words[1:])
	switch words[0] {
	case "branch":
		r.driver.ResetBranch(names[0], names[1])
	case "commit":
		r.driver.Commit(names[0], changes, r.resolveOptional(strings.TrimPrefix(getWord(options, 0), "carry=")))
	case "merge":
		r.driver.Merge(names[0], names[1:], changes)
	case "squash":
		r.driver.Squash(names[0], names[1])
	case "subtree":
		r.driver.MergeSubtree(names[0], names[1], names[2])
	case "pick":
		for _, revision := range names[1:] {
			r.driver.CherryPick(names[0], revision)
		}
	case "push":
		return r.driver.Push(names[0], names[1:], options)
	case "lock":
		return r.driver.Lock(names[0], names[1], names[2], r.resolveOptional(getWord(names, 3)))
	case "unlock":
		r.driver.Unlock(names[0], names[1], names[2])
	case "retract":
		return r.driver.Retract(names[0], names[1], names[2], r.resolveOptional(getWord(names, 3)))
	case "import":
		return r.driver.Import()
	case "chain":
		r.checkChain(names[0], names[1], names[2:])
	case "scope":
		if actual := r.driver.GetScope(names[0]); actual != names[1] {
			r.t.Fatalf("branch %s is in scope %q; expected %q", names[0], actual, names[1])
		}
	default:
		for _, expanded := range r.expandAbbreviation(words[0], words[1:]) {
			if outcome := r.runCommand(expanded); outcome.Cause != "" {
				return outcome
			}
		}
	}
	return Outcome{}
}

func (r runner) expandAbbreviation(name string, arguments []string) (commands [][]string) {
	switch name {
	case "start":
		return [][]string{append([]string{"commit", "main", "f=v0"}, arguments...), {"push", "admin", "main"}}
	case "fork":
		for _, branch := range arguments {
			commands = append(commands, []string{"branch", branch, "main"})
		}
		return append(commands, append([]string{"push", "admin"}, arguments...))
	case "release":
		branch, revision := arguments[0], slices.Concat(arguments, []string{"main"})[1]
		return [][]string{{"branch", branch, revision}, {"push", "admin", "--scope=" + branch, branch}}
	case "edit":
		user, branch, path := arguments[0], arguments[1], arguments[2]
		commands = [][]string{{"lock", user, branch, path}}
		for _, content := range arguments[3:] {
			commands = append(commands, []string{"commit", branch, path + "=" + content}, []string{"push", user, branch})
		}
		return append(commands, []string{"unlock", user, branch, path})
	case "lockable":
		return [][]string{{"lock", "carol", arguments[0], arguments[1]}, {"unlock", "carol", arguments[0], arguments[1]}}
	default:
		r.t.Fatalf("unknown command %q", name)
		return nil
	}
}

func (r runner) checkChain(branch, path string, expected []string) {
	var actual []string
	for _, link := range r.driver.ListLinks(branch, path) {
		if link.IsVoid {
			link.Content = "(" + link.Content + ")"
		}
		actual = append(actual, link.Content)
	}
	if !slices.Equal(actual, expected) {
		r.t.Fatalf("chain of %s on %s is %q; expected %q", path, branch, actual, expected)
	}
}
