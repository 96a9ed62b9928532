// Package cmdmodel splits a line as an interactive cmd.exe and then CommandLineToArgvW do, for tests on other systems.
package cmdmodel

import (
	"fmt"
	"strings"
)

// SplitLine returns the arguments of each command that "&&" joins in line. variables has the environment, with
// upper-case names. It returns an error for any other operator, such as a redirection.
func SplitLine(line string, variables map[string]string) ([][]string, error) {
	line = expandVariables(line, variables)
	var commands [][]string
	var command strings.Builder
	isQuoted := false
	for index := 0; index < len(line); index++ {
		switch character := line[index]; {
		case isQuoted || character == '"':
			isQuoted = isQuoted != (character == '"')
			command.WriteByte(character)
		case character == '^' && index+1 < len(line):
			index++
			command.WriteByte(line[index])
		case strings.HasPrefix(line[index:], "&&"):
			index++
			commands = append(commands, splitArguments(command.String()))
			command.Reset()
		case strings.IndexByte("&|<>^", character) >= 0:
			return nil, fmt.Errorf("operator %q at offset %d of %s", character, index, line)
		default:
			command.WriteByte(character)
		}
	}
	return append(commands, splitArguments(command.String())), nil
}

// expandVariables replaces %NAME% and %NAME:MODIFIER% if NAME is defined, whatever quotes or carets surround them.
func expandVariables(line string, variables map[string]string) string {
	before, after, hasPercent := strings.Cut(line, "%")
	reference, rest, isClosed := strings.Cut(after, "%")
	if !hasPercent || !isClosed {
		return line
	}
	name, _, _ := strings.Cut(reference, ":")
	if value, isDefined := variables[strings.ToUpper(name)]; isDefined {
		return before + value + expandVariables(rest, variables)
	}
	return before + "%" + expandVariables(after, variables)
}

// splitArguments applies the rules of CommandLineToArgvW: 2N backslashes before a quote are N, and one more makes the quote literal.
func splitArguments(commandLine string) (arguments []string) {
	var argument strings.Builder
	isQuoted, isStarted, backslashCount := false, false, 0
	for index := 0; index <= len(commandLine); index++ {
		if index < len(commandLine) && commandLine[index] == '\\' {
			backslashCount, isStarted = backslashCount+1, true
			continue
		}
		isQuote := index < len(commandLine) && commandLine[index] == '"'
		isEscaped := backslashCount%2 == 1
		if isQuote {
			backslashCount /= 2
		}
		argument.WriteString(strings.Repeat(`\`, backslashCount))
		backslashCount = 0
		switch {
		case isQuote && !isEscaped:
			if isQuoted && strings.HasPrefix(commandLine[index+1:], `"`) {
				argument.WriteByte('"') // Two quotes within quotes are a literal one, and end the quoting.
				index++
			}
			isQuoted, isStarted = !isQuoted, true
		case index == len(commandLine) || (!isQuoted && (commandLine[index] == ' ' || commandLine[index] == '\t')):
			if isStarted {
				arguments = append(arguments, argument.String())
			}
			argument.Reset()
			isStarted = false
		default:
			argument.WriteByte(commandLine[index])
			isStarted = true
		}
	}
	return arguments
}
