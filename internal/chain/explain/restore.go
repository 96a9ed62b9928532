package explain

// FormatRestoreCommand returns the command that puts back the versions that revision has of paths.
func FormatRestoreCommand(revision string, paths ...string) string {
	return "git causal restore " + QuotePaths(revision) + " " + QuotePaths(paths...)
}
