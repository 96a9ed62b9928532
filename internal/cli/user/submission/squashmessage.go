package submission

import (
	"os"
	"path/filepath"
	"strings"

	"causal.example/causal/internal/cli/user/gitrepo"
)

// AddSquashTrailers returns message with the trailers of an unfinished "git causal merge --squash", which record the
// user's choice of its source. A commit with message concludes that squash, and replaces the message that it has prepared.
func AddSquashTrailers(repo *gitrepo.Repository, message string) (string, error) {
	prepared, err := os.ReadFile(filepath.Join(repo.GitDirectory, "SQUASH_MSG"))
	if err != nil || strings.TrimSpace(message) == "" || !strings.Contains(string(prepared), "\n"+SquashTrailer) {
		return message, gitrepo.IgnoreAbsence(err)
	}
	var trailers strings.Builder
	for line := range strings.Lines(string(prepared)) {
		if strings.HasPrefix(line, SquashTrailer) || strings.HasPrefix(line, gitrepo.CarryTrailer) {
			trailers.WriteString(line)
		}
	}
	return message + "\n\n" + trailers.String(), nil
}
