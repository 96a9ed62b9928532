package testcluster

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"
)

const modulePath = "causal.example/causal"

// scratchDirectory holds the built programs and the shared cluster.
var scratchDirectory string

// builds maps a program's name to a func() error that builds it once.
var builds sync.Map

// Main runs the tests and removes what they share. Call it from TestMain.
func Main(m *testing.M) {
	var err error
	if scratchDirectory, err = os.MkdirTemp("", "causal-test-"); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	exitCode := m.Run()
	if err := stopShared(); err != nil {
		fmt.Fprintln(os.Stderr, "FAIL: shared cluster:", err)
		exitCode = 1
	}
	os.RemoveAll(scratchDirectory)
	os.Exit(exitCode)
}

func getBinDirectory() string { return filepath.Join(scratchDirectory, "bin") }

// BuildProgram builds cmd/NAME once per test binary, with the race detector if
// the test has it, and returns its path. It is then on every Shell's PATH.
func BuildProgram(t testing.TB, name string) string {
	t.Helper()
	if scratchDirectory == "" {
		t.Fatal("the package's TestMain must call testcluster.Main")
	}
	path := filepath.Join(getBinDirectory(), name)
	build, _ := builds.LoadOrStore(name, sync.OnceValue(func() error {
		if err := trackSourceFiles(); err != nil {
			return err
		}
		// Linking without debug information takes half the time.
		command := exec.Command("go", "build", "-buildvcs=false", "-ldflags=-w", "-tags=simulateddisk",
			fmt.Sprintf("-race=%t", isRaceEnabled()), "-o", path, modulePath+"/cmd/"+name)
		if output, err := command.CombinedOutput(); err != nil {
			return fmt.Errorf("build %s: %w\n%s", name, err, output)
		}
		return nil
	}))
	if err := build.(func() error)(); err != nil {
		t.Fatal(err)
	}
	return path
}

// trackSourceFiles lists the module's directories. The go command records that,
// and so reuses a cached test result only while the programs' source is the same.
func trackSourceFiles() error {
	output, err := exec.Command("go", "list", "-f", "{{.Dir}}", modulePath+"/...").Output()
	if err != nil {
		return fmt.Errorf("list the packages of %s: %w", modulePath, err)
	}
	for directory := range strings.Lines(string(output)) {
		if _, err := os.ReadDir(strings.TrimSpace(directory)); err != nil {
			return err
		}
	}
	return nil
}

func isRaceEnabled() bool {
	info, ok := debug.ReadBuildInfo()
	return ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

// RequireProgram fails the test unless the program name is on PATH, and returns its path.
func RequireProgram(t testing.TB, name, installCommand string) string {
	t.Helper()
	path, err := exec.LookPath(name)
	if err != nil {
		t.Fatalf("this test needs %s on PATH; install it with: %s", name, installCommand)
	}
	return path
}
