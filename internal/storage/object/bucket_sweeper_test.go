package object

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/meta/clusterid"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/simulation"
)

// keyBucket stores keys without their data.
type keyBucket struct {
	Bucket
	keys map[string]bool
	now  int64
}

func (bucket *keyBucket) Read(string, int64, int64) ([]byte, error) { return nil, nil }
func (bucket *keyBucket) ReadWriteTime(string) (int64, error)       { return bucket.now, nil }

func (bucket *keyBucket) Put(key string, _ []byte) error {
	bucket.keys[key] = true
	return nil
}

func (bucket *keyBucket) Delete(key string) error {
	delete(bucket.keys, key)
	return nil
}

func (bucket *keyBucket) List(prefix string) ([]string, error) {
	keys := slices.Sorted(maps.Keys(bucket.keys))
	return slices.DeleteFunc(keys, func(key string) bool { return !strings.HasPrefix(key, prefix) }), nil
}

// bucketTimeScheduler has the time of bucket as its uptime.
type bucketTimeScheduler struct {
	platform.Scheduler
	bucket *keyBucket
}

func (scheduler bucketTimeScheduler) Uptime() time.Duration {
	return time.Duration(scheduler.bucket.now) * time.Second
}

func TestCopyRespectsDowntimeOfRunningOriginal(t *testing.T) {
	const storageTime, retentionSeconds, downtimeSeconds = 10_000, 1000, 500
	bucket, collection := &keyBucket{keys: map[string]bool{}}, state.CollectionBlocks.SelectPartition(0)
	holder, _ := openFaultyHolder(t, fixedNetwork{})
	environment := holder.environment
	environment.Meta, environment.Scheduler = &simulation.MetaStore{}, bucketTimeScheduler{environment.Scheduler, bucket}
	environment.Cluster = &clusterid.Binding{}
	client := NewClient(environment, holder)
	client.SetBucket(bucket)
	directory, err := client.openBucketDirectory()
	if err != nil {
		t.Fatal(err)
	}
	key := FormatUploadedKey(&state.Object{
		Name:            state.FormatObjectName(collection, state.Guard{Record: "store-0"}, 1),
		BucketDirectory: directory, Contents: state.Contents{MaxTime: storageTime},
	})
	bucket.keys[key] = true
	checkPass := func(sweeper *BucketSweeper, ageSeconds, lagSeconds int64, expected bool) {
		bucket.now = storageTime + ageSeconds
		err := sweeper.RunPass(retentionSeconds*time.Second, bucket.now, bucket.now-lagSeconds, bucket.now)
		if actual := bucket.keys[key]; err != nil || actual != expected {
			t.Errorf("age=%ds: has_key=%t with error %v, expected %t", ageSeconds, actual, err, expected)
		}
	}
	original, copied := NewBucketSweeper(client, collection), NewBucketSweeper(client, collection)
	checkPass(original, downtimeSeconds, downtimeSeconds, true)
	checkPass(copied, retentionSeconds+100, 0, true)
	checkPass(copied, retentionSeconds+downtimeSeconds, 0, true)
	checkPass(original, retentionSeconds+downtimeSeconds+1, downtimeSeconds, true) // It starts deletionDelay.
	checkPass(original, retentionSeconds+downtimeSeconds+30, downtimeSeconds, false)
}
