package model_test

import (
	"bufio"
	"bytes"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os/exec"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// observer reads a repository on the server, and the commits of the server and of all
// clones. It fetches into a bare repository of its own, so it never changes a clone.
type observer struct {
	cluster    *cluster
	repository string
	shell      shell
	contents   contentStore

	// reader is a "git cat-file --batch" that also sees the clones' objects.
	reader  *exec.Cmd
	input   io.WriteCloser
	output  *bufio.Reader
	commits map[string]*commit
}

type commit struct {
	id      string
	parents []string
	subject string
	// isCarry reports a Causal-Carry trailer, and isSync a Causal-Sync trailer.
	isCarry, isSync bool
	files           snapshot
}

func (c *commit) String() string { return fmt.Sprintf("commit %.8s %q", c.id, c.subject) }

// serverLock is a live lock, as the server lists it.
type serverLock struct {
	ID    string `json:"id"`
	Path  string `json:"path"`
	Scope string `json:"scope"`
	Owner struct {
		Name string `json:"name"`
	} `json:"owner"`
}

// link is a link of a chain.
type link struct {
	version
	// author is empty for a base link.
	revision, author string
	isVoid           bool
	// movedTo are the paths to which the server says that the file moved at this link.
	movedTo []string
}

// getHead returns the last link that is not void, or an absent file.
func getHead(links []link) link {
	for _, candidate := range slices.Backward(links) {
		if !candidate.isVoid {
			return candidate
		}
	}
	return link{}
}

func (o *observer) startReader(objectDirectories []string) {
	o.commits = map[string]*commit{}
	o.reader = exec.Command("git", "cat-file", "--batch")
	o.reader.Dir = o.shell.directory
	o.reader.Env = append(slices.Clone(o.shell.environment),
		"GIT_ALTERNATE_OBJECT_DIRECTORIES="+strings.Join(objectDirectories, string(filepath.ListSeparator)))
	var err error
	o.input, err = o.reader.StdinPipe()
	abortOnError(err)
	output, err := o.reader.StdoutPipe()
	abortOnError(err)
	o.output = bufio.NewReader(output)
	abortOnError(o.reader.Start())
}

func (o *observer) stopReader() {
	if o.output != nil {
		o.input.Close()
		_ = o.reader.Wait() // readObject has reported any failure.
	}
}

func (o *observer) requestObject(id string) (header string) {
	_, err := fmt.Fprintln(o.input, id)
	abortOnError(err)
	header, err = o.output.ReadString('\n')
	abortOnError(err)
	return header
}

// readObject fetches only if no clone has the object.
func (o *observer) readObject(id string) []byte {
	header := o.requestObject(id)
	if strings.HasSuffix(header, " missing\n") {
		o.shell.mustRun("git fetch --quiet --prune origin")
		header = o.requestObject(id)
	}
	var kind string
	var size int
	if _, err := fmt.Sscan(header, &id, &kind, &size); err != nil {
		abortOnError(fmt.Errorf("git cat-file answered %q", header))
	}
	content := make([]byte, size+1)
	_, err := io.ReadFull(o.output, content)
	abortOnError(err)
	return content[:size]
}

func (o *observer) readCommit(id string) *commit {
	if o.commits[id] != nil {
		return o.commits[id]
	}
	header, message, _ := strings.Cut(string(o.readObject(id)), "\n\n")
	read := &commit{id: id, files: snapshot{}, isCarry: strings.Contains(message, "\nCausal-Carry")}
	read.isSync = strings.Contains(message, "\nCausal-Sync: ")
	read.subject, _, _ = strings.Cut(message, "\n")
	for line := range strings.Lines(header) {
		switch name, value, _ := strings.Cut(strings.TrimSpace(line), " "); name {
		case "tree":
			o.readTree(value, "", read.files)
		case "parent":
			read.parents = append(read.parents, value)
		}
	}
	o.commits[id] = read
	return read
}

func (o *observer) readTree(id, directory string, files snapshot) {
	const idLength = 20
	for entries := o.readObject(id); len(entries) > 0; {
		header, rest, _ := bytes.Cut(entries, []byte{0})
		mode, name, _ := strings.Cut(string(header), " ")
		childID, childPath := hex.EncodeToString(rest[:idLength]), path.Join(directory, name)
		if mode == "40000" {
			o.readTree(childID, childPath, files)
		} else if childPath != attributesPath {
			files[childPath] = o.contents.parseBlob(childPath, string(o.readObject(childID)))
		}
		entries = rest[idLength:]
	}
}

// listAncestors returns tips and their ancestors. An empty id is ignored.
func (o *observer) listAncestors(tips ...string) set {
	ancestors := set{}
	for pending := slices.Clone(tips); len(pending) > 0; pending = pending[1:] {
		if id := pending[0]; id != "" && !ancestors[id] {
			ancestors[id] = true
			pending = append(pending, o.readCommit(id).parents...)
		}
	}
	return ancestors
}

// sortCommits returns ids with parents before their children.
func (o *observer) sortCommits(ids set) []string {
	ancestorCounts := map[string]int{}
	for id := range ids {
		ancestorCounts[id] = len(o.listAncestors(id))
	}
	sorted := ids.listSorted()
	slices.SortStableFunc(sorted, func(a, b string) int { return ancestorCounts[a] - ancestorCounts[b] })
	return sorted
}

func (o *observer) listMergeBases(first, second string) []string {
	common := o.listAncestors(first).intersect(o.listAncestors(second))
	parents := set{}
	for id := range common {
		for _, parent := range o.readCommit(id).parents {
			parents[parent] = true
		}
	}
	return common.subtract(parents).listSorted()
}

// listHistoryEdits returns the edits that tips or any of their ancestors have.
func (o *observer) listHistoryEdits(tips ...string) set {
	edits := set{}
	for id := range o.listAncestors(tips...) {
		for _, file := range o.readCommit(id).files {
			edits.add(file.edits)
		}
	}
	return edits
}

var advertisedPattern = regexp.MustCompile(`([0-9a-f]{40}) refs/heads/([^\x00\n]+)`)

// readTips returns the tip of each branch on the server.
func (o *observer) readTips() map[string]string {
	tips := map[string]string{}
	route := "/" + o.repository + ".git/info/refs?service=git-upload-pack"
	advertisement := o.cluster.sendRequest(http.MethodGet, route, "")
	for _, match := range advertisedPattern.FindAllStringSubmatch(string(advertisement), -1) {
		tips[match[2]] = match[1]
	}
	return tips
}

func (o *observer) readJSON(route string, query url.Values, result any) {
	reply := o.cluster.sendRequest(http.MethodGet, "/api/v1/repos/"+o.repository+route+"?"+query.Encode(), "")
	abortOnError(json.Unmarshal(reply, result))
}

// listLocks returns the live locks of all scopes.
func (o *observer) listLocks() []serverLock {
	var reply struct{ Locks []serverLock }
	body := o.cluster.sendRequest(http.MethodGet, "/"+o.repository+".git/info/lfs/locks", "")
	abortOnError(json.Unmarshal(body, &reply))
	slices.SortFunc(reply.Locks, func(a, b serverLock) int { return strings.Compare(a.ID, b.ID) })
	return reply.Locks
}

func (o *observer) readScope(branch string) string {
	var reply struct{ Scope string }
	o.readJSON("/branch", url.Values{"name": {branch}}, &reply)
	return reply.Scope
}

func (o *observer) listScopes() []string {
	var reply struct{ Scopes []struct{ Name string } }
	o.readJSON("/scopes", nil, &reply)
	var names []string
	for _, scope := range reply.Scopes {
		names = append(names, scope.Name)
	}
	return names
}

// readChain returns a file's links from link 0 on, or nothing if the file has no record.
func (o *observer) readChain(scope, path string) []link {
	type serverLink struct {
		Content, Revision, Author string
		Void                      bool
		Move                      struct{ To []string }
	}
	var reply struct {
		Links []serverLink
		Base  *serverLink
	}
	o.readJSON("/chain", url.Values{"scope": {scope}, "path": {path}}, &reply)
	if reply.Base == nil {
		return nil
	}
	var links []link
	for _, listed := range slices.Insert(reply.Links, 0, *reply.Base) {
		parsed := link{revision: listed.Revision, author: listed.Author, isVoid: listed.Void, movedTo: listed.Move.To}
		if listed.Content != "" {
			parsed.version = o.contents.parseBlob(path, string(o.readObject(listed.Content)))
		}
		links = append(links, parsed)
	}
	return links
}
