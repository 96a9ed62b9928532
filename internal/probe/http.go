package probe

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"
)

const maxRecordingSeconds = 600

// ServeRecording records for the seconds in the query parameter of that name, and replies with the events.
func ServeRecording(writer http.ResponseWriter, request *http.Request) {
	seconds, err := strconv.Atoi(request.FormValue("seconds"))
	if err != nil || seconds < 1 || seconds > maxRecordingSeconds {
		http.Error(writer, fmt.Sprintf("the parameter seconds must be an integer from 1 to %d", maxRecordingSeconds), http.StatusBadRequest)
		return
	}
	ctx, cancel := context.WithTimeout(request.Context(), time.Duration(seconds)*time.Second)
	defer cancel()
	recorded, err := Record(ctx)
	if err != nil {
		http.Error(writer, err.Error(), http.StatusConflict)
		return
	}
	writer.Header().Set("Content-Type", "application/octet-stream")
	_ = binary.Write(writer, binary.LittleEndian, recorded) // A client that has left needs no reply.
}

// ReadRecording decodes a reply of ServeRecording.
func ReadRecording(reply io.Reader) ([]Event, error) {
	data, err := io.ReadAll(reply)
	if err != nil {
		return nil, err
	}
	recorded := make([]Event, len(data)/binary.Size(Event{}))
	_, err = binary.Decode(data, binary.LittleEndian, recorded)
	return recorded, err
}
