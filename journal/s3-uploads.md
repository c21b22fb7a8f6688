# Multipart uploads and role credentials

- **Met:** 32 MiB uploads at 0.5 MiB/s, in virtual time against a mock. Multipart uploads, both URL styles and AES256 pass against SeaweedFS 4.18.
- **Not measured:** AWS itself, `aws:kms` beyond its headers, and any real credential provider.

An upload was one request with a timeout of 8 s plus 1 s per MiB, so a slow link repeated the same 32 MB without end.

| Option | Result |
|---|---|
| A longer timeout | Rejected on paper. A stalled upload would block for minutes, and one reset would repeat everything |
| Parts of 5 MiB, with a timeout on the time without progress | Chosen. A stall ends after 48 s. That is long because socket buffers can hold a whole part |

Parts were avoided before, because those of an interrupted upload are in no listing. Each large upload now ends with one more request, which finds and aborts the incomplete ones of its key.
That also aborts a concurrent attempt by a partition's former or next owner, which is retried. A key that is never retried needs a lifecycle rule.

The role providers are those of minio-go, which is already a dependency. AWS's SDK would add profiles and single sign-on, which servers rarely use.
Their tests replace the dialer, so every connection goes to a mock. The container provider's relative URI has a fixed address, and no test.
