apiVersion: v2
name: spanfold
description: Trace ingest cluster with exact recording rules over all spans
version: 0.2.0
# The sleep action of preStop needs 1.30.
kubeVersion: ">=1.30.0-0"
