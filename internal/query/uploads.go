package query

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/pipeline/discard"
	"github.com/spanfold/spanfold/internal/state"
)

// DiscardUploads removes the objects that object storage has lost from the catalog. Only an operator can tell them
// from objects that are still being copied to a new bucket.
func (service *Service) DiscardUploads(
	_ context.Context, request api.DiscardUploadsRequest,
) (response api.DiscardUploadsResponse, err error) {
	snapshot, err := service.readSnapshot()
	if err != nil {
		return response, err
	}
	missing, err := service.objects.ListMissingUploads()
	if len(missing) == 0 {
		return response, err
	}
	slices.SortFunc(missing, func(left, right *state.Object) int { return cmp.Compare(left.Name, right.Name) })
	if !request.AcceptDataLoss {
		return response, api.NewBadRequestError(fmt.Errorf("object storage lacks %d objects, such as %s, with %s: "+
			"restore them, or pass --accept-data-loss to discard that data, which leaves its windows partial and its "+
			"traces incomplete or absent for good", len(missing), missing[0].Name, describeLostObjects(snapshot, missing)))
	}
	if err := service.objects.CheckUploadsAreAbsent(missing); err != nil {
		return response, err
	}
	service.environment.Logger.Warn("discarding objects that object storage lacks", "object_count", len(missing))
	return api.DiscardUploadsResponse{DiscardedCount: len(missing)}, discard.DeleteUploads(service.environment, missing)
}

func countMissingUploads(reports map[string]*state.Report) (count int) {
	for _, report := range reports {
		count += report.MissingUploadCount
	}
	return count
}

func addMissingUploads(status *api.Status, reports map[string]*state.Report) {
	if count := countMissingUploads(reports); count > 0 {
		status.Redundant = false
		addProblem(status, fmt.Sprintf("object storage lacks %d uploaded objects, so their queries and backups fail", count),
			"check each worker's --s3-url and restore them, or run `spanfold node discard-uploads`")
	}
}
