package assets

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
)

// NewFileServer returns a handler that stores the body of PUT /NAME durably in directory, and returns it for GET.
// It has no authentication, hashing or replication.
func NewFileServer(directory string) http.Handler {
	routes := http.NewServeMux()
	routes.Handle("GET /", http.FileServer(http.Dir(directory)))
	routes.HandleFunc("PUT /{name}", func(writer http.ResponseWriter, request *http.Request) {
		file, err := os.Create(filepath.Join(directory, filepath.Base(request.PathValue("name"))))
		if err == nil {
			_, err = io.Copy(file, request.Body)
			err = errors.Join(err, file.Sync(), file.Close())
		}
		if err != nil {
			http.Error(writer, err.Error(), http.StatusInternalServerError)
		}
	})
	return routes
}

// PutFile uploads the file at path to url.
func PutFile(ctx context.Context, url, path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	return sendRequest(ctx, http.MethodPut, url, file, io.Discard)
}

// GetFile downloads url to path.
func GetFile(ctx context.Context, url, path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(sendRequest(ctx, http.MethodGet, url, nil, file), file.Close())
}

func sendRequest(ctx context.Context, method, url string, body io.Reader, output io.Writer) error {
	request, err := http.NewRequestWithContext(ctx, method, url, body)
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s %s: %s", method, url, response.Status)
	}
	_, err = io.Copy(output, response.Body)
	return err
}
