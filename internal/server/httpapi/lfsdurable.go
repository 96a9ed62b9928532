package httpapi

import (
	"encoding/json"
	"strconv"

	"causal.example/causal/internal/storage/blobstore"
)

// objectList is the body and the reply of POST {R}/objects/durable.
type objectList struct {
	Objects []batchObject `json:"objects"`
}

// selectDurableObjects tells a client which of its copies it may delete.
func (h *Handler) selectDurableObjects(call *exchange, request objectList) (objectList, error) {
	err := batchRequest{Operation: operationDownload, Objects: request.Objects}.validate()
	objects := make([]blobstore.Object, len(request.Objects))
	for index := 0; err == nil && index < len(objects); index++ {
		objects[index], err = parseLFSObject(request.Objects[index].OID, request.Objects[index].Size.String())
	}
	if err != nil {
		return objectList{}, err
	}
	// Hashing can take minutes. After a keepalive, an error is a reply without objects, so the client deletes nothing.
	call.setJSONContentType()
	defer startKeepalives(call, " ")()
	durable, err := h.config.Objects.LFS.SelectDurableLFS(call.ctx, call.repository, objects)
	reply := objectList{Objects: make([]batchObject, len(durable))}
	for index, object := range durable {
		reply.Objects[index] = batchObject{OID: object.ID.String(), Size: json.Number(strconv.FormatInt(object.Size, 10))}
	}
	return reply, err
}
