package ui

import (
	"crypto/subtle"
	"embed"
	"encoding/json"
	"fmt"
	"io/fs"
	"net/http"
	"path"
	"slices"
	"strconv"
	"strings"

	"causal.example/causal/api"
)

const (
	maxRequestSize        = 64 << 20
	maxPreviewSize        = 32 << 20
	contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
		"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"
)

var previewTypes = map[string]string{".png": "image/png", ".jpg": "image/jpeg", ".jpeg": "image/jpeg", ".gif": "image/gif", ".webp": "image/webp"}

//go:embed page
var pageFiles embed.FS

// guardHandler passes only requests for host whose path starts with secret, and removes that. A browser sends Origin with
// every request that can change something, so another site cannot act even if it has the URL. No cookie is used: every port of a host gets those.
func guardHandler(host, secret string, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", contentSecurityPolicy)
		w.Header().Set("Cross-Origin-Resource-Policy", "same-origin")
		w.Header().Set("Referrer-Policy", "same-origin")
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Cache-Control", "no-store")
		givenSecret, _, _ := strings.Cut(strings.TrimPrefix(r.URL.Path, "/"), "/")
		origin := r.Header.Get("Origin")
		isAllowedOrigin := origin == "http://"+host || origin == "" && r.Method == http.MethodGet
		if r.Host != host || !isAllowedOrigin || subtle.ConstantTimeCompare([]byte(givenSecret), []byte(secret)) != 1 {
			http.Error(w, `Open the URL that "git causal ui" has printed.`, http.StatusForbidden)
			return
		}
		http.StripPrefix("/"+secret, next).ServeHTTP(w, r)
	})
}

func newHandler(m *monitor) http.Handler {
	page, _ := fs.Sub(pageFiles, "page") // The name is valid.
	routes := http.NewServeMux()
	routes.Handle("GET /", http.FileServerFS(page))
	routes.HandleFunc("GET /events", m.streamState)
	routes.HandleFunc("GET /files", func(w http.ResponseWriter, r *http.Request) {
		offset, _ := strconv.Atoi(r.FormValue("offset"))
		result, err := m.listFiles(r.Context(), listingQuery{
			directory: api.DecodePath(r.FormValue("directory")), search: r.FormValue("search"), offset: max(offset, 0),
			onlyLocked: r.FormValue("locked") == "true", isLocal: r.FormValue("local") == "true",
		})
		writeReply(w, result, err)
	})
	routes.HandleFunc("GET /preview", m.servePreview)
	routes.HandleFunc("POST /jobs", func(w http.ResponseWriter, r *http.Request) {
		var request jobRequest
		err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxRequestSize)).Decode(&request)
		if err == nil {
			err = m.startJob(request)
		}
		writeReply(w, struct{}{}, err)
	})
	routes.HandleFunc("DELETE /jobs/{id}", func(w http.ResponseWriter, r *http.Request) {
		m.removeJob(r.PathValue("id"))
		writeReply(w, struct{}{}, nil)
	})
	return routes
}

func writeReply(w http.ResponseWriter, result any, err error) {
	var body []byte
	if err == nil {
		body, err = api.MarshalJSON(result)
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	_, _ = w.Write(body) // The page has left.
}

// servePreview sends the working file of one of the user's images. Its type is never that of active content.
func (m *monitor) servePreview(w http.ResponseWriter, r *http.Request) {
	filePath := r.FormValue("path")
	m.mutex.Lock()
	isOwn := slices.ContainsFunc(m.state.listFiles(), func(file fileReport) bool { return file.Path == filePath })
	m.mutex.Unlock()
	repo, contentType := m.clone.Load().Repo, previewTypes[strings.ToLower(path.Ext(filePath))]
	if info, err := repo.GetWorktree().Lstat(filePath); !isOwn || contentType == "" || err != nil || !info.Mode().IsRegular() || info.Size() > maxPreviewSize {
		http.NotFound(w, r)
		return
	}
	w.Header().Set("Content-Type", contentType)
	http.ServeFile(w, r, repo.GetAbsolutePath(filePath))
}

// streamState sends the state as a server-sent event, at once and after each change.
func (m *monitor) streamState(w http.ResponseWriter, r *http.Request) {
	m.pageCount.Add(1)
	defer m.pageCount.Add(-1)
	requestRun(m.statusRequests)
	w.Header().Set("Content-Type", "text/event-stream")
	for {
		m.mutex.Lock()
		body, err := api.MarshalJSON(m.state)
		changed := m.changed
		m.mutex.Unlock()
		if err != nil {
			return
		}
		if _, err := fmt.Fprintf(w, "data: %s\n\n", body); err != nil || http.NewResponseController(w).Flush() != nil {
			return
		}
		select {
		case <-changed:
		case <-r.Context().Done():
			return
		}
	}
}
