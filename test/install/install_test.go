// Package install_test runs the README's walkthrough, as typed, against
// "causald dev" obtained in each of the documented ways.
package install_test

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/cli/admin/devcluster"
	"causal.example/causal/internal/testing/testcluster"
)

const sourceDirectory = "../.."

func TestMain(m *testing.M) { testcluster.Main(m) }

// newBuildCommand returns a command with this process's Go environment and the
// release's build flags, so that all builds here share compiled packages.
func newBuildCommand(directory, program string, arguments ...string) *exec.Cmd {
	command := exec.Command(program, arguments...)
	command.Dir = directory
	command.Env = append(os.Environ(), "CGO_ENABLED=0", "GOFLAGS=-trimpath")
	return command
}

func runBuild(t *testing.T, command *exec.Cmd) {
	t.Helper()
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%s: %v\n%s", command, err, output)
	}
}

// startDev starts command, which runs "causald dev" with its data below
// shell.Directory, and returns the manifest once the cluster is ready.
func startDev(t *testing.T, shell *testcluster.Shell, command *exec.Cmd) *devcluster.Manifest {
	t.Helper()
	output, err := os.Create(filepath.Join(shell.Home, "dev.log"))
	require.NoError(t, err)
	defer output.Close()
	command.Stdout, command.Stderr = output, output
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	require.NoError(t, command.Start())
	running, markExited := context.WithCancel(context.Background())
	go func() {
		defer markExited()
		_ = command.Wait() // The callers judge the effects of an exit.
	}()
	t.Cleanup(func() {
		// After an orderly exit, the id may already belong to another test's process group.
		if running.Err() == nil || t.Failed() {
			_ = syscall.Kill(-command.Process.Pid, syscall.SIGKILL)
		}
		<-running.Done()
	})
	var manifest *devcluster.Manifest
	testcluster.WaitUntil(t, "cluster.json exists", func() bool {
		if running.Err() != nil {
			t.Fatalf("%s exited:\n%s", command, shell.ReadFile(output.Name()))
		}
		manifest, err = devcluster.ReadManifest(shell.GetPath(".causal-dev"))
		return err == nil
	})
	return manifest
}

// stopDev sends signal to command alone, and waits for every replica to end.
func stopDev(t *testing.T, command *exec.Cmd, manifest *devcluster.Manifest, signal os.Signal) {
	t.Helper()
	require.NoError(t, command.Process.Signal(signal))
	for _, replica := range manifest.Replicas {
		waitForExit(t, replica)
	}
}

func waitForExit(t *testing.T, replica devcluster.ManifestReplica) {
	t.Helper()
	testcluster.WaitUntil(t, "replica "+replica.Name+" has exited", func() bool { return syscall.Kill(replica.PID, 0) != nil })
}

// runWalkthrough runs the shell blocks of the walkthrough in readmePath. Exactly
// one line may fail: bob's first lock request, with the id of alice's edit.
func runWalkthrough(t *testing.T, shell *testcluster.Shell, readmePath string) {
	t.Helper()
	testcluster.RequireProgram(t, "git-lfs", "apt-get install git-lfs")
	_, section, _ := strings.Cut(shell.ReadFile(readmePath), "<!-- walkthrough -->")
	section, _, _ = strings.Cut(section, "<!-- end of walkthrough -->")
	var script strings.Builder
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(section, -1) {
		for line := range strings.Lines(block[1]) {
			if strings.TrimSpace(line) != "" {
				script.WriteString(line + "[ $? = 0 ] || echo \"FAILED in ${PWD##*/}\"\n")
			}
		}
	}
	script.WriteString(`echo "EDIT $(git -C ../alice rev-parse props)"; git lfs locks`)
	shell.Environment = append(shell.Environment, "TMPDIR="+t.TempDir())
	output := shell.Run("sh", "-c", script.String())

	before, after, _ := strings.Cut(output, "FAILED in bob")
	_, revision, _ := strings.Cut(after, "EDIT ")
	revision, locks, _ := strings.Cut(revision, "\n")
	isRefusalAsShown := strings.Contains(before, "Harbor.umap has a newer edit that branch lighting does not contain.") &&
		strings.Contains(before, "revision "+revision+" by alice on branch props")
	if strings.Count(output, "FAILED") != 1 || !isRefusalAsShown || !strings.Contains(after, "harbor with crates") || !strings.Contains(locks, "bob") {
		t.Errorf("the walkthrough printed:\n%s", output)
	}
}

func getSourcePath(t *testing.T, name string) string {
	t.Helper()
	path, err := filepath.Abs(filepath.Join(sourceDirectory, name))
	require.NoError(t, err)
	return path
}

func TestGoRunServesTheWalkthroughAndRestartsWithItsData(t *testing.T) {
	shell := testcluster.NewShell(t)
	runBuild(t, newBuildCommand(sourceDirectory, "go", "build", "-o", os.DevNull, "./cmd/causald"))
	command := newBuildCommand(sourceDirectory, "go", "run", "./cmd/causald", "dev", "--base-port", "0", "--data-dir", shell.GetPath(".causal-dev"))
	manifest := startDev(t, shell, command)
	runWalkthrough(t, shell, getSourcePath(t, "README.md"))
	manifestPath := shell.GetPath(".causal-dev/cluster.json")
	if info, err := os.Stat(manifestPath); err != nil || info.Mode() != 0o600 {
		t.Errorf("cluster.json: %v, %v; expected mode 0600", info, err)
	}
	stopDev(t, command, manifest, syscall.SIGTERM)

	// The executable outlives "go run", and the cluster restarts on other ports.
	testcluster.WaitUntil(t, "the first run releases its directory", func() bool { return syscall.Kill(-command.Process.Pid, 0) != nil })
	require.NoError(t, os.Remove(manifestPath))
	restarted := startDev(t, shell, shell.NewCommand(t.Context(), manifest.Replicas[0].Command[0], "dev", "--base-port", "0"))
	if restarted.Users["bob"] != manifest.Users["bob"] {
		t.Error("the restart changed bob's token")
	}
	if refs := shell.Run("sh", "-c", `. .causal-dev/urls.sh && git ls-remote "$CAROL_URL"`); !strings.Contains(refs, "refs/heads/lighting") {
		t.Errorf("refs after the restart:\n%s", refs)
	}
}

func TestReleaseArchiveServesTheWalkthrough(t *testing.T) {
	shell := testcluster.NewShell(t)
	runBuild(t, newBuildCommand(shell.Directory, getSourcePath(t, "scripts/release.sh"), "dist", runtime.GOOS+"/"+runtime.GOARCH))
	shell.ChangeDirectory("dist").Run("shasum", "--check", "SHA256SUMS")
	name := "causal-" + runtime.GOOS + "-" + runtime.GOARCH
	shell.Run("tar", "-xzf", "dist/"+name+".tar.gz")

	command := shell.NewCommand(t.Context(), shell.GetPath(name+"/causald"), "dev", "--base-port", "0", "--rtt", "a-b=6ms,a-c=8ms,b-c=14ms")
	manifest := startDev(t, shell, command)
	// The walkthrough uses replicas a and b, and dev leaves a killed replica down.
	require.NoError(t, syscall.Kill(manifest.Replicas[2].PID, syscall.SIGKILL))
	waitForExit(t, manifest.Replicas[2])
	runWalkthrough(t, shell, name+"/README.md")
	stopDev(t, command, manifest, syscall.SIGINT)
}

func TestInstallFromAGitURLServesTheWalkthrough(t *testing.T) {
	shell := testcluster.NewShell(t)
	// The origin has what a commit of the working tree would have.
	shell.RunGit("init", "--quiet", "--bare", "origin.git")
	inOrigin := []string{"--git-dir", shell.GetPath("origin.git"), "--work-tree", getSourcePath(t, "."), "-c", "user.name=Test", "-c", "user.email=test@example.com"}
	shell.RunGit(append(inOrigin, "add", "--all")...)
	shell.RunGit(append(inOrigin, "commit", "--quiet", "--message", "Add the source")...)

	shell.RunGit("clone", "--quiet", "file://"+shell.GetPath("origin.git"), "source")
	install := newBuildCommand(shell.GetPath("source"), "go", "install", "./cmd/...")
	install.Env = append(install.Env, "GOBIN="+shell.GetPath("bin"))
	runBuild(t, install)
	shell.WriteFile("README.md", shell.ReadFile("source/README.md"))
	require.NoError(t, os.RemoveAll(shell.GetPath("source")))

	command := shell.NewCommand(t.Context(), shell.GetPath("bin/causald"), "dev", "--base-port", "0")
	manifest := startDev(t, shell, command)
	runWalkthrough(t, shell, "README.md")
	stopDev(t, command, manifest, syscall.SIGTERM)
}
