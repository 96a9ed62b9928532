package shell

import (
	"regexp"
	"strings"

	"al.essio.dev/pkg/shellescape"
)

var (
	// barePattern matches an argument that no dialect changes. PowerShell splits one that
	// starts with a single dash at a dot or a colon.
	barePattern = regexp.MustCompile(`^(?:-\w*|(?:--|[\w+=:./])[\w+=:./~-]*|--)$`)
	// trailingBackslashPattern and quotePattern match the backslashes that CommandLineToArgvW reads as escapes.
	trailingBackslashPattern = regexp.MustCompile(`(\\+)$`)
	quotePattern             = regexp.MustCompile(`(\\*)"`)
	// powerShellQuotePattern matches the characters that end a single-quoted string in PowerShell.
	powerShellQuotePattern = regexp.MustCompile("['\u2018-\u201b]")
)

// specialInDoubleQuotes has the characters that each dialect interprets between double quotes.
var specialInDoubleQuotes = map[Dialect]string{POSIX: "\"\\$`!", Cmd: `"\%`, PowerShell: "\"$`\u201c\u201d\u201e"}

// quoteArgument prefers the forms that all dialects share, so that Windows rarely needs more than one line.
func quoteArgument(argument string, dialect Dialect) string {
	switch {
	case barePattern.MatchString(argument):
		return argument
	case !strings.ContainsAny(argument, specialInDoubleQuotes[dialect]):
		return `"` + argument + `"`
	case dialect == Cmd:
		return quoteForCmd(argument)
	case dialect == PowerShell:
		return "'" + powerShellQuotePattern.ReplaceAllString(argument, "$0$0") + "'"
	}
	return shellescape.Quote(argument)
}

// quoteForCmd quotes argument for CommandLineToArgvW, and then escapes the result for an interactive cmd.exe.
// That expands %NAME% before it reads quotes or carets, and keeps the text if NAME is undefined. So a caret
// follows each percent sign, and the quotes are escaped too, because a caret between quotes would be literal.
func quoteForCmd(argument string) string {
	quoted := `"` + trailingBackslashPattern.ReplaceAllString(quotePattern.ReplaceAllString(argument, `$1$1\"`), "$1$1") + `"`
	var escaped strings.Builder
	followsPercent := false
	for _, character := range quoted {
		if followsPercent || strings.ContainsRune(`"^&|<>()`, character) {
			escaped.WriteByte('^')
		}
		escaped.WriteRune(character)
		followsPercent = character == '%'
	}
	return escaped.String()
}
