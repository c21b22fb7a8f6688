module github.com/spanfold/spanfold/experiments

go 1.26.8

require (
	github.com/klauspost/compress v1.20.4
	google.golang.org/protobuf v1.36.12
)

require (
	github.com/minio/minlz v1.2.4 // indirect
	github.com/pierrec/lz4/v4 v4.1.34 // indirect
	golang.org/x/sys v0.48.0 // indirect
)
