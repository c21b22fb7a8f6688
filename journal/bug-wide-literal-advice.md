# The advice for an integer literal beyond int64 compared text

- **Found by:** an independent tester (a model) of the clients. The [previous correction of that advice](bug-decimal-strings-rounded.md) caused it.
- **Symptom:** `{ span.id > 10000000000000000000 }` failed with "quote it", and the quoted filter matched the strings "5" and "42".
- **Cause:** two strings compare bytewise, so quotes suffice only for `=` and `!=`.
- **Fix:** the error shows both forms. `span.id + 0 > "10000000000000000000"` compares exact numbers.
- **Cost:** none.
- **Test:** `TestAdviceForWideLiteralComparesNumbers` evaluates the filters in the error.
