package httpapi

import (
	"regexp"

	"causal.example/causal/api"
	"causal.example/causal/internal/git/gitproto"
	"causal.example/causal/internal/shell"
)

// windowsAgentPattern matches the User-Agent of Git for Windows, such as "git/2.47.1.windows.1" or
// Microsoft's "git/2.47.1.vfs.0.0", and that of Git LFS, such as "git-lfs/3.6.0 (GitHub; windows amd64; go 1.23.3)".
var windowsAgentPattern = regexp.MustCompile(`^(git/\S*\.(windows|vfs)\.|git-lfs/\S* \([^;]*; windows )`)

// renderMessage returns message as a stock client must print it. The Git processes of git-causal,
// which send api.OwnCredentialsHeader, get POSIX commands, because git-causal translates them itself.
func (e *exchange) renderMessage(message string) string {
	message = gitproto.SanitizeMessage(message)
	if e.request.Header.Get(api.OwnCredentialsHeader) != "" || !windowsAgentPattern.MatchString(e.request.UserAgent()) {
		return message
	}
	return shell.RenderAdvice(message, shell.Windows)
}

func (e *exchange) renderMessages(messages []string) []string {
	rendered := make([]string, len(messages))
	for index, message := range messages {
		rendered[index] = e.renderMessage(message)
	}
	return rendered
}
