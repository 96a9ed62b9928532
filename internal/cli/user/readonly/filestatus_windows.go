package readonly

// readFileStatus returns false. Git for Windows records the creation time as the ctime, so core.trustctime hides no edit.
func readFileStatus(string) (fileStatus, bool) { return fileStatus{}, false }
