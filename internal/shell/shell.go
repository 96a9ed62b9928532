// Package shell renders the commands in a message for the shell of its reader.
//
// Every message is built with POSIX commands: each ends its line, follows a colon and at least two spaces,
// and consists of quoted words and "&&". RenderAdvice translates them where the message leaves the product.
package shell

import (
	"regexp"
	"slices"
	"strings"
)

// Dialect selects the syntax of printed commands.
type Dialect string

// The values of Dialect, which are also those of Variable.
const (
	POSIX      Dialect = "posix"
	Cmd        Dialect = "cmd"
	PowerShell Dialect = "powershell"
	// Windows stands for any of the three, since neither a server nor a child of Git can tell which one started Git.
	// A command is printed once if they all read it alike, and otherwise once per syntax.
	Windows Dialect = "windows"
)

// Variable is the environment variable with the user's Dialect.
const Variable = "GIT_CAUSAL_SHELL"

// SelectDialect returns the dialect that variableValue names, or else the default of operatingSystem, a GOOS value.
func SelectDialect(variableValue, operatingSystem string) Dialect {
	if dialect := Dialect(strings.ToLower(strings.TrimSpace(variableValue))); slices.Contains([]Dialect{POSIX, Cmd, PowerShell, Windows}, dialect) {
		return dialect
	}
	if operatingSystem == "windows" {
		return Windows
	}
	return POSIX
}

// wordSyntax is a POSIX word without expansions or operators.
const wordSyntax = `(?:'[^']*'|"[^"$\\` + "`" + `]*"|[\w@%+=:,./~^{}-])+`

var (
	// advicePattern splits a line into its label, the padding and the command. A label can contain any user's text.
	advicePattern = regexp.MustCompile(`^(.*?:)(  +)(git(?: (?:&&|` + wordSyntax + `))+)$`)
	tokenPattern  = regexp.MustCompile(`&&|` + wordSyntax)
	quotedPattern = regexp.MustCompile(`'([^']*)'|"([^"]*)"`)
)

// RenderAdvice returns message with its commands in dialect. All other text is unchanged.
func RenderAdvice(message string, dialect Dialect) string {
	if dialect == POSIX {
		return message
	}
	lines := strings.Split(message, "\n")
	for index, line := range lines {
		if match := advicePattern.FindStringSubmatch(line); match != nil {
			lines[index] = renderLine(match[1], match[2], parseCommands(match[3]), dialect)
		}
	}
	return strings.Join(lines, "\n")
}

// parseCommands returns the arguments of each command that "&&" joins in text.
func parseCommands(text string) [][]string {
	commands := [][]string{nil}
	for _, token := range tokenPattern.FindAllString(text, -1) {
		if token == "&&" {
			commands = append(commands, nil)
		} else {
			commands[len(commands)-1] = append(commands[len(commands)-1], quotedPattern.ReplaceAllString(token, "$1$2"))
		}
	}
	return commands
}

func renderLine(label, padding string, commands [][]string, dialect Dialect) string {
	if dialect != Windows {
		return label + padding + formatCommands(commands, dialect)
	}
	var texts []string
	namesByText := map[string][]string{}
	for _, variant := range []struct {
		dialect Dialect
		name    string
	}{{Cmd, "cmd.exe"}, {POSIX, "Git Bash"}, {PowerShell, "PowerShell"}} {
		text := formatCommands(commands, variant.dialect)
		if namesByText[text] == nil {
			texts = append(texts, text)
		}
		namesByText[text] = append(namesByText[text], variant.name)
	}
	if len(texts) == 1 {
		return label + padding + texts[0]
	}
	indentation := label[:len(label)-len(strings.TrimLeft(label, " "))]
	for _, text := range texts {
		label += "\n" + indentation + "  in " + strings.Join(namesByText[text], " or ") + ":  " + text
	}
	return label
}

// formatCommands returns one line that runs commands in order, and stops at the first failure.
func formatCommands(commands [][]string, dialect Dialect) string {
	texts := make([]string, len(commands))
	for index, arguments := range commands {
		words := make([]string, len(arguments))
		for wordIndex, argument := range arguments {
			words[wordIndex] = quoteArgument(argument, dialect)
		}
		texts[index] = strings.Join(words, " ")
	}
	if dialect == PowerShell {
		// Windows PowerShell 5.1, the version that Windows ships, has no "&&".
		return strings.Join(texts, "; if ($?) { ") + strings.Repeat(" }", len(texts)-1)
	}
	return strings.Join(texts, " && ")
}
