package output

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/cli/user/atomicfile"
	"causal.example/causal/internal/cli/user/refusal"
)

// A printed command can name thousands of files, which no one can read and cmd.exe cannot run. In
// text output most of its arguments are therefore stored in a file, and one option stands for them.
const (
	moreOption = "--more="
	// maxCommandLength is the length in bytes above which a git causal command is abbreviated.
	maxCommandLength = 400
	// keptWordCount is the number of words that an abbreviated command keeps.
	keptWordCount = 6
	// storedArgumentsLifetime is how long an abbreviated command stays valid, at least.
	storedArgumentsLifetime = 30 * 24 * time.Hour
)

var (
	// advicePattern matches a line that ends with a command.
	advicePattern = regexp.MustCompile(`(?m)^([^:\n]*:  +)(git .*)$`)
	// wordPattern matches a shell word as package explain quotes it.
	wordPattern   = regexp.MustCompile(`(?:'[^']*'|"[^"]*"|[^ '"])+`)
	quotedPattern = regexp.MustCompile(`'([^']*)'|"([^"]*)"`)
	morePattern   = regexp.MustCompile(`^` + moreOption + `([0-9a-f]{12})$`)
)

// abbreviateCommands shortens the long git causal commands in text.
func abbreviateCommands(text string) string {
	return advicePattern.ReplaceAllStringFunc(text, func(line string) string {
		if len(line) <= maxCommandLength {
			return line
		}
		parts := advicePattern.FindStringSubmatch(line)
		var commands []string
		for words := wordPattern.FindAllString(parts[2], -1); len(words) > 0; {
			end := slices.Index(words, "&&")
			if end < 0 {
				end = len(words)
			}
			commands = append(commands, abbreviateCommand(words[:end]))
			words = words[min(end+1, len(words)):]
		}
		return parts[1] + strings.Join(commands, " && ")
	})
}

// abbreviateCommand returns the whole command if its arguments cannot be stored.
func abbreviateCommand(words []string) string {
	command := strings.Join(words, " ")
	if len(command) <= maxCommandLength || len(words) <= keptWordCount || !strings.HasPrefix(command, "git causal ") {
		return command
	}
	if strings.HasPrefix(command, "git causal retract ") {
		return command // Often another user runs it, who lacks the stored arguments.
	}
	id, err := storeArguments(strings.Join(words[keptWordCount:], " "))
	if err != nil {
		return command
	}
	return strings.Join(words[:keptWordCount], " ") + " " + moreOption + id
}

func getArgumentsDirectory() (string, error) {
	directory, err := os.UserCacheDir()
	return filepath.Join(directory, "git-causal", "arguments"), err
}

// storeArguments returns the id of quotedArguments, and deletes the expired ones.
func storeArguments(quotedArguments string) (id string, err error) {
	directory, err := getArgumentsDirectory()
	if err != nil {
		return "", err
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return "", err
	}
	atomicfile.RemoveExpired(directory, storedArgumentsLifetime)
	id = hashArguments(quotedArguments)
	return id, os.WriteFile(filepath.Join(directory, id), []byte(quotedArguments), 0o600)
}

func hashArguments(quotedArguments string) string {
	return fmt.Sprintf("%.6x", sha256.Sum256([]byte(quotedArguments)))
}

// ExpandArguments replaces each moreOption with the arguments that it stands for.
func ExpandArguments(arguments []string) ([]string, error) {
	expanded := []string{}
	for _, argument := range arguments {
		match := morePattern.FindStringSubmatch(argument)
		if match == nil {
			expanded = append(expanded, argument)
			continue
		}
		// A file that cannot be read has the wrong hash, like one that was cut short.
		directory, _ := getArgumentsDirectory()
		content, _ := os.ReadFile(filepath.Join(directory, match[1]))
		if hashArguments(string(content)) != match[1] {
			return nil, advice.Refuse(refusal.CodeUsage,
				argument+" stands for files that an earlier message listed, and this computer does not have that list.",
				advice.NewRemedy("Get a new command", advice.Run("git causal status")))
		}
		for _, word := range wordPattern.FindAllString(string(content), -1) {
			expanded = append(expanded, quotedPattern.ReplaceAllString(word, "$1$2"))
		}
	}
	return expanded, nil
}
