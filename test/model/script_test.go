package model_test

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
)

// step is one action of one user. Its text form is a line of a script:
//
//	12 alice edit finish=submit lock=sync path=Art/a.uasset seed=7
//
// The id names the step's edits and commits. The argument seed decides the choices
// that arise while the step runs, such as which advice to follow.
type step struct {
	id        int
	copyName  string
	action    string
	arguments map[string]string
}

func formatScript(steps []step) string {
	var script strings.Builder
	for _, current := range steps {
		fmt.Fprintf(&script, "%d %s %s", current.id, current.copyName, current.action)
		for _, name := range slices.Sorted(maps.Keys(current.arguments)) {
			fmt.Fprintf(&script, " %s=%s", name, current.arguments[name])
		}
		script.WriteString("\n")
	}
	return script.String()
}

// parseScript ignores blank lines and those that start with #. The first step must be setup, and another must follow.
func parseScript(script string) ([]step, error) {
	var steps []step
	for line := range strings.Lines(script) {
		fields := strings.Fields(line)
		if len(fields) == 0 || strings.HasPrefix(fields[0], "#") {
			continue
		}
		id, err := strconv.Atoi(fields[0])
		if err != nil || len(fields) < 3 || actions[fields[2]] == nil {
			return nil, fmt.Errorf("%q is not of the form ID WORKING-COPY ACTION NAME=VALUE", line)
		}
		parsed := step{id, fields[1], fields[2], map[string]string{}}
		for _, field := range fields[3:] {
			name, value, _ := strings.Cut(field, "=")
			parsed.arguments[name] = value
		}
		steps = append(steps, parsed)
	}
	if len(steps) < 2 || steps[0].action != "setup" {
		return nil, fmt.Errorf("the script has %d steps; it needs a setup step and at least one more", len(steps))
	}
	return steps, nil
}

func replaySteps(cluster *cluster, steps []step) *world {
	return runSteps(cluster, newStatistics(), func(w *world) (step, bool) {
		if len(w.steps) == len(steps) {
			return step{}, false
		}
		return steps[len(w.steps)], true
	})
}
