// Package attributes finds the attributes files of a clone, for a gitattr.Resolver.
package attributes

import (
	"cmp"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"causal.example/causal/internal/git/gitattr"
	"causal.example/causal/internal/git/gitcli"
)

// ReadFunc returns the content of the attributes file at a path from the root, or nil if there is none.
type ReadFunc func(filePath string) ([]byte, error)

// NewResolver returns a resolver of the attributes names for the clone with the working tree root.
// readFile supplies the .gitattributes files. Like Git, it ignores any other attributes file that it cannot read.
func NewResolver(config gitcli.Config, root, commonDirectory string, readFile ReadFunc, names ...string) (*gitattr.Resolver, error) {
	sources := gitattr.Sources{ReadFile: readFile, IgnoresCase: config.IsTrue("core.ignorecase")}
	sources.Overrides, _ = os.ReadFile(filepath.Join(commonDirectory, "info", "attributes"))
	sources.User, _ = os.ReadFile(getUserFilePath(config, root))
	if !gitcli.IsTrue(os.Getenv("GIT_ATTR_NOSYSTEM")) {
		sources.System, _ = os.ReadFile(getSystemFilePath())
	}
	return gitattr.NewResolver(sources, names...)
}

func getUserFilePath(config gitcli.Config, root string) string {
	home, _ := os.UserHomeDir() // Without a home there is no default file.
	home = cmp.Or(os.Getenv("HOME"), home)
	if len(config.GetAll("core.attributesfile")) == 0 {
		return filepath.Join(cmp.Or(os.Getenv("XDG_CONFIG_HOME"), filepath.Join(home, ".config")), "git", "attributes")
	}
	configured := config.Get("core.attributesfile")
	if rest, isInHome := strings.CutPrefix(configured, "~/"); isInHome {
		return filepath.Join(home, rest)
	}
	if filepath.IsAbs(configured) {
		return configured
	}
	return filepath.Join(root, configured)
}

// getSystemFilePath returns $(prefix)/etc/gitattributes. Git before 2.42 cannot print that path.
func getSystemFilePath() string {
	executable, _ := exec.LookPath("git") // The clone was opened with it.
	executable, _ = filepath.EvalSymlinks(executable)
	// Git puts its exec path, PREFIX/libexec/git-core or PREFIX/lib/git-core, first in the PATH of a subcommand.
	prefix := filepath.Dir(strings.TrimSuffix(filepath.Dir(executable), string(filepath.Separator)+"git-core"))
	if name := filepath.Base(prefix); prefix == "/usr" || name == "mingw64" || name == "clangarm64" {
		prefix = filepath.Dir(prefix)
	}
	return filepath.Join(prefix, "etc", "gitattributes")
}

// ReadFromDisk returns the attributes files of the working tree root, which apply when Git stores a file.
// As in Git, readTracked supplies one that is not a regular file on disk.
func ReadFromDisk(root string, readTracked ReadFunc) ReadFunc {
	return func(filePath string) ([]byte, error) {
		absolutePath := filepath.Join(root, filepath.FromSlash(filePath))
		if info, err := os.Lstat(absolutePath); err == nil && info.Mode().IsRegular() {
			return os.ReadFile(absolutePath)
		}
		return readTracked(filePath)
	}
}
