// Package batchpoll makes a server read its connections in batches.
//
// A request waits for a group commit in any case, so it can spend that time in the kernel's socket
// buffer. The process then wakes once per batch instead of once per request, and parses the
// requests with warm caches. journal/batched-reads.md has the measurements.
package batchpoll
