// Package advice builds a message from facts and remedies. A remedy stays a value, with an argument list for each
// command, so a program never parses a message. FormatRemedy gives its one text form, in POSIX syntax, which
// package shell translates where the message leaves the product.
package advice

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"al.essio.dev/pkg/shellescape"

	"causal.example/causal/api"
)

// ExampleMessage is the placeholder for a commit message.
const ExampleMessage = "Describe the change"

// placeholders are the arguments that stand for a value which only the user knows.
var placeholders = []string{ExampleMessage, "BRANCH", "DESTINATION", "DIRECTORY", "NAME", "../NAME", "scope=NAME", "REMOTE", "TEXT", "URL", "lfs.pushurl=LFS_URL"}

// Script is a list of commands, each an argument list. Its methods return copies.
type Script [][]string

// Run returns a script of one command. words is program text, which spaces split. Each of operands is one argument.
func Run(words string, operands ...string) Script { return Script{nil}.With(words, operands...) }

// With appends words and operands to the last command. An operand that starts with "-" is a path, and gets "./",
// so that no program takes it for an option.
func (s Script) With(words string, operands ...string) Script {
	arguments := strings.Fields(words)
	for _, operand := range operands {
		if strings.HasPrefix(operand, "-") {
			operand = "./" + operand
		}
		arguments = append(arguments, operand)
	}
	return s.WithArguments(arguments...)
}

// WithArguments appends arguments to the last command. One that is not UTF-8, which JSON cannot hold, gets the
// quoted form that api.DecodePath reads.
func (s Script) WithArguments(arguments ...string) Script {
	last := len(s) - 1
	command := slices.Concat(s[last], arguments)
	for index, argument := range command {
		if !utf8.ValidString(argument) {
			command[index] = strconv.Quote(argument)
		}
	}
	return append(slices.Clone(s[:last]), command)
}

// WithFlag appends flag to the last command if isSet.
func (s Script) WithFlag(flag string, isSet bool) Script {
	if !isSet {
		return s
	}
	return s.With(flag)
}

// WithPathspecs appends paths for a command of Git itself, which would otherwise take a path for a pattern that
// starts at the current directory.
func (s Script) WithPathspecs(paths ...string) Script {
	pathspecs := make([]string, len(paths))
	for index, path := range paths {
		pathspecs[index] = ":(top,literal)" + path
	}
	return s.WithArguments(pathspecs...)
}

// Then returns the commands of s, followed by those of next. Either may be empty.
func (s Script) Then(next Script) Script { return slices.Concat(s, next) }

// String returns one line for a POSIX shell, which stops at the first failure.
func (s Script) String() string {
	commands := make([]string, len(s))
	for index, arguments := range s {
		words := make([]string, len(arguments))
		for wordIndex, argument := range arguments {
			if strings.ContainsFunc(argument, unicode.IsControl) {
				argument = strconv.Quote(argument) // A command is one line of a message.
			}
			words[wordIndex] = shellescape.Quote(argument)
		}
		commands[index] = strings.Join(words, " ")
	}
	return strings.Join(commands, " && ")
}

// MarshalText makes a Script a command line in JSON.
func (s Script) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// CutPath returns s without its last argument if s is one command that ends with path, and otherwise nil.
func (s Script) CutPath(path string) Script {
	if len(s) != 1 {
		return nil
	}
	if prefix := (Script{s[0][:len(s[0])-1]}); slices.Equal(prefix.With("", path)[0], s[0]) {
		return prefix
	}
	return nil
}

// HasCommand reports whether a command of s starts with words, such as "git causal lock".
func (s Script) HasCommand(words string) bool {
	prefix := strings.Fields(words)
	return slices.ContainsFunc(s, func(arguments []string) bool {
		return slices.Equal(arguments[:min(len(arguments), len(prefix))], prefix)
	})
}

// NewRemedy returns the remedy that runs scripts in order.
func NewRemedy(description string, scripts ...Script) api.Remedy {
	remedy := api.Remedy{Description: description, Commands: slices.Concat(scripts...)}
	for _, arguments := range remedy.Commands {
		for _, argument := range arguments {
			if slices.Contains(placeholders, argument) && !slices.Contains(remedy.Placeholders, argument) {
				remedy.Placeholders = append(remedy.Placeholders, argument)
			}
		}
	}
	return remedy
}

// FormatRemedy returns the line of a message that shows remedy.
func FormatRemedy(remedy api.Remedy) string {
	return remedy.Description + ":  " + Script(remedy.Commands).String()
}

// Message has the parts of a message in order. A part is a string or a []string of facts, one per line, an
// api.Remedy, or another Message.
type Message []any

// Render returns the lines of m and the remedies among them.
func (m Message) Render() (lines []string, remedies []api.Remedy) {
	for _, part := range m {
		if variadicParts, isVariadic := part.([]any); isVariadic {
			part = Message(variadicParts)
		}
		switch part := part.(type) {
		case []string:
			lines = append(lines, part...)
		case api.Remedy:
			lines, remedies = append(lines, FormatRemedy(part)), append(remedies, part)
		case Message:
			innerLines, innerRemedies := part.Render()
			lines, remedies = append(lines, innerLines...), append(remedies, innerRemedies...)
		default:
			lines = append(lines, fmt.Sprint(part))
		}
	}
	return lines, remedies
}

// String returns the text of m.
func (m Message) String() string {
	lines, _ := m.Render()
	return strings.Join(lines, "\n")
}

// Refuse returns a refusal whose message has parts, as in a Message.
func Refuse(code api.Code, parts ...any) *api.Refusal {
	refusal := &api.Refusal{Code: code}
	SetMessage(refusal, parts...)
	return refusal
}

// SetMessage replaces the text and the remedies of refusal by parts, as in a Message.
func SetMessage(refusal *api.Refusal, parts ...any) {
	lines, remedies := Message(parts).Render()
	refusal.Message, refusal.Remedies = strings.Join(lines, "\n"), remedies
}

// GetMessage returns the parts of refusal, one per line, so that SetMessage can store a changed copy.
func GetMessage(refusal *api.Refusal) Message {
	var message Message
	remedies := refusal.Remedies
	for line := range strings.SplitSeq(refusal.Message, "\n") {
		if len(remedies) > 0 && line == FormatRemedy(remedies[0]) {
			message, remedies = append(message, remedies[0]), remedies[1:]
		} else {
			message = append(message, line)
		}
	}
	return message
}

// ReplaceCommands gives each remedy of refusal the commands that replace returns for it.
func ReplaceCommands(refusal *api.Refusal, replace func(Script) Script) {
	message := GetMessage(refusal)
	for index, part := range message {
		if remedy, isRemedy := part.(api.Remedy); isRemedy {
			message[index] = NewRemedy(remedy.Description, replace(remedy.Commands))
		}
	}
	SetMessage(refusal, message)
}

// Append adds parts at the end of refusal's message.
func Append(refusal *api.Refusal, parts ...any) {
	SetMessage(refusal, GetMessage(refusal), Message(parts))
}

// advisedError is a failure that has a remedy, but need not be a refusal.
type advisedError struct {
	error
	remedy api.Remedy
}

func (e advisedError) Error() string { return e.error.Error() + "\n" + FormatRemedy(e.remedy) }
func (e advisedError) Unwrap() error { return e.error }

// AddRemedy returns an error that wraps err, and whose text ends with remedy.
func AddRemedy(err error, remedy api.Remedy) error { return advisedError{err, remedy} }

// ToRefusal returns the refusal to show for err, with the text and remedies of all its wrappers.
// Its code is api.CodeInternal unless err wraps a refusal.
func ToRefusal(err error) *api.Refusal {
	refusal := api.Refusal{Code: api.CodeInternal}
	if wrapped, isRefusal := errors.AsType[*api.Refusal](err); isRefusal {
		refusal = *wrapped
	}
	if advised, isAdvised := errors.AsType[advisedError](err); isAdvised {
		refusal.Remedies = append(slices.Clip(refusal.Remedies), advised.remedy)
	}
	refusal.Message = err.Error()
	return &refusal
}
