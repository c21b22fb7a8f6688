package api

import (
	"context"
	"net/http"
)

// DiscardUploadsRequest is the body of POST /spanfold/v1/nodes/discard-uploads.
type DiscardUploadsRequest struct {
	// AcceptDataLoss allows the request to discard objects. Without it, the error describes them.
	AcceptDataLoss bool `json:"accept_data_loss"`
}

// DiscardUploadsResponse is the response of POST /spanfold/v1/nodes/discard-uploads.
type DiscardUploadsResponse struct {
	DiscardedCount int `json:"discarded_count"`
}

// DiscardUploads removes the objects that object storage has lost from the catalog.
func (client *Client) DiscardUploads(ctx context.Context, request DiscardUploadsRequest) (DiscardUploadsResponse, error) {
	return fetchDocument[DiscardUploadsResponse](ctx, client, http.MethodPost, "/nodes/discard-uploads", request)
}
