// Package export sends stored spans and results to other systems.
//
// Each export is a task per partition. It reads the objects that store and merge have committed, and
// advances its cursor after the destination has answered. No step of the pipeline waits for it.
// Remote write has a second task per partition for large rules and those with many refused groups: see largeSource.
// Its cumulative series have their own: see counterSource.
//
// # Failures
//
//   - No answer within 30 s, or a status that the protocol retries. Effect: Retried without limit, at most 15 s apart,
//     or after Retry-After. Requests shrink as in adaptSizeLimit. Problem in spanfold status: The error, after 5 s.
//   - Any status not listed here, including 401 and 404. Effect: As for invalid data once confirmUnknownCause has shown
//     that the data is the cause, and until then retried. Problem in spanfold status: The error, after 5 s.
//   - The destination is slow. Effect: The backlog grows. Problem in spanfold status: N s behind, from 120 s, with the
//     age at which data expires.
//   - Invalid or oversized data (400, 409, 413, 422, INVALID_ARGUMENT, FAILED_PRECONDITION, ALREADY_EXISTS, or gRPC's
//     message size limit). Effect: The request is split between rules and then halved until the refused group's samples, or the
//     refused part of one trace, are alone. Only that is skipped, and only if the destination accepts an empty request
//     and then refuses the data again. Problem in spanfold status: The count and the last message, for an hour. After
//     16 refused groups of a rule in one partition and window, or once they have taken a window's time, its own lane
//     isolates the others. At Mimir's series limit, which stores the valid samples, that rule's requests are not split instead.
//   - duplicate sample after a retry or failover, or for a :partial series. Effect: The request is halved in the same
//     way, so all other samples arrive. Problem in spanfold status: None, because the receiver has the sample.
//   - duplicate sample otherwise: another writer has the series. Effect: As for invalid data. Problem in spanfold
//     status: As for invalid data.
//   - A sample is too old. Effect: Once that is confirmed in the same way, the window's other samples of its type, float
//     or histogram, are skipped. Problem in spanfold status: The count of expired windows, for an hour.
//   - A sample is beyond the out-of-order window, which can affect a single series. Effect: With Prometheus, as for
//     invalid data. Mimir and Thanos store the other samples, so the request is not repeated. Problem in spanfold
//     status: As for invalid data. Such a request counts whole if its first and last groups are also refused alone,
//     and otherwise once.
//   - Native histograms are disabled (500 from Prometheus). Effect: The window's native histograms are skipped, and its
//     other samples are sent. Problem in spanfold status: As for invalid data.
//   - A sample is too far ahead of the receiver's clock. Effect: Retried without limit. Problem in spanfold
//     status: The error, after 5 s.
//   - OTLP partial success. Effect: Not retried. Problem in spanfold status: The same.
//   - A worker lacks the flag. Effect: Other workers send its partitions. Problem in spanfold status:
//     lacks the destination.
//
// Remote write has no error codes, so the messages of Prometheus, Mimir and Thanos are recognized by their text.
package export
