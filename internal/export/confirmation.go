package export

import (
	"errors"
	"fmt"
	"time"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/state"
)

const (
	// confirmationRetryCount outlasts a rate limit of one request per minute.
	confirmationRetryCount = 8
	// confirmationRoundCount is the number of probes that the destination must accept in one confirmation.
	confirmationRoundCount = 4
	// minEvidenceDuration is for how long a destination must accept every probe before a refusal with an unknown cause
	// skips an item. An overloaded one passes a single confirmation by chance, up to once in 6,000 attempts.
	minEvidenceDuration = time.Minute
	// maxEvidenceAge is the time without a confirmation after which the earlier ones no longer count.
	maxEvidenceAge = 10 * time.Minute
)

// refusalEvidence is the period, in uptime, in which every call of confirmUnknownCause has attributed the refusal to its item.
type refusalEvidence struct {
	isPresent          bool
	startTime, endTime time.Duration
}

// confirmRejection returns the last response to a request that was rejected with one item, or a *RetryError unless the
// cause is that item. A wrong URL or header, or a failing proxy, can cause the same status as invalid data, and can end
// at any time. So the destination must accept another request, and then reject the item again.
func (delivery *delivery) confirmRejection(request []byte, elementCount int, rejection *RejectedError) error {
	if !rejection.IsCauseUnknown {
		isTooOld, err := delivery.checkDestination(rejection)
		if err != nil {
			return &RetryError{fmt.Sprintf("the destination refuses valid data too, such as %s: %v", probeName, err), computeRetryDelay(0, err)}
		}
		err = delivery.sendWithRetries(request, confirmationRetryCount)
		if rejection, _ = errors.AsType[*RejectedError](err); rejection == nil {
			return err
		}
		if !rejection.IsCauseUnknown {
			confirmed := *rejection
			confirmed.IsTooOld = confirmed.IsTooOld || isTooOld
			return &confirmed
		}
	}
	return delivery.confirmUnknownCause(request, elementCount, rejection)
}

// checkDestination returns an error unless the destination accepts valid data. An empty request does not show that,
// because a Collector or a proxy answers it without its backend. isTooOld is true if only the unit's timestamp is refused.
func (delivery *delivery) checkDestination(rejection *RejectedError) (isTooOld bool, err error) {
	if rejection.hasSampleCause() { // The receiver has read the sample, and the same cause can apply to a probe.
		return false, delivery.sendWithRetries(nil, confirmationRetryCount)
	}
	err = delivery.sendProbe(probeOptions{})
	if delivery.kind == state.KindForward || !isRejectedAsInvalid(err) {
		return false, err
	}
	// A series limit or an allowlist refuses the probe, but not a series that the receiver has.
	if len(delivery.lastAcceptedItem) > 0 && delivery.sendValidRequest(delivery.lastAcceptedItem) == nil {
		return false, nil
	}
	for range confirmationRoundCount { // One failing server of a load balancer must not cost a whole window.
		if err := delivery.sendLaterProbes(); err != nil {
			return false, err
		}
		if err := delivery.sendProbe(probeOptions{}); !isRejectedAsInvalid(err) {
			return false, err
		}
	}
	return true, nil // Isolating every group would take longer than a window, so a backlog would never end.
}

// sendLaterProbes returns nil once the receiver accepts a timestamp between the unit's and the cluster time. It advances
// by MaxLead, because a sample with the cluster time could make a whole backlog too old.
func (delivery *delivery) sendLaterProbes() error {
	maxLeadSeconds := max(delivery.environment.View.Get().ClusterTime-delivery.position.Sequence, 1)
	for leadSeconds := int64(0); ; {
		leadSeconds = min(leadSeconds+state.ToSeconds(MaxLead), maxLeadSeconds)
		if err := delivery.sendProbe(probeOptions{leadSeconds: leadSeconds}); !isRejectedAsInvalid(err) || leadSeconds == maxLeadSeconds {
			return err
		}
	}
}

func isRejectedAsInvalid(err error) bool {
	rejection, isRejected := errors.AsType[*RejectedError](err)
	return isRejected && !rejection.IsCauseUnknown
}

func (delivery *delivery) sendProbe(options probeOptions) error {
	probe, err := delivery.source.buildProbe(delivery.position.Sequence, options)
	if err != nil {
		return err
	}
	return delivery.sendValidRequest(probe)
}

// sendValidRequest also returns nil for a rejection that shows that the receiver validates each sample.
func (delivery *delivery) sendValidRequest(request []byte) error {
	err := delivery.sendWithRetries(request, confirmationRetryCount)
	if rejection, isRejected := errors.AsType[*RejectedError](err); isRejected && rejection.hasSampleCause() {
		return nil
	}
	return err
}

// confirmUnknownCause returns a *RejectedError only if the confirmations of minEvidenceDuration have all done so.
func (delivery *delivery) confirmUnknownCause(request []byte, elementCount int, rejection *RejectedError) error {
	err := delivery.runConfirmationRounds(request, elementCount, rejection)
	evidence, now := &delivery.evidence, delivery.environment.Scheduler.Uptime()
	if _, isRejected := errors.AsType[*RejectedError](err); !isRejected {
		evidence.isPresent = false
		return err
	}
	if !evidence.isPresent || now-evidence.endTime > maxEvidenceAge {
		evidence.isPresent, evidence.startTime = true, now
	}
	if evidence.endTime = now; now-evidence.startTime < minEvidenceDuration {
		return &RetryError{Message: err.Error(), Delay: maxRetryDelay}
	}
	return err
}

// runConfirmationRounds sends a probe in round n, and then the item n times. A fixed pattern could send each probe to
// a working server of a load balancer, and each item to a failing one. The probe is as large as the item and directly
// follows its refusal, so a rate limit that has refused the item refuses the probe too.
func (delivery *delivery) runConfirmationRounds(request []byte, elementCount int, rejection *RejectedError) (err error) {
	for round := range confirmationRoundCount {
		if err := delivery.sendProbe(probeOptions{minBytes: len(request), minSpanCount: elementCount}); err != nil {
			return &RetryError{Message: rejection.Message, Delay: computeRetryDelay(0, err)}
		}
		platform.Sleep(delivery.environment.Scheduler, state.Tick/2<<round) // A rate limit may need time to refill.
		for range round + 1 {
			err = delivery.sendWithRetries(request, confirmationRetryCount)
			if _, isRejected := errors.AsType[*RejectedError](err); !isRejected {
				return err
			}
		}
	}
	return err
}
