package batchpoll

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestExtendShortensCurrentDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limit := newIntervalLimit(testInterval)
		start := limit.sleepUntilBatch(testLongInterval)
		if actual := limit.sleepUntilBatch(testLongInterval).Sub(start); actual != testLongInterval || limit.isActive() {
			t.Fatalf("the delay is %s, expected %s without a limit", actual, testLongInterval)
		}
		start = time.Now()
		time.AfterFunc(time.Millisecond, func() { limit.extend(time.Second) })
		limit.sleepUntilBatch(testLongInterval)
		limit.extend(0)
		if actual := time.Since(start); actual != testInterval || !limit.isActive() || !limit.isActive() {
			t.Fatalf("the delay is %s, expected %s and an active limit", actual, testInterval)
		}
		if time.Sleep(time.Second); limit.isActive() {
			t.Fatal("the limit outlasts its duration")
		}
	})
}

func TestRecordRequestLimitsIntervalForClientThatWaits(t *testing.T) {
	poller := createPoller(t)
	accepted, client := connectPair(t, poller)
	server, _ := accepted.(*connection)
	poller.limit.isAfterLongDelay.Store(true)
	// A busy machine may delay any one request, so the client continues until it is found.
	for attempt := 0; !poller.limit.isActive(); attempt++ {
		if attempt == 100 {
			t.Fatalf("the interval is not limited after the arrival %+v", server.unusedArrival)
		}
		_, replyErr := server.Write([]byte("reply"))
		_, requestErr := client.Write([]byte("request"))
		server.isDrained = true
		time.AfterFunc(30*time.Millisecond, server.reader.notify)
		if _, err := server.Read(make([]byte, 100)); errors.Join(replyErr, requestErr, err) != nil {
			t.Fatal(errors.Join(replyErr, requestErr, err))
		}
		server.RecordRequest()
	}
}
