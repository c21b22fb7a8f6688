package monitoring

import "github.com/spanfold/spanfold/internal/api"

var (
	verificationAge = defineMetric("spanfold_cluster_verification_age_seconds",
		"Time within which every copy was written or verified. It is absent while a copy is unverified.")
	storedBytes = defineMetric("spanfold_cluster_storage_stored_bytes",
		"Size of the copies on the workers. The storage metrics are absent while a worker is down.")
	capacityBytes = defineMetric("spanfold_cluster_storage_capacity_bytes",
		"Size of the copies that the workers can store before collectors refuse spans.")
	requiredBytes = defineMetric("spanfold_cluster_storage_required_bytes",
		"Size of the copies that the retention needs on the workers at the current growth.")
	timeUntilFull = defineMetric("spanfold_cluster_storage_time_until_full_seconds",
		"Estimated time until the workers are full. It is absent unless the retention will outgrow the disks.")
)

func (output scrape) addStorageMetrics(status *api.Status) {
	if status.CopiesVerifiedAt != 0 {
		output.addSample(verificationAge, float64(status.ClusterTime-status.CopiesVerifiedAt))
	}
	storage := status.Storage
	if storage == nil {
		return
	}
	output.addSample(storedBytes, float64(storage.StoredBytes))
	output.addSample(capacityBytes, float64(storage.CapacityBytes))
	output.addSample(requiredBytes, float64(storage.RequiredBytes))
	if storage.FullAt != 0 {
		output.addSample(timeUntilFull, float64(storage.FullAt-status.ClusterTime))
	}
}
