package ui

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"testing"
	"time"

	"github.com/fsnotify/fsnotify"
	"github.com/stretchr/testify/require"

	"causal.example/causal/api"
	"causal.example/causal/internal/advice"
	"causal.example/causal/internal/cli/user/changeset"
	"causal.example/causal/internal/cli/user/filestate"
	"causal.example/causal/internal/cli/user/notice"
)

func TestGuardNeedsTheSecretTheHostAndTheOrigin(t *testing.T) {
	const host, ownOrigin = "127.0.0.1:5000", "http://127.0.0.1:5000"
	handler := guardHandler(host, "SECRET", http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { fmt.Fprint(w, r.URL.Path) }))
	for _, test := range []struct {
		method, host, path, origin string
		isAllowed                  bool
	}{
		{http.MethodGet, host, "/SECRET/files", "", true},
		{http.MethodPost, host, "/SECRET/files", ownOrigin, true},
		{http.MethodGet, host, "/files", "", false},
		{http.MethodGet, host, "/SECRETS/files", "", false},
		{http.MethodGet, host, "//SECRET/files", "", false},
		{http.MethodGet, "rebound.example:5000", "/SECRET/files", "", false},
		{http.MethodGet, host, "/SECRET/files", "http://127.0.0.1:5001", false},
		{http.MethodPost, host, "/SECRET/files", "", false},
		{http.MethodDelete, host, "/SECRET/files", "null", false},
	} {
		request, recorder := httptest.NewRequest(test.method, "http://"+test.host+test.path, nil), httptest.NewRecorder()
		request.Header.Set("Origin", test.origin)
		handler.ServeHTTP(recorder, request)
		require.Equal(t, test.isAllowed, recorder.Body.String() == "/files", "%+v", test)
		require.Equal(t, test.isAllowed, recorder.Code == http.StatusOK, "%+v", test)
		require.Contains(t, recorder.Header().Get("Content-Security-Policy"), "default-src 'none'")
	}
}

func TestScriptIsANamedActionOrAnOfferedRemedy(t *testing.T) {
	offered := []api.Remedy{
		{},
		advice.NewRemedy("Take it", advice.Run("git causal lock --take", "a.umap")),
		advice.NewRemedy("Push it", advice.Run("git push -o scope=NAME"), advice.Run("git switch -c NAME")),
		advice.NewRemedy("Remove it", advice.Run("rm a.umap")),
	}
	push := func(name string) jobRequest {
		return jobRequest{Commands: advice.Run("git push -o scope=NAME").Then(advice.Run("git switch -c NAME")), Values: map[string]string{"scope=NAME": "s", "NAME": name}}
	}
	for _, test := range []struct {
		request jobRequest
		// expected is empty for a refusal.
		expected string
	}{
		{jobRequest{Action: "unlock", Operands: []string{"--force", "a b"}}, "git causal unlock ./--force 'a b'"},
		{jobRequest{Action: "submit", Operands: []string{"a"}, Message: "--land"}, "git causal submit --message=--land a"},
		{jobRequest{Action: "submit", Message: "Nothing is chosen"}, "git causal submit"},
		{jobRequest{Action: "submit-all", Message: "All"}, "git causal submit --message=All"},
		{jobRequest{Action: "submit", Operands: []string{"a"}, Message: " \n"}, ""},
		{jobRequest{Action: "retract", Operands: []string{"a"}}, ""},
		{jobRequest{}, ""},
		{jobRequest{Commands: advice.Run("git causal lock --take", "a.umap")}, "git causal lock --take a.umap"},
		{jobRequest{Commands: advice.Run("git causal lock --take", "b.umap")}, ""},
		{jobRequest{Commands: advice.Run("git push -o scope=NAME")}, ""},
		{jobRequest{Commands: advice.Run("rm a.umap")}, ""},
		{push("fix"), "git push -o scope=s && git switch -c fix"},
		{push("--force"), ""},
		{push(""), ""},
	} {
		script, err := buildScript(test.request, offered)
		require.Equal(t, test.expected == "", err != nil, "%+v: %v", test.request, err)
		require.Equal(t, test.expected, script.String())
	}
}

func TestLimitedStatusKeepsTheFilesThatNeedAttention(t *testing.T) {
	var result statusResult
	addFile := func(path string, change changeset.Change, isSafeToPush bool) {
		result.Files = append(result.Files, fileReport{FileReport: filestate.FileReport{Path: path, Change: change, IsSafeToPush: isSafeToPush}})
	}
	for range maxStatusFiles {
		addFile("locked", changeset.ChangeNone, true)
	}
	addFile("edited", changeset.ChangeUncommitted, true)
	addFile("held", changeset.ChangeUncommitted, false)
	result.limitFiles()
	require.Len(t, result.Files, maxStatusFiles)
	require.Equal(t, []any{"held", "edited", 2}, []any{result.Files[0].Path, result.Files[1].Path, result.OmittedCount})
}

func TestStateKeepsRunningJobsAndEachNoticeOnce(t *testing.T) {
	state := pageState{Jobs: []*job{{ID: "running", IsRunning: true}}}
	for number := range 4 * maxFinishedJobs {
		state.keepNotices([]notice.Notice{notice.New(notice.KindForced, "", fmt.Sprint(number/2))})
	}
	require.Len(t, state.Jobs, maxFinishedJobs)
	require.Equal(t, "running", state.Jobs[0].ID)
	require.Equal(t, fmt.Sprint(2*maxFinishedJobs-2), state.Jobs[maxFinishedJobs-2].Result.Notices[0].Message)
}

func TestTemporaryFileOfAMergeDriverIsNoSave(t *testing.T) {
	root, batch := t.TempDir(), eventBatch{isPending: map[string]bool{}, timer: time.NewTimer(time.Hour)}
	for _, name := range []string{".merge_file_hIOYfV", "Harbor.umap"} {
		batch.addEvent(root, fsnotify.Event{Name: filepath.Join(root, name), Op: fsnotify.Create})
	}
	require.Equal(t, []string{"Harbor.umap"}, batch.takePaths(root))
}
