# A meta node did not start after `cp -al` of its directory

**Found by** an independent tester (a model) of [the fix for renewals](bug-certs-renewal-replaces-links-and-owner.md), which caused it.

**Cause.** The refusal of hard links also applied to the self-signed certificate that each start writes.

**Fix.** That certificate is simply replaced again. It has no cost.

**Test.** `TestSelfSignedCertificateReplacesHardLinkedFile`.
