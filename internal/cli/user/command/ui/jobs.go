package ui

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"causal.example/causal/api"
	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/cli/user/invocation"
)

const (
	maxRunningJobs  = 100
	maxFinishedJobs = 20
)

// actionCommands are the commands that the page may start by name, and that take its paths.
var actionCommands = map[string]string{
	"lock": "lock --sync", "wait": "lock --wait", "unlock": "unlock", "edit": "edit", "rescue": "rescue", "restore": "restore", "download": "download",
	"submit": "submit", "submit-all": "submit", "unlock-all": "unlock --all", "update": "merge",
}

// jobRequest names an action with its operands, or has the commands of a remedy.
type jobRequest struct {
	// Head and ChangesDigest are those of the precondition.
	Head          headState `json:"head"`
	ChangesDigest string    `json:"changes_digest"`

	Action   string   `json:"action"`
	Operands []string `json:"operands"`
	Message  string   `json:"message"`

	Commands [][]string `json:"commands"`
	// Values has the user's text for each placeholder of the remedy.
	Values map[string]string `json:"values"`
}

// job is a script that the user has started. One without commands only has notices of a background command.
type job struct {
	ID        string     `json:"id"`
	Commands  [][]string `json:"commands"`
	IsRunning bool       `json:"is_running"`
	Result    jobResult  `json:"result"`
	// Head was read when the commands had ended.
	Head headState `json:"head,omitzero"`

	cancel context.CancelFunc
}

// jobResult has the fields of a command's JSON that the page shows.
type jobResult struct {
	messages
	Branch   string     `json:"branch"`
	Revision string     `json:"revision"`
	Locks    listLength `json:"locks"`
	Synced   listLength `json:"synced"`
	Released listLength `json:"released"`
	Queued   listLength `json:"queued"`
	Kept     listLength `json:"kept"`
	Files    listLength `json:"files"`
	// SavedPaths and KeptPaths are those of a rescue, which can set more files aside than it names.
	SavedPaths []string `json:"saved_paths"`
	KeptPaths  []string `json:"kept_paths"`
}

// listLength is decoded from a list, which can have 200,000 items, and encoded as a number.
type listLength int

func (l *listLength) UnmarshalJSON(encoded []byte) error {
	var items []json.RawMessage
	err := json.Unmarshal(encoded, &items)
	*l = listLength(len(items))
	return err
}

// buildScript returns the commands for request. The page's text only ever becomes an operand or a message,
// and a remedy must be one of offered.
func buildScript(request jobRequest, offered []api.Remedy) (advice.Script, error) {
	if words, isKnown := actionCommands[request.Action]; isKnown {
		script := advice.Run("git causal " + words)
		// Without a path, a message would commit the changes that the user has not chosen.
		if request.Action == "submit-all" || request.Action == "submit" && len(request.Operands) > 0 {
			if strings.TrimSpace(request.Message) == "" {
				return nil, errors.New("the message is empty")
			}
			script = script.WithArguments("--message=" + request.Message)
		}
		return script.With("", request.Operands...), nil
	}
	index := slices.IndexFunc(offered, func(remedy api.Remedy) bool {
		return len(remedy.Commands) > 0 && slices.EqualFunc(remedy.Commands, request.Commands, slices.Equal)
	})
	if index < 0 {
		return nil, errors.New("this action is no longer offered")
	}
	for _, arguments := range request.Commands {
		if len(arguments) < 2 || arguments[0] != "git" {
			return nil, fmt.Errorf("%q is not a Git command", arguments)
		}
		for argumentIndex, argument := range arguments {
			if !slices.Contains(offered[index].Placeholders, argument) {
				continue
			}
			value := request.Values[argument]
			if value == "" || value[0] == '-' && argument != advice.ExampleMessage {
				return nil, fmt.Errorf("the value for %s is empty or starts with a dash", argument)
			}
			// A placeholder such as "scope=NAME" or "../NAME" keeps its prefix.
			arguments[argumentIndex] = argument[:strings.LastIndexAny(argument, "=/")+1] + value
		}
	}
	return request.Commands, nil
}

// startJob returns once the job is in the state.
func (m *monitor) startJob(request jobRequest) (err error) {
	expected := newPrecondition(m.clone.Load().Repo, request)
	m.updateState(func(state *pageState) {
		var script advice.Script
		if script, err = buildScript(request, state.listRemedies()); err != nil {
			return
		}
		if err = m.ctx.Err(); len(state.Jobs) >= maxRunningJobs+maxFinishedJobs {
			err = fmt.Errorf("%d actions are unfinished", maxRunningJobs)
		}
		isRepeated := slices.ContainsFunc(state.Jobs, func(other *job) bool {
			return other.IsRunning && slices.EqualFunc(other.Commands, script, slices.Equal)
		})
		if err != nil || isRepeated {
			return
		}
		ctx, cancel := context.WithCancel(m.ctx)
		started := &job{ID: rand.Text(), Commands: script, IsRunning: true, cancel: cancel}
		state.addJob(started)
		m.workers.Go(func() {
			defer cancel()
			result, head := m.runScript(ctx, script, expected)
			m.reopenClone()
			m.updateState(func(*pageState) {
				started.IsRunning, started.Result, started.Head = false, result, head
				m.invalidateListings()
			})
			requestRun(m.statusRequests)
		})
	})
	return err
}

// runScript runs commands until one fails, or none unless expected holds. It excludes status and other scripts, except while it waits for other users.
func (m *monitor) runScript(ctx context.Context, commands [][]string, expected precondition) (result jobResult, head headState) {
	repo := m.clone.Load().Repo
	for index, arguments := range commands {
		earlierNotices := result.Notices
		result = jobResult{}
		release := func() {}
		if isCausalCommand(arguments) && slices.Contains(arguments, "--wait") {
			requestRun(m.prefetchRequests)
		} else if m.commandSlot.Acquire(ctx, 1) == nil {
			release = func() { m.commandSlot.Release(1) }
		}
		if index == 0 {
			result.messages = expected.checkWorkingCopy(ctx, repo, m.readStatus)
		}
		if result.Code == "" {
			runProcess(newProcess(ctx, m.root, arguments), &result, &result.messages)
		}
		head = readHeadState(ctx, repo)
		release()
		if result.Notices = append(earlierNotices, result.Notices...); result.Code != "" {
			break
		}
	}
	if ctx.Err() != nil && result.Code != "" {
		result.messages = messages{Code: invocation.CodeInterrupted}
	}
	return result, head
}

// removeJob interrupts a running job, and forgets a finished one.
func (m *monitor) removeJob(id string) {
	m.updateState(func(state *pageState) {
		state.Jobs = slices.DeleteFunc(state.Jobs, func(job *job) bool {
			if job.ID == id && job.IsRunning {
				job.cancel()
			}
			return job.ID == id && !job.IsRunning
		})
	})
}

// listAwaitedPaths returns the operands of the running "lock --wait" commands.
func (s *pageState) listAwaitedPaths() (paths []string) {
	for _, job := range s.Jobs {
		for _, arguments := range job.Commands {
			if job.IsRunning && (advice.Script{arguments}).HasCommand("git causal lock --wait") {
				for _, argument := range arguments[3:] {
					if !strings.HasPrefix(argument, "-") {
						paths = append(paths, api.DecodePath(strings.TrimPrefix(argument, "./")))
					}
				}
			}
		}
	}
	return paths
}
