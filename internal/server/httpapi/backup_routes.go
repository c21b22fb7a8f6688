package httpapi

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strconv"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/backup"
	"github.com/spanfold/spanfold/internal/query"
	"github.com/spanfold/spanfold/internal/security"
)

func addBackupRoutes(mux *http.ServeMux, queries *query.Service) {
	mux.HandleFunc("POST /spanfold/v1/backup/snapshot", func(writer http.ResponseWriter, request *http.Request) {
		service, startErr := queries.GetBackupService()
		body, err := decodeBodyUpTo[api.BackupRequest](request, backup.MaxRequestBytes)
		if err = cmp.Or(startErr, err); err == nil {
			writer.Header().Set("Content-Type", "application/x-tar")
			err = service.WriteSnapshot(body, deadlineWriter{writer})
		}
		if err != nil {
			writeError(writer, err)
		}
	})
	addRestoreRoute := func(suffix string, respond func(*backup.Service, *http.Request) (any, error)) {
		mux.Handle("POST /spanfold/v1/backup/restores"+suffix, serveJSON(func(request *http.Request) (any, error) {
			service, err := queries.GetBackupService()
			if err != nil {
				return nil, err
			}
			return respond(service, request)
		}))
	}
	addRestoreRoute("/target", func(service *backup.Service, _ *http.Request) (any, error) {
		return service.GetRestoreTarget()
	})
	addRestoreRoute("", func(service *backup.Service, request *http.Request) (any, error) {
		manifest, err := readBackupFile(request)
		if err != nil {
			return nil, err
		}
		return service.BeginRestore(manifest, security.GetPrincipal(request.Context()).Name)
	})
	addRestoreRoute("/{id}/objects", func(service *backup.Service, request *http.Request) (any, error) {
		var entry backup.Entry
		index, err := strconv.Atoi(request.URL.Query().Get("index"))
		if err := cmp.Or(err, json.Unmarshal([]byte(request.URL.Query().Get("entry")), &entry)); err != nil {
			return nil, api.NewBadRequestError(fmt.Errorf("expected the parameters index (an integer) and entry (JSON): %w", err))
		}
		file, err := readBackupFile(request)
		if err != nil {
			return nil, err
		}
		return struct{}{}, service.RestoreObject(request.PathValue("id"), index, entry, file)
	})
	addRestoreRoute("/{id}/finish", func(service *backup.Service, request *http.Request) (any, error) {
		return service.FinishRestore(request.PathValue("id"))
	})
}

func readBackupFile(request *http.Request) ([]byte, error) {
	if request.ContentLength <= 0 || request.ContentLength > backup.MaxFileBytes {
		return nil, api.NewBadRequestError(fmt.Errorf("the Content-Length header is %d, expected 1 to %d", request.ContentLength, backup.MaxFileBytes))
	}
	return io.ReadAll(request.Body)
}
