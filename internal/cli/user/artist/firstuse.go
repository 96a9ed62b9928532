package artist

import (
	"context"
	"os"

	"causal.example/causal/api"
	"causal.example/causal/internal/cli/user/remote"
)

// autoSetupKey, if "false", leaves a clone's configuration and hooks alone until the user runs setup.
const autoSetupKey = "causal.autosetup"

// OpenWithSetup is Open for a command that the user typed. It first runs setup in a clone that has never had it,
// because only then do stock Git commands there report their base revision and guard unmergeable files.
// If setup fails, the command runs without it, and the next command repeats the attempt.
func OpenWithSetup(ctx context.Context, directory string, reporter Reporter) (*Session, error) {
	s, err := Open(ctx, directory, reporter)
	if err != nil || s.workingCopy.Config.Get(remote.ReplicaKey) != "" || s.workingCopy.Config.Get(autoSetupKey) == "false" {
		return s, err
	}
	s.Close()
	// A token that a script passes in the environment must not reach the disk unasked.
	options := SetupOptions{Credentials: s.credentials, skipsTokenStorage: os.Getenv(remote.TokenVariable) != ""}
	switch _, err := Setup(ctx, directory, options, reporter); {
	case err == nil:
		s.notifyInfo("This clone is now set up for git causal, Git LFS locks and editor plugins.")
	case api.GetCode(err) == api.CodeUnauthenticated || ctx.Err() != nil:
		return nil, err
	case !isOffline(err):
		s.notifyInfo("This clone could not be set up: " + err.Error())
	}
	return openAs(ctx, directory, s.credentials, reporter)
}
