# Exports retried on a dead connection

**Found by** an independent tester (a model) of the clients and connectors, with `dead_connection_stops_export.py`. A healthy
destination received nothing for 180 s after its connections' packets were dropped.

**Cause.** A request's timeout resets only its HTTP/2 stream.

**Fix.** Both clients ping after 20 s of silence, and close the connection 20 s later.

**Cost.** A gRPC server that finds the pings too frequent makes the client double its interval.

**Test.** `TestDeadConnectionIsReplaced`.
