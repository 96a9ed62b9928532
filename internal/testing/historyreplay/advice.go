package historyreplay

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"causal.example/causal/api"
)

// maxAdviceRounds is how often a refused command is repeated after its advice.
const maxAdviceRounds = 3

// errDiverged reports that the repository no longer follows the history. The report has the cause.
var errDiverged = errors.New("the repository diverged from the history")

// adviceLine matches "Label:  git ...", also as a push relays it.
var adviceLine = regexp.MustCompile(`(?m)^(?:remote: )?(.*):  (git .*?) *$`)

// listAdvice returns the first command that message offers, and those that continue it.
func listAdvice(message string) []string {
	var commands []string
	for _, match := range adviceLine.FindAllStringSubmatch(message, -1) {
		if len(commands) > 0 && !strings.HasPrefix(match[1], "Then") {
			break
		}
		commands = append(commands, match[2])
	}
	return commands
}

// runChecked runs a git command that should succeed. A refusal is reported as kind, and its advice is followed. The
// working copy must keep the files of r.expected meanwhile.
func (r *replayer) runChecked(ctx context.Context, user *clone, kind Kind, arguments ...string) error {
	for round := 0; ; round++ {
		refusal, err := user.tryCommand(ctx, arguments...)
		if refusal == nil {
			return err
		}
		if round == 0 {
			r.addFinding(classifyRefusal(kind, refusal), refusal.Message)
		}
		commands := listAdvice(refusal.Message)
		if len(commands) == 0 || round == maxAdviceRounds {
			r.addFinding(DeadEnd, refusal.Message)
			return errDiverged
		}
		if err := r.followAdvice(ctx, user, commands); err != nil {
			return err
		}
	}
}

func classifyRefusal(kind Kind, refusal *api.Refusal) Kind {
	if kind == RefusedCommit && refusal.Code == api.CodeNoLock {
		return LockNeeded
	}
	return kind
}

func (r *replayer) followAdvice(ctx context.Context, user *clone, commands []string) error {
	present := slices.DeleteFunc(r.expected.listPaths(), func(path string) bool { return !user.hasFile(path) })
	for _, command := range commands {
		// An alias runs the command in a shell, with the clone's environment.
		shell := &clone{git: user.git.WithSetting("alias.follow-advice", "!"+command)}
		refusal, err := shell.tryCommand(ctx, "follow-advice")
		if err != nil {
			return err
		}
		if missing := slices.DeleteFunc(slices.Clone(present), user.hasFile); len(missing) > 0 {
			r.addFinding(AdviceRemovedFile, fmt.Sprintf("%s\nremoved %s", command, formatPaths(missing)))
			return errDiverged
		}
		if refusal != nil {
			r.addFinding(RefusedAdvice, command+"\n"+refusal.Message)
			break
		}
	}
	return nil
}
