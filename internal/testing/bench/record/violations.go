package record

import (
	"encoding/json"
	"fmt"
	"os"
	"slices"
)

// maxViolationCount bounds the violations whose text is kept, and the files whose history is.
const maxViolationCount = 20

// Violations describes wrong answers.
type Violations struct {
	Count    int      `json:"count"`
	Examples []string `json:"examples,omitempty"`
	// Histories has the files that the violations name.
	Histories []FileHistory `json:"-"`
}

// FileHistory is a copy of what the Record had of one file at its first violation.
type FileHistory struct {
	Scope, Path string
	Violation   string
	Requests    []LockRequest
	Edits       []Edit
}

// Add appends other to v.
func (v *Violations) Add(other Violations) {
	v.Count += other.Count
	v.Examples = append(v.Examples, other.Examples...)
	v.Histories = append(v.Histories, other.Histories...)
}

// SaveHistories writes v.Histories, if there are any, to a new JSON file in directory,
// or in the temporary directory if that is empty. It returns a line that names the file, or "".
func (v *Violations) SaveHistories(directory string) string {
	if len(v.Histories) == 0 {
		return ""
	}
	path, err := writeJSONFile(directory, v.Histories)
	if err != nil {
		return fmt.Sprintf("\nThe histories of the files could not be saved: %v", err)
	}
	return "\nThe histories of the files are in " + path
}

func writeJSONFile(directory string, value any) (path string, err error) {
	file, err := os.CreateTemp(directory, "crunch-histories-*.json")
	if err != nil {
		return "", err
	}
	if err := json.NewEncoder(file).Encode(value); err != nil {
		_ = file.Close()
		return "", err
	}
	return file.Name(), file.Close()
}

// AddViolation records a wrong answer.
func (r *Record) AddViolation(format string, arguments ...any) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.violations.Count++; r.violations.Count <= maxViolationCount {
		r.violations.Examples = append(r.violations.Examples, fmt.Sprintf(format, arguments...))
	}
}

// AddFileViolation records a wrong answer about file, and keeps its history. No request of file may be in flight.
func (r *Record) AddFileViolation(file *File, format string, arguments ...any) {
	r.AddViolation(format, arguments...)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	isFile := func(history FileHistory) bool { return history.Scope == file.Scope && history.Path == file.Path }
	if len(r.violations.Histories) >= maxViolationCount || slices.ContainsFunc(r.violations.Histories, isFile) {
		return
	}
	history := FileHistory{
		Scope: file.Scope, Path: file.Path, Violation: fmt.Sprintf(format, arguments...), Edits: file.GetEdits(),
	}
	for _, request := range file.requests {
		history.Requests = append(history.Requests, *request)
	}
	r.violations.Histories = append(r.violations.Histories, history)
}

// TakeViolations returns the violations since the previous call.
func (r *Record) TakeViolations() Violations {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	violations := r.violations
	r.violations = Violations{}
	return violations
}
