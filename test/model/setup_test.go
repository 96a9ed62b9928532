package model_test

import (
	"fmt"
	"maps"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"causal.example/causal/internal/testing/testcluster"
)

const (
	lfsAttributes = "*.uasset filter=lfs diff=lfs merge=lfs -text lockable\n" +
		"*.png filter=lfs diff=lfs merge=lfs -text lockable\n"
	lockableAttribute  = "*.unity lockable\n"
	mergeableAttribute = "*.unity -lockable\n"

	// gitConfigFormat saves time: clones need no durability, and an offline transfer no retries.
	// It restores the question about related files, whose answers the users choose at random.
	gitConfigFormat = testcluster.GitConfigFormat + "[core]\nfsync = none\n[lfs \"transfer\"]\nmaxretries = 1\n" +
		"[causal]\nrelated = ask\n"
)

var (
	// copyNames are the artists' working copies. laptop is alice's second one.
	copyNames = []string{"alice", "bob", "carol", "laptop"}
	// initialAssets has two Unreal packages and a texture in LFS, and a binary file that is stored in Git.
	initialAssets = []string{"Art/a.uasset", "Art/b.uasset", "Art/c.bin", "Tex/tree.png"}
)

// newShell returns a shell in the new directory name, with a HOME of its own for user.
func (w *world) newShell(name, user string) shell {
	home := filepath.Join(w.directory, "home", name)
	var credentials strings.Builder
	for _, replica := range w.cluster.Replicas {
		address, err := url.Parse(replica.URL)
		abortOnError(err)
		address.User = url.UserPassword(user, w.cluster.Tokens[user])
		fmt.Fprintln(&credentials, address)
	}
	writeFile(filepath.Join(home, ".gitconfig"), fmt.Sprintf(gitConfigFormat, user))
	writeFile(filepath.Join(home, ".git-credentials"), credentials.String())
	created := shell{filepath.Join(w.directory, name), []string{
		"PATH=" + w.cluster.programDirectory + string(os.PathListSeparator) + os.Getenv("PATH"),
		"HOME=" + home, "TMPDIR=" + home, "LC_ALL=C",
		"GIT_CONFIG_NOSYSTEM=1", "GIT_TERMINAL_PROMPT=0", "GIT_EDITOR=true",
		// The commands are short, so more threads only cost CPU time.
		"GOMAXPROCS=2", "GORACE=atexit_sleep_ms=0",
	}}
	abortOnError(os.Mkdir(created.directory, 0o700))
	return created
}

// addCopy creates the directory of a working copy, and runs command in it.
func (w *world) addCopy(name, user, command string) *workingCopy {
	created := &workingCopy{shell: w.newShell(name, user), name: name, user: user, resolvedPaths: set{}, regainedEdits: set{}}
	created.gitDirectory = created.getPath(".git")
	created.commonDirectory = created.gitDirectory
	created.mustRun(command)
	w.copies[name] = created
	return created
}

// setUp creates the repository and the working copies. Its arguments are scene
// (mergeable or lockable), carol (stock or configured) and laptop (clone or worktree).
func (w *world) setUp(_ *workingCopy, arguments map[string]string) bool {
	var err error
	w.directory, err = os.MkdirTemp(w.cluster.directory, "run-")
	abortOnError(err)
	repository := w.cluster.createRepository(arguments["carol"] != "stock")
	getURL := func(index int) string { return w.cluster.Replicas[index].URL + "/" + repository + ".git" }
	w.observer = &observer{
		cluster: w.cluster, repository: repository, contents: w.contents, shell: w.newShell("observer", adminName),
	}
	w.observer.shell.mustRun("git init --quiet --bare --template= && git remote add origin " + getURL(0))
	w.oracle = newOracle(w)

	admin := w.addCopy(adminName, adminName, "git init --quiet -b main && git remote add origin "+getURL(0))
	attributes := lfsAttributes
	w.isSceneLockable = arguments["scene"] == "lockable"
	if w.isSceneLockable {
		attributes += lockableAttribute
	}
	writeFile(admin.getPath(attributesPath), attributes)
	for _, path := range append([]string{scenePath, codePath}, initialAssets...) {
		w.writeAsset(admin, path)
	}
	admin.mustRun("git add --all && git commit -m step0 && git push -u origin main && git causal setup",
		"GIT_AUTHOR_DATE=1750000000 +0000", "GIT_COMMITTER_DATE=1750000000 +0000")

	alice := w.addCopy("alice", "alice", "git causal clone "+getURL(0)+" .")
	w.addCopy("bob", "bob", "git clone "+getURL(1)+" . && git causal setup")
	carol := w.addCopy("carol", "carol", "git clone "+getURL(2)+" .")
	carol.isStock = arguments["carol"] == "stock"
	if !carol.isStock {
		carol.mustRun("git causal setup")
	}
	if arguments["laptop"] == "worktree" {
		laptop := w.addCopy("laptop", "alice", `git -C ../alice worktree add --no-track -b `+featureBranches[0]+` "$PWD"`)
		laptop.environment, laptop.commonDirectory = alice.environment, alice.commonDirectory
		laptop.gitDirectory = filepath.Join(alice.commonDirectory, "worktrees", "laptop")
		w.separateBranches[localBranch{alice.commonDirectory, featureBranches[0]}] = true
	} else {
		w.addCopy("laptop", "alice", "git clone "+getURL(1)+" . && git causal setup")
	}

	var objectDirectories []string
	for _, name := range slices.Sorted(maps.Keys(w.copies)) {
		created := w.copies[name]
		created.state = created.readState(w.contents)
		objectDirectories = append(objectDirectories, filepath.Join(created.commonDirectory, "objects"))
	}
	w.observer.startReader(objectDirectories)
	w.tips = w.observer.readTips()
	w.oracle.recordCommits(admin)
	return true
}
