package model_test

import "strings"

// joinBranchLabel starts the advice that makes a pushed branch the upstream of a local one with its name.
const joinBranchLabel = "Or let your next submit add your branch's commits to that one"

// runJoiningBranch runs command, and answers once if it asks whether a pushed branch is the user's branch of that
// name. It always is, because all users share one set of branches. The rules then judge the repeated command.
func (c *workingCopy) runJoiningBranch(command string, environment ...string) result {
	finished := c.runConfirmingChanges(command, environment...)
	start := strings.Index(command, "git causal "+getProductVerb(finished.failedCommand))
	for _, match := range advicePattern.FindAllStringSubmatch(finished.output, -1) {
		if match[1] == joinBranchLabel && start >= 0 {
			return c.runConfirmingChanges(match[2]+" && "+command[start:], environment...)
		}
	}
	return finished
}
