package scenario

import (
	"context"
	"os/exec"
	"path/filepath"

	"causal.example/causal/internal/testing/processtrace"
)

// countProcesses runs the main job once more in the large working copy, traced and untimed. It adds no figure without the tracer.
func (c *clientBenchmark) countProcesses(ctx context.Context) error {
	if _, err := exec.LookPath(processtrace.Program); err != nil {
		return nil //nolint:nilerr // The times are valid without the counts.
	}
	file, traced := &c.teamFile, *c.large
	traced.tracePath = filepath.Join(c.scratchDirectory, "trace")
	if err := c.editUntimed(ctx, c.teammate, file, smallAssetSize); err != nil {
		return err
	}
	for _, step := range []struct {
		name      string
		arguments []string
	}{
		{"lock --sync", []string{"causal", "lock", "--sync", file.path}},
		{"status", []string{"causal", "status"}},
		{"submit", getSubmitCommand(file)},
		{"granted lock", []string{"causal", "lock", file.path}},
		{"unlock", []string{"causal", "unlock", file.path}},
	} {
		if step.name == "status" {
			if err := c.writeEdit(c.large, file, smallAssetSize); err != nil {
				return err
			}
		}
		if err := traced.runGit(ctx, step.arguments); err != nil {
			return err
		}
		commands, err := processtrace.ReadCommands(traced.tracePath)
		if err != nil {
			return err
		}
		c.AddFigure(step.name+", large working copy, with descendants", float64(len(commands)), "processes")
	}
	return nil
}
