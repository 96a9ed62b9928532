package gitrepo

import "causal.example/causal/internal/git/gitcli"

// RestrictDiscovery returns git for a directory that may not be the root of a working copy. Git otherwise takes a tracked
// directory with HEAD, objects and refs for a repository, and runs the commands that the file config there names.
func RestrictDiscovery(git gitcli.Runner) gitcli.Runner {
	return git.WithSetting("safe.bareRepository", "explicit")
}
