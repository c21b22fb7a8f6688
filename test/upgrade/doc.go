// Package upgrade tests that the current binary opens the data that each release wrote, and that a build with the
// tag nextversion, which has a newer format, replaces it under load.
//
// test/upgrade/testdata holds what the binary of each release wrote: the data directories of a killed cluster, with
// open windows and unreduced streams, then that cluster with a bucket, its backup, and a cluster restored from that.
// From 0.2.0 on, a second crash has future objects. From 0.4.0 on, the first has remote write cursors.
// The tests open each with the current binary, and compare its
// results, windows, rules and traces with those of the release. A format change must keep them passing with the
// committed files, and with the older test/clients/backup/testdata/cluster-v1.tar.zst. Each generator takes about 5
// minutes:
//
//	go test ./test/upgrade -run TestGenerateFixtures -released-executable /path/to/spanfold
//	go test ./test/clients/backup -run TestGenerateFixture -generate-fixture
package upgrade
