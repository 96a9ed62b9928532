package object

import (
	"fmt"
	"net/url"
	"regexp"
	"strconv"
	"strings"
)

// validateModules refuses submodule settings that make a client write outside
// its work tree, run a command or send credentials to another host.
func validateModules(content []byte) error {
	checkedSection := ""
	for setting := range parseConfig(content) {
		name, isSubmodule := strings.CutPrefix(setting.section, "submodule.")
		if !isSubmodule {
			continue
		}
		if setting.section != checkedSection && !isSafeSubmoduleName(name) {
			return fmt.Errorf(".gitmodules has the unsafe submodule name %.100q", name)
		}
		checkedSection = setting.section
		if setting.key == "url" && !isSafeSubmoduleURL(setting.value) ||
			setting.key == "path" && strings.HasPrefix(setting.value, "-") ||
			setting.key == "update" && strings.HasPrefix(setting.value, "!") {
			return fmt.Errorf(".gitmodules has the unsafe %s value %.100q", setting.key, setting.value)
		}
	}
	return nil
}

func isSafeSubmoduleName(name string) bool {
	return name != "" && !strings.ContainsRune(name, 0) && !strings.Contains("/"+strings.ReplaceAll(name, `\`, "/")+"/", "/../")
}

var (
	// escapingURLPattern matches a relative URL that climbs up to the scheme or the host of its base.
	escapingURLPattern = regexp.MustCompile(`^(\.[/\\])*\.\.[/\\](\.\.?[/\\])*[:/]`)
	// decodedURLPattern matches the URLs that Git percent-decodes.
	decodedURLPattern = regexp.MustCompile(`^(\.\.?[/\\]|git://)`)
	// curlURLPattern matches the URLs that Git hands to curl. One of the groups is that URL.
	curlURLPattern = regexp.MustCompile(`(?s)^(?:(?:https?|ftps?)::(.*)|((?:https?|ftps?)://.*))`)
	// absoluteURLPattern captures the host with its port, and the path.
	absoluteURLPattern = regexp.MustCompile(`^[A-Za-z][A-Za-z0-9+.-]*://(?:[^/?#@]*@)?([\w.\[\]-][\w.\[\]:-]*)(/[^?#]*)?(?:[?#]|$)`)
)

func isSafeSubmoduleURL(text string) bool {
	hasNewline := strings.Contains(text, "\n") || strings.Contains(strings.ToLower(text), "%0a")
	if match := curlURLPattern.FindStringSubmatch(text); match != nil {
		return !hasNewline && isNormalizableURL(match[1]+match[2])
	}
	if decodedURLPattern.MatchString(text) {
		return !hasNewline && !escapingURLPattern.MatchString(text)
	}
	return !strings.HasPrefix(text, "-")
}

// isNormalizableURL reports whether text has a host and passes Git's url_normalize.
// url.Parse differs from it in hosts, ports, user names and dot segments.
func isNormalizableURL(text string) bool {
	match := absoluteURLPattern.FindStringSubmatch(text)
	if _, err := url.PathUnescape(text); err != nil || match == nil {
		return false
	}
	hostPort, path := match[1], match[2]
	if colon := strings.LastIndexAny(hostPort, ":]"); colon >= 0 && hostPort[colon] == ':' && colon+1 < len(hostPort) {
		if port, err := strconv.ParseUint(hostPort[colon+1:], 10, 16); err != nil || port == 0 {
			return false
		}
	}
	depth := 0
	for segment := range strings.SplitSeq(strings.TrimPrefix(path, "/"), "/") {
		switch decoded, _ := url.PathUnescape(segment); decoded { // Every escape is valid.
		case ".":
		case "..":
			if depth--; depth < 0 {
				return false
			}
		default:
			depth++
		}
	}
	return true
}
