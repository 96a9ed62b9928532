package object

import (
	"iter"
	"strings"
)

const (
	configBlanks   = " \t\r"
	configLetters  = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ"
	configKeyBytes = configLetters + "0123456789-"
)

// configSetting is one setting of a file in the syntax of git-config(1).
type configSetting struct {
	// section is the lower-case section name, and "." and the subsection if there is one.
	section string
	// key is in lower case.
	key, value string
}

// parseConfig yields the settings that precede the first syntax error, as Git
// reads them, in linear time. Go's libraries for this syntax stop at forms that
// Git accepts, which would hide the settings that follow.
func parseConfig(content []byte) iter.Seq[configSetting] {
	return func(yield func(configSetting) bool) {
		rest := strings.ReplaceAll(strings.TrimPrefix(string(content), "\ufeff"), "\r\n", "\n") + "\n"
		var setting configSetting
		for isValid := true; isValid; {
			switch rest = strings.TrimLeft(rest, configBlanks+"\n"); {
			case rest == "":
				return
			case rest[0] == '#' || rest[0] == ';':
				_, rest, _ = strings.Cut(rest, "\n")
			case rest[0] == '[':
				setting.section, rest, isValid = cutConfigSection(rest[1:])
			default:
				setting.key, setting.value, rest, isValid = cutConfigSetting(rest)
				isValid = isValid && yield(setting)
			}
		}
	}
}

// cutConfigName removes the leading run of nameBytes, and returns it in lower case.
func cutConfigName(text, nameBytes string) (name, rest string) {
	rest = strings.TrimLeft(text, nameBytes)
	return strings.ToLower(text[:len(text)-len(rest)]), rest
}

// cutConfigSection decodes `name]` or `name "subsection"]`. text ends with a line feed.
func cutConfigSection(text string) (section, rest string, isValid bool) {
	name, afterName := cutConfigName(text, configKeyBytes+".")
	if rest, isValid = strings.CutPrefix(afterName, "]"); isValid {
		return name, rest, name != ""
	}
	if rest, isValid = strings.CutPrefix(strings.TrimLeft(afterName, configBlanks), `"`); !isValid || afterName[0] == '"' {
		return "", "", false
	}
	decoded := []byte(name + ".")
	for ; rest[0] != '"'; rest = rest[1:] {
		if rest = strings.TrimPrefix(rest, `\`); rest[0] == '\n' {
			return "", "", false
		}
		decoded = append(decoded, rest[0])
	}
	rest, isValid = strings.CutPrefix(rest, `"]`)
	return string(decoded), rest, isValid
}

// cutConfigSetting decodes "key" or "key = value". text ends with a line feed.
func cutConfigSetting(text string) (key, value, rest string, isValid bool) {
	key, rest = cutConfigName(text, configKeyBytes)
	if rest = strings.TrimLeft(rest, " \t"); strings.IndexByte(configLetters, text[0]) < 0 || rest[0] != '=' && rest[0] != '\n' {
		return "", "", "", false
	}
	value, rest, isValid = cutConfigValue(strings.TrimPrefix(rest, "="))
	value, _, _ = strings.Cut(value, "\x00")
	return key, value, rest, isValid
}

// cutConfigValue decodes a value up to the end of its line or a comment. text ends with a line feed.
func cutConfigValue(text string) (value, rest string, isValid bool) {
	const escapeLetters, escapedBytes = `tbn\"`, "\t\b\n\\\""
	var decoded []byte
	// trimmedLength excludes the trailing blanks that are outside quotes.
	trimmedLength, isQuoted := 0, false
	for rest = text; rest != "" && rest[0] != '\n' && (isQuoted || rest[0] != '#' && rest[0] != ';'); rest = rest[1:] {
		switch character := rest[0]; {
		case !isQuoted && strings.IndexByte(configBlanks, character) >= 0:
			if len(decoded) > 0 {
				decoded = append(decoded, character)
			}
			continue
		case character == '"':
			isQuoted = !isQuoted
		case character != '\\':
			decoded = append(decoded, character)
		default:
			rest = rest[1:]
			if index := strings.IndexByte(escapeLetters, rest[0]); index >= 0 {
				decoded = append(decoded, escapedBytes[index])
			} else if rest[0] != '\n' {
				return "", "", false
			}
		}
		trimmedLength = len(decoded)
	}
	return string(decoded[:trimmedLength]), rest, !isQuoted
}
