# Deleting packed entries exceeded etcd's request size

**Fixed.** An independent tester (a model) found it by reading the code, and reproduced it in a unit test. No release has it, because [pages](catalog-pages.md) are newer than 0.4.0.

`node discard-uploads` and a salvage deleted 64 catalog entries per transaction, in the order of their names. Each deletion rewrites its page, so lost objects in 64 pages made one request of 64 pages.
With 1,000 entries per page that was 2.1 MB, above etcd's default of 1.5 MiB, and each retry sent the same request. That limit takes about 750 entries per page, or 4.5 times a partition's rated load.

A batch now takes its entries in key order, and from at most 8 pages. Sparse losses take up to 8 times as many transactions. Expiry needed no change, because it deletes in time order.

`TestDeleteUploadsInManyLargePages` failed before.
