# The OTLP ports refused valid requests, and told invalid ones to retry

Independent testers (models) of the clients and of the input limits found these. No fix has a cost.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| HTTP/2 failed its TLS handshake on port 4318 | ALPN offered only `http/1.1` | It offers `h2` second, so other clients keep their protocol | `testOTLPOverHTTP2` |
| An invalid chunk, a truncated gRPC message or a wrong Content-Length got a retryable status | Every short body counted as a network failure | A body is malformed if the client ended it, or the socket has not failed | `TestStreamThatEndsEarlyIsMalformed`, `TestHTTP1RequestThatCannotSucceedGetsFinalStatus` |
| A zstd frame of 65 MiB got 400 | The decoder's size error counted as corruption | It gets 413 with the limit | The latter |
| An unknown content type on the gRPC port got `INVALID_ARGUMENT` | A wrong constant | It gets the documented `UNIMPLEMENTED` | `TestUnknownContentTypeIsUnimplemented` |
| A JSON number of 617 digits, or `1e1000`, rejected its span | The pattern that bounds exact arithmetic also decided what is a number | A longer number becomes a string without arithmetic | `TestNumberOfAnyLengthBecomesString` |
